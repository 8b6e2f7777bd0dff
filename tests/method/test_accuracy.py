import msgspec
import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.protocol.spec import SIDES, Link, Parameters, Spec
from fedmatch.synthetic.scoring import compute_accuracy, score_cells
from tests.method.harness import compute_result, run_in_process
from tests.method.tissues import match_tissues


def get_matching(run, datasets, labels):
    """Return the arguments of `score_cells`."""
    pairs = compute_result(run, "protein")["pair"]
    metacells = np.repeat(np.arange(datasets[1].metacell_count), np.diff(datasets[1].metacell_offsets))
    return labels[0], pairs, labels[1], metacells, run.models["rna"].get_pair_metacells(run.states["rna"])


@pytest.fixture(scope="module")
def site_only_run(site_only_case, spec):
    return run_in_process(*site_only_case.datasets, spec)


def test_sampled_rounds_match_common_and_rare_types(site_only_case, site_only_run):
    assert site_only_run.reports[0].metrics["metacell_counts"][0] < site_only_case.datasets[0].metacell_count
    scores = compute_accuracy(*get_matching(site_only_run, *site_only_case))
    assert scores.accuracy > 0.85
    assert scores.rare_recall > 0.6


def test_site_only_cells_stay_unmatched(site_only_case, site_only_run):
    is_unmatched = get_matching(site_only_run, *site_only_case)[1] < 0
    assert is_unmatched[~np.isin(*site_only_case.labels)].mean() > 0.7


@pytest.fixture(scope="module")
def unmatched_shares(site_only_case, spec):
    """The unmatched shares of the site-only and the shared cells, by seed."""
    is_shared, shares = np.isin(*site_only_case.labels), []
    for seed in range(16):
        parameters = msgspec.structs.replace(spec.parameters, seed=seed)
        run = run_in_process(*site_only_case.datasets, msgspec.structs.replace(spec, parameters=parameters))
        is_unmatched = get_matching(run, *site_only_case)[1] < 0
        shares.append((is_unmatched[~is_shared].mean(), is_unmatched[is_shared].mean()))
    return np.array(shares).T


def test_site_only_cells_stay_unmatched_on_average(unmatched_shares):
    site_only, shared = unmatched_shares
    assert site_only.mean() > 0.75
    assert shared.max() < 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with some seeds, a third of them have enough support")
def test_site_only_cells_stay_unmatched_with_every_seed(unmatched_shares):
    assert unmatched_shares[0].min() > 0.7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="real compositions differ as much as a missing type does")
def test_site_only_cells_of_real_data_stay_unmatched(tissues):
    protein, rna = (tissues.prepare_tissue("cytof_marrow", side) for side in SIDES)
    run = match_tissues(protein, rna, tissues.read_links("cytof_marrow"))
    assert (compute_result(run, "protein")["pair"][protein.labels == "Basophils"] < 0).mean() > 0.7


def test_confident_cells_have_fewer_errors(site_only_case, site_only_run):
    cells = compute_result(site_only_run, "protein")
    is_matched = cells["pair"] >= 0
    errors = 1 - score_cells(*get_matching(site_only_run, *site_only_case))[is_matched]
    scores = cells["score"][is_matched].astype(float)
    assert errors[scores > np.median(scores)].mean() < 0.5 * errors.mean()
    assert abs(scores.mean() - (1 - errors.mean())) < 0.15


@pytest.mark.parametrize("sample_size", [100, None])
def test_smallest_and_full_sample_sizes_match_a_small_site(small_case, spec, sample_size):
    run = run_in_process(*small_case.datasets, msgspec.structs.replace(spec, parameters=Parameters(0, sample_size)))
    assert compute_accuracy(*get_matching(run, *small_case)).accuracy > 0.6


@pytest.mark.parametrize(
    ("name", "maxfuse_accuracy", "maxfuse_recall"),
    [("teaseq_shifted", 0.553, 0.460), ("mimitou_shifted", 0.420, 0.373)],
)
def test_public_data_beats_maxfuse(shared_data, tmp_path, name, maxfuse_accuracy, maxfuse_recall):
    directory = shared_data / name
    links = tuple(Link(protein, (gene,)) for protein, gene in pd.read_csv(directory / "links.csv").to_numpy())
    datasets, names = [], []
    for side in SIDES:
        options = PrepareOptions(side=side, extra_genes=tuple(link.genes[0] for link in links))
        datasets.append(prepare_dataset(directory / f"{side}.h5ad", tmp_path / side, options, thread_count=1))
        table = pd.read_csv(directory / f"{side}_labels.csv", index_col="cell")
        names.append(table["label"][datasets[-1].read_cell_names().to_pylist()].to_numpy()[datasets[-1].cell_order])
    labels = np.split(pd.factorize(np.concatenate(names))[0], [len(names[0])])

    run = run_in_process(*datasets, Spec("", "", links, Parameters()))
    scores = compute_accuracy(*get_matching(run, datasets, labels))
    assert scores.accuracy > maxfuse_accuracy + 0.05
    assert scores.macro_recall > maxfuse_recall + 0.05
