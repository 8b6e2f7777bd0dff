"""A steward's work over time erases the right persons, stores no excluded cell, and loses nobody else's.

`FEDMATCH_HISTORY_SEEDS=START:STOP` generates other histories.
"""

import os
import random

import pytest

from tests.site.donors.histories import (
    CHANGES,
    CORRECTIONS,
    Add,
    ChangeCohort,
    Create,
    Edit,
    Kill,
    Restore,
    Withdraw,
    run_history,
)

SEEDS = range(*map(int, os.environ.get("FEDMATCH_HISTORY_SEEDS", "0:10").split(":")))
SWAP, PARTIAL_MOVE = Edit("swap"), Edit("move", ("drop", "append"), specimen_index=5, other_index=0)
HISTORIES = {
    "routine": (
        3,
        [Create("sheet", True), Add(has_refusal=True), Edit("none", ("relabel",)), SWAP, Withdraw(), Restore()],
    ),
    "exclusion after a batch without it": (3, [Create(excludes_refusals=True), Add(), Add(has_refusal=True)]),
    "exclusion with an option": (3, [Create(excludes_refusals=True), Add(has_refusal=True, has_option=True)]),
    "exclusion without --add": (
        1,
        [Create(excludes_refusals=True), Add(has_refusal=True), Edit(source_index=1, passes_add=False)],
    ),
    "source without its excluded rows": (3, [Create(excludes_refusals=True), Edit(changes=("purge",))]),
    "map of an earlier batch": (3, [Create(has_pseudonyms=True), Add(), Withdraw(6)]),
    "reused path": (3, [Create(), Add(), Add(path="reused", has_returning_person=True)]),
    "grown file": (3, [Create(), Add(path="grown"), Edit("swap", withdraws_first=True)]),
    "moved and requantified": (
        1,
        [Create(), Add(), *(Edit("none", ("relocate", "requantify", "drop"), index) for index in (0, 1))],
    ),
    "merged ids": (3, [Create(), Edit("merge", specimen_index=3, other_index=0), Withdraw()]),
    "swap with new values and dropped cells": (3, [Create(), Edit("swap", ("requantify", "drop")), Withdraw()]),
    "two swaps after dropped cells": (1, [Create(), Edit("swap", ("drop",)), Edit("swap", other_index=2), Withdraw()]),
    "partial move": (3, [Create(), PARTIAL_MOVE, Withdraw(), Restore()]),
    "partial move of row numbers": (3, [Create("row numbers"), PARTIAL_MOVE, Withdraw()]),
    "id of another batch": (3, [Create(), Add(has_returning_person=True), Edit("rename", (), 1, 3), Withdraw()]),
    "swap with a returning person": (
        3,
        [Create(), Add(has_returning_person=True), Edit("swap", (), 1, 3, 0), Withdraw()],
    ),
    "new cohort after a withdrawal": (1, [Create(), Withdraw(), Edit(changes=("drop", "requantify")), ChangeCohort()]),
    "labels after a move": (1, [Create(), Edit(changes=("relocate", "requantify")), Edit(changes=("relabel",))]),
    "renamed and requantified addition": (3, [Create(), Add(), Edit("rename", ("requantify",), 1), Withdraw()]),
    "sorted labels": (3, [Create(), Edit(changes=("sort", "relabel"))]),
    "swap with a withdrawn person": (3, [Create(), Withdraw(4), Edit("swap", other_index=4)]),
    "killed correction": (3, [Create(), Withdraw(), Kill(90), PARTIAL_MOVE]),
    "reverted swap": (1, [Create(), Withdraw(), SWAP, SWAP, Edit(), SWAP, SWAP]),
    "correction in another dataset": (3, [Create(), Create(), Edit("move", (), 1, 2, 8, withdraws_first=True)]),
    "assignment": (1, [Create(has_donors=False), Withdraw()]),
    "assignment of other cells": (1, [Create(has_donors=False), Edit(changes=("drop", "requantify")), Withdraw()]),
}


def generate_creation(generator):
    layout = generator.choice(["barcodes", "barcodes", "row numbers", "sheet"])
    return Create(layout, generator.random() < 0.5, generator.random() < 0.4, generator.random() < 0.75)


def generate_steps(generator):
    """Return one step, possibly after a `Kill`."""
    flags, indices = [generator.random() < 0.5 for _ in range(3)], [generator.randrange(12) for _ in range(3)]
    changes = tuple(generator.sample(CHANGES, generator.randrange(4)))
    weights = {
        Edit(generator.choice(CORRECTIONS), changes, *indices, *flags[:2]): 8,
        Withdraw(indices[0]): 3,
        Add(indices[0], generator.choice(["new", "new", "reused", "grown"]), *flags): 3,
        generate_creation(generator): 1,
    }
    steps = [*weights, ChangeCohort(indices[0]), Restore(flags[0])]
    step = generator.choices(steps, [*weights.values(), 1, 1])[0]
    return [Kill(generator.randrange(1, 400)), step] if generator.random() < 0.25 else [step]


@pytest.mark.parametrize("name", HISTORIES)
def test_listed_history_keeps_the_invariants_and_meets_no_floor(tmp_path, name):
    assert run_history(tmp_path, *HISTORIES[name])


@pytest.mark.parametrize("seed", SEEDS)
def test_generated_history_keeps_the_invariants(tmp_path, seed, record_property):
    generator = random.Random(seed)
    steps = [step for _ in range(generator.randrange(3, 7)) for step in generate_steps(generator)]
    steps = [generate_creation(generator), *steps, Withdraw(generator.randrange(12))]
    record_property("is_complete", run_history(tmp_path, generator.choice([1, 3]), steps))
