"""What a withdrawal erases and reports, and what it leaves alone."""

import re

import anndata
import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.datasets.sources.base import Exclusion
from fedmatch.errors import InputError, NotFoundError
from fedmatch.protocol.instructions import RejectionError
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.donors.registry import list_withdrawals, read_registry
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from tests.site.donors.runs import OPEN_POLICY, store_run
from tests.site.governance.cohorts import (
    ALL_COUNTS,
    CELL_COUNT,
    REMAINING_COUNTS,
    create_other_cohort,
    get_persons,
    rename_donors,
)
from tests.site.governance.crash_states import collect_crash_states
from tests.site.sites import commit_withdrawal


def read_contents(site):
    return {path: path.read_bytes() for path in site.list_files()}


def test_dry_run_changes_nothing_and_predicts_the_withdrawal(site, cohort, capsys):
    run_id = store_run(site.layout, "blood", site.prepare_cells("blood", cohort, min_metacell_donors=3).info.digest)
    site.prepare_cells("biopsies", create_other_cohort(1), cohort="default", min_metacell_donors=6)
    site.prepare_cells("other", create_other_cohort(2), cohort="trial")
    contents = read_contents(site)
    site.run_command("withdraw", "--dataset", "blood", "--donor", "P1", "--dry-run")
    prediction = capsys.readouterr().out
    assert {path: content for path, content in read_contents(site).items() if "ledger" not in path.name} == {
        path: content for path, content in contents.items() if "ledger" not in path.name
    }
    assert re.findall(r"Would delete 200 cells from dataset (\w+)", prediction) == ["blood", "biopsies"]
    assert re.search(f"{run_id} +succeeded +partner south +researcher ada", prediction)
    assert "biopsies would have no successor" in prediction
    assert "also withdraw --cohort trial --donor P1" in prediction
    site.run_command("withdraw", "--dataset", "blood", "--donor", "P1")
    assert capsys.readouterr().out.splitlines()[:5] == prediction.replace("Would delete", "Deleted").splitlines()[:5]
    assert f"blood would share {find_registration(site.layout, 'blood').info.cell_count:,} cells" in prediction
    assert not site.is_usable("biopsies") and site.count_cells("other") == ALL_COUNTS


def test_tombstone_alone_stops_the_messages_of_exactly_the_datasets_of_the_person(site, cohort):
    site.layout.policy_path.write_text(OPEN_POLICY)
    requests = {}
    for seed, (name, cohort_name) in enumerate([("blood", "default"), ("biopsies", "default"), ("other", "trial")]):
        digest = site.prepare_cells(name, create_other_cohort(seed), cohort=cohort_name).info.digest
        requests[name] = read_site_record(site.layout, store_run(site.layout, name, digest)).request
    registry = DatasetRegistry(site.layout, "north", 1)
    commit_withdrawal(site.layout, "blood", "P1")
    for name in ("blood", "biopsies"):
        with pytest.raises(RejectionError, match="has been withdrawn"):
            registry.authorize_run(requests[name], is_finished=True)
    assert registry.authorize_run(requests["other"], is_finished=True).cell_count == CELL_COUNT


def test_killed_withdrawal_applies_to_all_datasets_or_to_none_and_is_completed(site, cohort, tmp_path):
    site.prepare_cells("blood", cohort)
    site.prepare_cells("biopsies", create_other_cohort(), cohort="default")

    def withdraw_without_successors():
        commit_withdrawal(site.layout, "blood", "P1")
        complete_erasures(site.layout)

    states = list(
        map(load_layout, collect_crash_states(site.layout.directory, tmp_path / "states", withdraw_without_successors))
    )
    assert {len(list_withdrawals(state)) for state in states} == {0, 2} and len(states) > 30
    for site.layout in states[::3]:
        complete_erasures(site.layout)
        for name in ("blood", "biopsies"):
            assert site.count_cells(name) == (REMAINING_COUNTS if list_withdrawals(site.layout) else ALL_COUNTS)
            assert site.read_stored_cells(name) == site.read_cells(name)
        kinds = [entry.kind for entry in read_audit_entries(site.layout)]
        assert kinds.count("withdrawal") == len(list_withdrawals(site.layout))
        assert not count_pending_erasures(site.layout)


def test_withdrawals_between_deletions_from_numbered_files_leave_every_version_readable(site, cohort):
    cohort.X[::7], cohort.X[3::7] = 0, cohort.X[3]
    cohort.obs_names = np.tile(np.arange(200).astype(str), (6, 1)).T.ravel().astype(object)
    site.prepare_files("blood", cohort)
    for person in (2, 5, 4):
        site.withdraw_donor("blood", f"P{person}")
        (site.directory / f"file{person}.h5ad").unlink()
    assert [site.count_cells("blood", version) for version in range(4)] == [[200, 200, 0, 200, 0, 0]] * 4
    assert site.is_usable("blood") and not count_pending_erasures(site.layout)


def test_repetition_writes_nothing_and_ignores_an_edit_of_the_source(site, cohort):
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    site.write_source("blood", cohort[get_persons(cohort) != 1])
    paths = site.list_files()
    site.withdraw_donor("blood", "P1")
    assert site.list_files() == paths


def test_withdrawal_that_names_nobody_changes_nothing(site, cohort):
    cohort.obs["sample"] = "S1"
    site.prepare_cells("blood", cohort[get_persons(cohort) != 1])
    site.prepare_cells("biopsies", create_other_cohort(), cohort="default")
    with pytest.raises(NotFoundError, match="blood has no cell of a donor 'P1'"):
        site.withdraw_donor("blood", "P1")
    with pytest.raises(InputError, match="prepared with the donor column 'donor', not 'sample'"):
        site.withdraw_donor("blood", "S1", donor_column="sample")
    for options in ([], ["--dataset", "blood", "--cohort", "default"]):
        with pytest.raises(InputError, match="either --dataset or --cohort"):
            site.run_command("withdraw", "--donor", "P2", *options)
    assert not read_registry(site.layout).withdrawals


def test_person_of_a_removed_dataset_can_withdraw(site, cohort):
    site.prepare_cells("blood", cohort)
    site.prepare_cells("biopsies", rename_donors(create_other_cohort()), donor_map={"S1": ["P1"]})
    site.run_command("remove-dataset", "blood")
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("biopsies", 0) == REMAINING_COUNTS


@pytest.mark.parametrize("excluded_images", [(), ("I1", "I2"), ("i1",)])
def test_row_of_the_sample_sheet_is_erased_or_never_stored(site, cohort, excluded_images):
    whole = site.prepare_files("all", cohort, lambda person: {"image": f"I{person}", "note": f"diagnosis-{person}"})
    source = whole.list_origins()[0].options
    if excluded_images:
        site.prepare_source(
            "subset", site.directory, source=replace(source, exclusions=(Exclusion("image", excluded_images),))
        )
    site.withdraw_donor("all", "P1")
    contents = b"".join(read_contents(site).values())
    assert b"diagnosis-1" not in contents and b"diagnosis-3" in contents


def test_exclusion_may_name_a_file_of_the_withdrawn_donor(site, cohort):
    source = site.prepare_files("all", cohort, lambda person: {"image": f"I{person}"}).list_origins()[0].options
    site.withdraw_donor("all", "P1")
    site.prepare_source(
        "subset", site.directory, source=replace(source, exclusions=(Exclusion("image", ("I1", "I2")),))
    )
    assert site.count_cells("subset") == [200, 0, 0, 200, 200, 200]


def test_withdrawal_from_one_real_cohort_leaves_an_unrelated_one_with_numbered_cells_alone(site, shared_data):
    scales = {"mibi_dcis": "log", "mibi_breast": "intensities"}
    for name, scale in scales.items():
        cells = anndata.read_h5ad(shared_data / name / "protein.h5ad")[:8000]
        site.prepare_cells(name.replace("_", "-"), cells, value_scale=scale, metacell_count=100)
    digest = site.get_digest("mibi-breast")
    site.withdraw_donor("mibi-dcis", "1078")
    assert site.get_digest("mibi-breast") == digest and site.is_usable("mibi-breast") and site.is_usable("mibi-dcis")
    site.withdraw_donor("mibi-breast", "21")
    assert [item.dataset_name for item in list_withdrawals(site.layout)] == ["mibi-dcis", "mibi-breast"]
