"""Histories that an earlier release begins, and what its bugs have left at a site.

`FEDMATCH_UPGRADE_SEEDS=START:STOP` generates other histories.
"""

import os
import random
from contextlib import suppress

import pytest

from fedmatch.site.governance.person_checks import list_doubts, list_excluded_cells
from fedmatch.site.migration.steps import migrate_site
from tests.archives.previous_release import COMMIT, extract_previous_release
from tests.site.donors.histories import Add, ChangeCohort, Create, Edit, History, Upgrade, Withdraw, run_history
from tests.site.donors.test_histories import generate_steps
from tests.site.migration.old_sites import list_blocked_names

SEEDS = range(*map(int, os.environ.get("FEDMATCH_UPGRADE_SEEDS", "0:2").split(":")))
_COMMIT_0_4 = "4aa17ec"


@pytest.fixture(scope="module")
def environments(tmp_path_factory):
    return {
        commit: extract_previous_release(tmp_path_factory.mktemp(commit), commit) for commit in (COMMIT, _COMMIT_0_4)
    }


def run_old_steps(directory, environments, steps):
    history = History(directory, 1, environments[COMMIT])
    for step in steps:
        history.apply_step(step)
    migrate_site(history.layout, thread_count=1)
    return history


@pytest.mark.parametrize(
    "steps",
    [
        [Create(), Edit("merge", specimen_index=3, other_index=0), Withdraw()],
        [Create(has_donors=False), Edit(changes=("requantify",)), Withdraw()],
    ],
)
def test_upgrade_erases_the_cells_that_a_withdrawal_has_missed(tmp_path, environments, steps):
    history = History(tmp_path, 1, environments[COMMIT])
    for step in steps:
        history.apply_step(step)
    with pytest.raises(AssertionError, match="stores withdrawn cells"):
        history.check_forbidden_cells()
    migrate_site(history.layout, thread_count=1)
    history.check_forbidden_cells()


def test_check_names_excluded_cells_until_their_batch_is_prepared_again(tmp_path, environments):
    history = run_old_steps(
        tmp_path, environments, [Create(excludes_refusals=True), Add(has_refusal=True, has_option=True)]
    )
    (problem,) = list_excluded_cells(history.layout)
    assert "24 cells" in problem and "excludes consent=no" in problem
    for step in (Upgrade(), Edit(source_index=1, passes_add=False)):
        with suppress(AssertionError):  # The superseded version keeps them for its runs.
            history.apply_step(step)
    assert not list_excluded_cells(history.layout)


def test_check_names_the_donors_of_a_dropped_batch(tmp_path, environments):
    history = run_old_steps(tmp_path, environments, [Create(), Add(), Add(path="reused", has_returning_person=True)])
    (doubt,) = list_doubts(history.layout)
    assert "only superseded versions of dataset dataset0 have the donors 'P7', 'P8'" in doubt


def test_dataset_with_a_readmitted_person_is_blocked(tmp_path, environments):
    history = run_old_steps(tmp_path, environments, [Create(), Withdraw(), Edit(changes=("drop",)), ChangeCohort()])
    assert list_blocked_names(history.layout) == ["dataset0"]


@pytest.mark.parametrize("seed", SEEDS)
def test_generated_history_keeps_the_invariants_after_an_upgrade(tmp_path, environments, seed, record_property):
    generator, commit = random.Random(seed), (COMMIT, _COMMIT_0_4)[seed % 2]
    layout = generator.choice(["barcodes", "row numbers", "sheet"])
    old_steps = [Create(layout, generator.random() < 0.5)]
    old_steps += [Add()] * (commit == COMMIT and generator.random() < 0.5)
    old_steps += [Withdraw(generator.randrange(12))] * (generator.random() < 0.5)
    steps = [step for _ in range(generator.randrange(2, 5)) for step in generate_steps(generator)]
    steps = [*old_steps, Upgrade(), *steps, Withdraw(generator.randrange(12))]
    options = {"old_environment": environments[commit], "cohort": "default" if commit == COMMIT else "dataset0"}
    record_property("is_complete", run_history(tmp_path, generator.choice([1, 3]), steps, **options))
