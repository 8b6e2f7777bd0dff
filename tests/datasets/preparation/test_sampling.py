"""Preparations whose meta-cells are built from a sample."""

import numpy as np
import pytest

from fedmatch.datasets.floors import meets_floors
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation import assignment, fitting, stored_order
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.preparation.sampling import plan_sampling
from fedmatch.datasets.prepared import verify_dataset
from fedmatch.datasets.sources.formats import open_source
from fedmatch.numerics.residuals import encode_residuals
from fedmatch.releases.gene_quality import SharedPopulations, compute_predictabilities
from tests.datasets.preparation.fixtures import (
    compute_purity,
    generate_counts,
    pool_features,
    prepare_file,
    write_matrix,
)
from tests.privacy.cohorts import COMMON_GENES, create_tumour_cells

CELL_COUNT, SAMPLE_SIZE = 12_000, 2400
OPTIONS = {"metacell_count": 120, "donor_column": "donor", "min_metacell_donors": 3, "value_scale": "counts"}
DONORS = np.random.default_rng(1).integers(6, size=CELL_COUNT).astype(str)


@pytest.fixture(autouse=True)
def small_sample(monkeypatch):
    monkeypatch.setattr("fedmatch.datasets.preparation.sampling._MIN_SAMPLE_SIZE", 0)
    monkeypatch.setattr("fedmatch.datasets.preparation.blocks._MAX_BLOCK_ROWS", 700)
    monkeypatch.setattr(assignment, "_CELLS_PER_RUN", 1500)
    monkeypatch.setattr(stored_order, "_BYTES_PER_CHUNK", 20_000)


def get_row_metacells(dataset):
    return dataset.restore_input_order(np.repeat(np.arange(dataset.metacell_count), np.diff(dataset.metacell_offsets)))


@pytest.mark.parametrize(("side", "feature_count"), [("protein", 30), ("rna", 300)])
def test_sample_meets_the_floors_and_the_other_cells_join_their_type(tmp_path, side, feature_count):
    counts, labels = generate_counts(CELL_COUNT, feature_count)
    dataset = prepare_file(path := write_matrix(tmp_path, counts, donor=DONORS), side, **OPTIONS)
    verify_dataset(dataset)
    assert sorted(dataset.cell_order) == list(range(CELL_COUNT))
    assert np.array_equal(np.array(dataset.donor_names)[dataset.cell_donors], DONORS[dataset.cell_order])
    assert np.count_nonzero(~dataset.is_duplicate) == pytest.approx(SAMPLE_SIZE, rel=0.1)
    assert compute_purity(dataset, labels) > 0.99
    contributors = dataset.find_contributing_metacells()
    for metacell in range(dataset.shared_metacell_count):
        assert meets_floors(DONORS[contributors == metacell].astype(int), 10, 3)
    arrays = dataset.component_scales, dataset.metacell_offsets, dataset.metacell_components
    expected_residuals = encode_residuals(dataset.cell_components, *arrays, dataset.component_deviations)
    assert np.array_equal(dataset.cell_residuals, expected_residuals)
    with open_source(path, side, dataset.options.source) as source:
        indices = np.array([source.feature_names.index(name) for name in dataset.linkable_features])
        released = pool_features(dataset, source, indices).values
    is_pooled = (links := dataset.linkable_values[:, : dataset.shared_metacell_count]) != dataset.feature_backgrounds[
        indices, None
    ]
    assert is_pooled.mean() > 0.5 and np.array_equal(released[is_pooled], links[is_pooled])


def test_cells_outside_the_sample_get_the_components_that_they_would_have_in_it(tmp_path):
    counts, _ = generate_counts(CELL_COUNT)
    donors = np.append(DONORS, ["small"] * 100)  # Most of its cells are sampled, unlike their copies.
    path = write_matrix(tmp_path, np.vstack([counts, counts[:100]]), donor=donors)
    dataset = prepare_file(
        path, metacell_count=120, donor_column="donor", correct_donors=False, lineages=("T", "B"), value_scale="counts"
    )
    is_duplicate = dataset.restore_input_order(dataset.is_duplicate)
    assert np.count_nonzero(~is_duplicate[-100:] & is_duplicate[:100]) > 50
    for name in ("cell_components", "cell_hashes", "cell_lineage_masks"):
        values = dataset.restore_input_order(getattr(dataset, name))
        assert np.array_equal(values[:100], values[-100:])


def test_cells_outside_the_sample_change_no_shared_value(tmp_path):
    counts, _ = generate_counts(CELL_COUNT)
    expected = prepare_file(write_matrix(tmp_path, counts, donor=DONORS), **OPTIONS)
    rows = expected.cell_order[expected.is_duplicate][:200]
    counts[rows] = 0
    actual = prepare_file(write_matrix(tmp_path, counts, donor=DONORS), **OPTIONS)
    changed_names = {name for name, checksum in expected.checksums.items() if actual.checksums[name] != checksum}
    assert all(name.startswith("cell_") or name in ("is_duplicate", "metacell_offsets") for name in changed_names)
    assert actual.empty_cell_count == 200 and sorted(actual.cell_order[-200:]) == sorted(rows)
    assert not actual.cell_components[-200:].any()


def test_thread_count_blocks_and_row_order_change_no_metacell(tmp_path, monkeypatch):
    counts, rows = generate_counts(CELL_COUNT)[0], np.random.default_rng(2).permutation(CELL_COUNT)
    expected = prepare_file(path := write_matrix(tmp_path, counts, donor=DONORS), **OPTIONS)
    monkeypatch.setattr("fedmatch.datasets.preparation.blocks._MAX_BLOCK_ROWS", 450)
    monkeypatch.setattr(assignment, "_CELLS_PER_RUN", 4000)
    monkeypatch.setattr("fedmatch.datasets.preparation.stored_order._CELLS_PER_MERGE", 1500)
    assert prepare_file(path, thread_count=5, **OPTIONS).digest == expected.digest
    shuffled = prepare_file(write_matrix(tmp_path, counts[rows], donor=DONORS[rows]), **OPTIONS)
    assert np.array_equal(get_row_metacells(shuffled), get_row_metacells(expected)[rows])
    for name in ("linkable_values", "cell_hashes", "cell_components", "cell_residuals", "cell_donors"):
        assert shuffled.checksums[name] == expected.checksums[name]


def test_small_donors_keep_their_cells():
    rates = plan_sampling(np.array([29_000_000, 990_000, 10_000]), 1_200_000).rates
    assert rates[0] == 0.04 and rates[1] * 990_000 == pytest.approx(100_000) and rates[2] >= 1
    assert plan_sampling(np.array([600_000, 600_000]), 1_200_000).rates is None


def test_unsampled_cells_of_one_donors_population_stay_local_and_a_rare_type_stays_together(tmp_path):
    counts, labels = generate_counts(CELL_COUNT)
    is_clone, is_rare = (DONORS == "0") & (labels == 0), np.arange(CELL_COUNT) % 50 == 0
    counts[is_clone & ~is_rare, 20:24] += 200
    counts[is_rare, 10:14] += 200
    dataset = prepare_file(write_matrix(tmp_path, counts, donor=DONORS), **OPTIONS)
    metacells = get_row_metacells(dataset)
    assert np.mean(metacells[is_clone & ~is_rare] >= dataset.shared_metacell_count) > 0.99
    assert np.mean(metacells[~is_clone] < dataset.shared_metacell_count) > 0.95
    rare_shares = np.bincount(metacells, is_rare) / np.bincount(metacells)
    assert rare_shares[metacells[is_rare]].mean() > 0.9


@pytest.mark.parametrize("damaged_name", [None, "fit", "sample", "run-1"])
def test_interrupted_preparation_continues_from_its_checkpoints(tmp_path, monkeypatch, damaged_name):
    path, stages = write_matrix(tmp_path, generate_counts(CELL_COUNT)[0], donor=DONORS), []
    (directory := tmp_path / "checkpoints").mkdir()

    def prepare_until(max_fraction):
        def record_stage(stage, fraction):
            stages.append(stage)
            if stage == "Assigning cells" and fraction > max_fraction:
                raise KeyboardInterrupt

        stages.clear()
        arguments = {"thread_count": 1, "report_progress": record_stage, "checkpoint_directory": directory}
        return prepare_dataset(path, tmp_path / "dataset", PrepareOptions("protein", **OPTIONS), **arguments)

    with pytest.raises(KeyboardInterrupt):
        prepare_until(0.7)
    for damaged_path in directory.rglob(f"{damaged_name}.*"):
        damaged_path.write_bytes(damaged_path.read_bytes()[:-1])
    assert prepare_until(1).digest == prepare_file(path, **OPTIONS).digest
    assert ("Reading" in stages) == (damaged_name in ("fit", "sample"))
    assert stages.count("Assigning cells") == (15 if damaged_name == "run-1" else 6)


def test_unsampled_tumour_cells_join_the_mixed_metacells_and_are_centred_like_them(tmp_path, monkeypatch):
    monkeypatch.setattr("fedmatch.datasets.preparation.denoising._MAX_SMOOTHED_CELLS", 2000)
    monkeypatch.setattr("fedmatch.datasets.preparation.denoising._LANDMARK_COUNT", 64)
    cells = create_tumour_cells(0, 8, COMMON_GENES[:98])
    cells.write_h5ad(path := tmp_path / "tumours.h5ad")
    dataset = prepare_file(path, "rna", mixes_lineages=True, **OPTIONS)
    assert dataset.mixed_lineages == ("epithelial",)
    is_tumour, is_sampled = cells.obs["is_tumour"].to_numpy()[dataset.cell_order], ~dataset.is_duplicate
    metacells = np.repeat(np.arange(dataset.metacell_count), np.diff(dataset.metacell_offsets))
    is_mixed = np.isin(metacells, np.flatnonzero(dataset.metacell_clusters == 0))
    assert not is_mixed[~is_tumour].any()
    assert is_mixed[is_tumour & ~is_sampled].mean() == pytest.approx(is_mixed[is_tumour & is_sampled].mean(), abs=0.1)
    spreads = [dataset.cell_components[is_mixed & mask].std(axis=0).max() for mask in (is_sampled, ~is_sampled)]
    assert spreads[1] < 1.2 * spreads[0]


@pytest.mark.parametrize(("model_cell_count", "is_fitted_again"), [(1000, False), (12_000, True)])
def test_model_is_fitted_again_if_it_has_more_local_cells_than_a_donor_may_have_in_a_metacell(
    tmp_path, monkeypatch, model_cell_count, is_fitted_again
):
    counts, fitted_cells = generate_counts(CELL_COUNT)[0], []
    counts[np.flatnonzero(DONORS == "0")[:40], 20:24] += 1000
    embed_sample = fitting.embed_sample
    monkeypatch.setattr(fitting, "embed_sample", lambda *items: fitted_cells.append(items[1]) or embed_sample(*items))
    monkeypatch.setattr("fedmatch.datasets.preparation.scan._MAX_MODEL_CELLS", model_cell_count)
    dataset = prepare_file(write_matrix(tmp_path, counts, donor=DONORS), **OPTIONS | {"metacell_count": 1200})
    local_cells = slice(dataset.shared_cell_count, None)
    local_model_count = np.count_nonzero(dataset.cell_hashes[local_cells] < model_cell_count / CELL_COUNT * 2.0**64)
    assert local_model_count > 0 and (local_model_count > 5) == is_fitted_again
    assert list(map(len, fitted_cells)) == [CELL_COUNT, dataset.shared_cell_count][: 1 + is_fitted_again]


def test_noise_is_not_predictable_although_few_cells_enter_the_means(tmp_path):
    dataset = prepare_file(write_matrix(tmp_path, generate_counts(CELL_COUNT)[0]), metacell_count=30)
    sizes = np.bincount(dataset.find_contributing_metacells() + 1)[1:]
    means = np.random.default_rng(0).normal(size=(200, len(sizes))) / np.sqrt(sizes)
    shared = SharedPopulations.read_dataset(dataset)
    sums = np.array([shared.sum_values(values)[1] for values in means])
    assert np.mean(compute_predictabilities(sums, np.ones(len(means)), shared) > 0) < 0.25
