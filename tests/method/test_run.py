import msgspec
import numpy as np
import pytest

from fedmatch.arrays import encode_arrays
from fedmatch.errors import InputError
from fedmatch.method.in_process import run_round
from fedmatch.method.sampling import get_round_sample_size
from fedmatch.method.schema import FINAL_ROUND_INDEX
from fedmatch.method.shard.lead import solve_round
from fedmatch.protocol.spec import MAX_LINK_COUNT, SIDES
from fedmatch.results.stored import STATUS_NAMES
from tests.method.harness import compute_result, create_models, replace_arrays, run_in_process


def test_new_models_resume_each_round_with_the_same_bytes(small_case, spec, small_run):
    states, reports = {side: {} for side in SIDES}, []
    while not (reports and reports[-1].is_final):
        models = create_models(*small_case.datasets, spec)
        states, report = run_round(models, states, spec.parameters, reports)
        reports.append(report)
    assert reports == small_run.reports
    assert all(encode_arrays(states[side]) == encode_arrays(small_run.states[side]) for side in SIDES)


def test_a_run_has_eleven_steps_and_sends_few_bytes_for_each_row(small_case, spec, small_run):
    assert small_run.step_count == 11
    for side, dataset in zip(SIDES, small_case.datasets, strict=True):
        sample_bytes = spec.parameters.sample_size * (220 + 5 * len(spec.links))
        assert small_run.upload_bytes[side] < sample_bytes + 9 * dataset.metacell_count


@pytest.mark.parametrize(("sample_size", "expected"), [(500, [500] * 8), (2800, [2000] * 4 + [2100] * 2 + [2800] * 2)])
def test_the_sample_grows_to_its_size(sample_size, expected):
    assert [get_round_sample_size(sample_size, index) for index in range(FINAL_ROUND_INDEX)] == expected


def test_messages_are_integers_at_the_metacell_level(small_case, spec):
    def check_message(side, round_index, step_index, message):
        for array in message.arrays.values():
            assert array.dtype.kind in "iu"
            assert len(array) <= small_case.datasets[SIDES.index(side)].metacell_count

    models, states, reports = create_models(*small_case.datasets, spec), {side: {} for side in SIDES}, []
    while not (reports and reports[-1].is_final):
        states, report = run_round(models, states, spec.parameters, reports, check_message)
        reports.append(report)
    assert reports[-1].failure is None


@pytest.mark.parametrize("side", SIDES)
def test_cell_results_are_consistent_with_the_pairs(small_case, small_run, side):
    model, state, report = small_run.models[side], small_run.states[side], small_run.reports[-1]
    cells, pair_metacells = compute_result(small_run, side), model.get_pair_metacells(state)
    assert len(set(pair_metacells)) == len(pair_metacells) == report.pair_count
    np.testing.assert_array_equal(cells["pair"] < 0, cells["status"] == STATUS_NAMES.index("unmatched"))
    np.testing.assert_array_equal(cells["pair"] < 0, cells["score"] == 0)
    assert cells["score"].max() <= 1
    pivots = np.flatnonzero(cells["status"] == STATUS_NAMES.index("pivot"))
    assert 0 <= cells["pair"][pivots].max() < report.pivot_count
    offsets = small_case.datasets[SIDES.index(side)].metacell_offsets
    np.testing.assert_array_equal(pair_metacells[cells["pair"][pivots]], np.searchsorted(offsets, pivots, "right") - 1)


def test_empty_cells_stay_unmatched(small_case, spec):
    protein, rna = small_case.datasets
    protein = replace_arrays(
        protein,
        cell_components=np.pad(protein.cell_components, ((0, 7), (0, 0))),
        metacell_offsets=np.append(protein.metacell_offsets[:-1], protein.cell_count + 7),
        is_duplicate=np.pad(protein.is_duplicate, (0, 7)),
        empty_cell_count=7,
    )
    run = run_in_process(protein, rna, spec)
    pairs = compute_result(run, "protein")["pair"]
    assert (pairs[-7:] == -1).all()
    assert (pairs[:-7] >= 0).mean() > 0.9


@pytest.mark.parametrize("side_index", range(2))
def test_a_site_of_rank_two_is_matched(small_case, spec, side_index):
    datasets = list(small_case.datasets)
    names = "metacell_components", "cell_components", "component_scales"
    truncated = {name: getattr(datasets[side_index], name)[..., :2] for name in names}
    datasets[side_index] = replace_arrays(datasets[side_index], **truncated)
    run = run_in_process(*datasets, spec)
    correlations = run.reports[-1].metrics["canonical_correlations"]
    assert min(correlations[:2]) > 0.8
    assert max(correlations[2:]) == 0
    assert (compute_result(run, "protein")["pair"] >= 0).mean() > 0.8


def test_the_maximum_link_count_is_supported(small_case, spec):
    links = (spec.links * 18)[:MAX_LINK_COUNT]
    report = run_in_process(*small_case.datasets, msgspec.structs.replace(spec, links=links)).reports[-1]
    assert report.failure is None
    assert len(report.metrics["link_agreement"]) == MAX_LINK_COUNT


@pytest.fixture
def first_round(small_case, spec):
    """Return the protein site's suspended round 0, both summaries and the protein assignment."""
    rounds = [model.run_round(0, {}) for model in create_models(*small_case.datasets, spec).values()]
    headers = [next(steps).arrays for steps in rounds]
    summaries = [steps.send(header).arrays for steps, header in zip(rounds, headers[::-1], strict=True)]
    return rounds[0], summaries, solve_round(spec.parameters, [], *summaries).protein_assignment


@pytest.mark.parametrize(
    ("name", "corrupt"),
    [
        ("links", lambda values: values[:, 1:]),
        ("links", lambda values: values.astype(np.float32)),
        ("masses", lambda values: values[1:]),
        ("masses", lambda values: values * 0),
        ("lineages", lambda values: values + 512),
        ("lineage_counts", lambda values: -values),
    ],
)
def test_the_lead_refuses_a_malformed_summary(first_round, spec, name, corrupt):
    _, (protein, rna), _ = first_round
    with pytest.raises(InputError, match=r"links|mass|lineage"):
        solve_round(spec.parameters, [], protein, rna | {name: corrupt(rna[name])})


@pytest.mark.parametrize("name", ["pair_rows", "partner_pivots"])
@pytest.mark.parametrize("offset", [np.int32(-10_000), np.uint16(10_000)])
def test_a_site_refuses_indices_out_of_range(first_round, name, offset):
    steps, _, assignment = first_round
    with pytest.raises(InputError, match=name):
        steps.send(assignment | {name: assignment[name] + offset})


def test_a_site_refuses_scores_of_another_shape(small_case, spec):
    models = create_models(*small_case.datasets, spec)
    states, _ = run_round(models, {side: {} for side in SIDES}, spec.parameters, [])
    protein, rna = (models[side].run_round(1, states[side]) for side in SIDES)
    next(protein)
    with pytest.raises(InputError, match="scores"):
        protein.send({"scores": next(rna).arrays["scores"][1:]})
