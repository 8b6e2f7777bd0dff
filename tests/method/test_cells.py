"""The kernels of the cell-level result against `cell_reference`."""

import dataclasses
from unittest import mock

import numpy as np
import pytest

from fedmatch.arrays import list_ranges
from fedmatch.lineages.reasons import LINEAGE_CONFLICT, NO_COUNTERPART
from fedmatch.method.directions import decode_directions
from fedmatch.method.site import groups
from fedmatch.method.site.cells import CellChoices, Part
from fedmatch.method.site.confidence import collect_evidence, compute_code_scores
from fedmatch.method.site.exemplars import select_exemplars
from fedmatch.method.site.partners import build_partner_table
from fedmatch.protocol.spec import SIDES
from tests.method.cell_reference import compare_cells, compute_scores, get_cell_metacells
from tests.method.harness import replace_arrays

PAIR_ARRAYS = ("partner_vectors", "partner_compactness", "partner_populations", "partner_lineages")


def get_final_state(run, side):
    return run.states[side] | {
        "partner_vectors": decode_directions(run.states[side], run.states[side]["partner_populations"])
    }


def find_exemplar_pairs(state, pair_metacells):
    table = build_partner_table(state, pair_metacells, pair_metacells.max() + 1)
    return table["pair_number"][select_exemplars(table, pair_metacells)] - 1


def collect_evidence_without_limits(*arguments):
    evidence = collect_evidence(*arguments)
    return evidence._replace(min_similarities=0 * evidence.min_similarities)


def check_cells(dataset, state, pair_metacells, masks):
    part = Part(dataset, np.zeros(dataset.metacell_count, np.uint8), masks)
    choices = CellChoices(dataset, part, pair_metacells, state, None)
    unmasked = CellChoices(dataclasses.replace(dataset, cell_lineage_masks=None), part, pair_metacells, state, None)
    with mock.patch("fedmatch.method.site.cells.collect_evidence", collect_evidence_without_limits):
        numbers, codes = unmasked.create_judge(state["support"] > 0)(slice(0, dataset.cell_count))
    cells, pairs = np.arange(len(numbers)), numbers.astype(int) - 1
    bounds = np.column_stack([dataset.metacell_offsets[:-1], dataset.metacell_offsets[1:]])
    offsets = groups.find_group_offsets(dataset.metacell_populations + 256 * masks.astype(int), bounds)
    expected = compare_cells(dataset, state, pair_metacells, find_exemplar_pairs(state, pair_metacells), masks, offsets)
    losses = np.where(expected.is_certain, expected.utilities, -np.inf).max(axis=1) - expected.utilities[cells, pairs]
    assert expected.is_candidate[cells, pairs].mean() > 0.995  # Rounding can exchange the pool's last exemplar.
    assert np.mean(losses <= 0) > 0.85
    assert np.quantile(losses, 0.995) < 0.01
    similarities = expected.similarities[cells, pairs]
    np.testing.assert_allclose(
        compute_code_scores()[codes], compute_scores(dataset, state, pairs, similarities), atol=0.015
    )

    parts = map(choices.create_judge(state["support"] > 0), list_ranges(dataset.cell_count, 77))
    judged_numbers, judged_codes = map(np.concatenate, zip(*parts, strict=True))
    has_counterpart = (state["support"] > 0)[dataset.metacell_populations[get_cell_metacells(dataset)]] & (
        similarities > 0
    )
    is_matched, is_clear = has_counterpart.copy(), np.abs(similarities) > 0.01
    if dataset.cell_lineage_masks is not None:
        is_matched &= dataset.cell_lineage_masks & state["partner_lineages"][pairs] > 0
    expected_codes = np.select([is_matched, has_counterpart], [codes.astype(int), LINEAGE_CONFLICT], NO_COUNTERPART)
    np.testing.assert_array_equal(judged_numbers[is_clear], (numbers * is_matched)[is_clear])
    np.testing.assert_array_equal(judged_codes[is_clear], expected_codes[is_clear])
    return expected, pairs


@pytest.fixture(params=[1, groups.MAX_GROUP_SIZE])
def group_size(request, monkeypatch):
    if request.param > 1:
        monkeypatch.setattr(groups, "_MIN_GROUP_COUNT", 1)


@pytest.mark.usefixtures("group_size")
@pytest.mark.parametrize("pair_step", [1, 9, 1000])
@pytest.mark.parametrize("side", SIDES)
def test_cells_match_the_reference(small_case, small_run, side, pair_step):
    dataset, state = small_case.datasets[SIDES.index(side)], get_final_state(small_run, side)
    pair_metacells = small_run.models[side].get_pair_metacells(state)[::pair_step].copy()
    state = state | {name: state[name][::pair_step] for name in PAIR_ARRAYS}
    check_cells(dataset, state, pair_metacells, np.zeros(dataset.metacell_count, np.uint16))


@pytest.mark.usefixtures("group_size")
@pytest.mark.parametrize("side", SIDES)
def test_cells_lose_little_by_few_candidates_and_an_estimated_length(small_case, small_run, side):
    dataset, state = small_case.datasets[SIDES.index(side)], get_final_state(small_run, side)
    masks = np.zeros(dataset.metacell_count, np.uint16)
    expected, pairs = check_cells(dataset, state, small_run.models[side].get_pair_metacells(state), masks)
    cells, starts = np.arange(len(pairs)), dataset.metacell_offsets[:-1]
    utilities = np.where(expected.is_pooled, expected.utilities, -np.inf)
    metacell_pairs = np.add.reduceat(utilities, starts).argmax(axis=1)[get_cell_metacells(dataset)]
    cell_loss, metacell_loss = (
        (utilities.max(axis=1) - expected.utilities[cells, rows]).mean() for rows in (pairs, metacell_pairs)
    )
    assert cell_loss < 0.15 * metacell_loss
    errors = (expected.similarities - expected.exact_similarities)[cells, pairs]
    assert abs(errors.mean()) < 0.005
    assert errors.std() < 0.04


def test_groups_end_at_another_key_and_at_omitted_cells(monkeypatch):
    monkeypatch.setattr(groups, "_MIN_GROUP_COUNT", 3)
    starts = 10 * np.r_[0:10, 11:15]
    offsets = groups.find_group_offsets(np.repeat([5, 6, 5], [1, 1, 12]), np.column_stack([starts, starts + 10]))
    assert offsets.tolist() == [0, 1, 2, 6, 10, 14]


@pytest.mark.usefixtures("group_size")
@pytest.mark.parametrize("component_count", [13, 50])
def test_uneven_metacells_with_lineages_match_the_reference(small_case, small_run, component_count):
    """Meta-cells have from 1 to over 300 unrelated cells, and some of the populations have no support."""
    dataset, state, random = small_case.datasets[1], get_final_state(small_run, "rna"), np.random.default_rng(0)
    pair_metacells, kept = small_run.models["rna"].get_pair_metacells(state), slice(component_count)
    starts = np.sort(random.choice(np.arange(300, dataset.cell_count), dataset.metacell_count - 1, replace=False))
    arrays = {
        name: getattr(dataset, name)[..., kept]
        for name in ("metacell_components", "cell_components", "component_scales")
    }
    dataset = replace_arrays(dataset, metacell_offsets=np.r_[0, starts, dataset.cell_count], **arrays)
    dataset = dataclasses.replace(dataset, cell_lineage_masks=random.integers(1, 8, dataset.cell_count, np.uint16))
    state = state | {
        "mean": state["mean"][kept],
        "loadings": state["loadings"][kept],
        "support": state["support"] * (np.arange(len(state["support"])) % 5 > 0),
        "partner_lineages": random.integers(1, 8, len(pair_metacells), np.uint16),
    }
    check_cells(dataset, state, pair_metacells, random.integers(0, 8, dataset.metacell_count, np.uint16))


def test_extreme_residuals_do_not_overflow(small_case, small_run):
    """Every level has the sign of its loading in one dimension, and every partner is that dimension's axis."""
    dataset, state = small_case.datasets[1], get_final_state(small_run, "rna")
    pair_metacells = small_run.models["rna"].get_pair_metacells(state)
    signs = np.resize(
        np.vstack([state["loadings"][:48].T > 0, state["loadings"][:48].T < 0]), (dataset.cell_count, 6, 8)
    )
    words = (15 * signs << np.array([0, 16, 4, 20, 8, 24, 12, 28])).sum(axis=2).astype(np.int32)
    steps = np.full(dataset.cell_count, 1000, np.float32)
    dataset = dataclasses.replace(dataset, cell_residuals=np.column_stack([words, steps.view(np.int32)]))
    axes = 127 * np.eye(24, dtype=np.int8)
    state = state | {
        "partner_vectors": np.resize(np.vstack([axes, -axes]), (len(pair_metacells), 24)),
        "partner_compactness": np.full(len(pair_metacells), 127, np.int8),
    }
    check_cells(dataset, state, pair_metacells, np.zeros(dataset.metacell_count, np.uint16))


def test_exemplars_are_compact_and_include_rare_types():
    random = np.random.default_rng(0)
    types = random.permutation(np.repeat(np.arange(30), [1500] * 2 + [10] * 28))
    vectors = 25 * random.normal(size=(30, 24))[types] + 4 * random.normal(size=(len(types), 24))
    compactness = random.choice([90, 125], len(types))
    state = dict(
        zip(PAIR_ARRAYS, (values.astype(np.int8) for values in (vectors, compactness, types, types)), strict=True)
    )
    exemplars = find_exemplar_pairs(state, random.permutation(len(types)).astype(np.int32))
    assert set(types[exemplars]) == set(range(30))
    assert (compactness[exemplars] == 125).all()
