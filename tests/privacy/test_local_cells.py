"""Local meta-cells hold the cells that the floors keep at the site, so no message may depend on their values."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedmatch.arrays import encode_arrays
from fedmatch.datasets.floors import Floors
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation import fitting, model, scan
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.method.in_process import run_rounds
from fedmatch.method.schema import FINAL_ROUND_INDEX
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.spec import Link, Parameters, Spec
from tests.method.harness import replace_arrays
from tests.privacy.cohorts import (
    COMMON_GENES,
    LINKS,
    MARKER_GENES,
    create_protein_cells,
    create_rna_cells,
    get_donors,
    set_counts,
)
from tests.privacy.figures import check_figures, compute_auc, expect_disclosure

SPEC = Spec("", "", tuple(Link(marker, (gene,)) for marker, gene in LINKS), Parameters(sample_size=100))


@pytest.fixture(scope="module")
def datasets(tmp_path_factory):
    """Each side has a clone of one donor."""
    directory, datasets = tmp_path_factory.mktemp("local"), {}
    for side, cells in (("protein", create_protein_cells(2400)), ("rna", create_rna_cells(5, cells_per_donor=300))):
        cells.X[np.flatnonzero(get_donors(cells) == 0)[:200], :20] += 10 * cells.X.mean().round()
        cells.write_h5ad(directory / f"{side}.h5ad")
        extra_genes = tuple(MARKER_GENES) if side == "rna" else ()
        options = PrepareOptions(side, min_metacell_donors=3, donor_column="donor", extra_genes=extra_genes)
        datasets[side] = prepare_dataset(directory / f"{side}.h5ad", directory / side, options, thread_count=1)
        assert datasets[side].metacell_count - datasets[side].shared_metacell_count >= 10
    return datasets


def replace_local_values(dataset):
    """Return `dataset` with random values in its local meta-cells and their cells."""
    random, start = np.random.default_rng(0), dataset.shared_metacell_count
    arrays = {
        name: np.array(getattr(dataset, name)) for name in ("linkable_values", "metacell_components", "cell_components")
    }
    for local in (
        arrays["linkable_values"][:, start:],
        arrays["metacell_components"][start:],
        arrays["cell_components"][dataset.metacell_offsets[start] :],
    ):
        local[:] = random.uniform(-1, 2, local.shape) * local.max()
    return replace_arrays(dataset, **arrays)


def record_messages(datasets, has_filter):
    models, messages = {}, []
    for side, dataset in datasets.items():
        metacells = np.arange(dataset.metacell_count) < dataset.shared_metacell_count // 2
        selection = Selection(np.repeat(metacells, np.diff(dataset.metacell_offsets)), metacells)
        models[side] = SiteModel(dataset, side, SPEC, selection=selection if has_filter and side == "rna" else None)
    run = run_rounds(models, SPEC.parameters, lambda *position: messages.append(encode_arrays(position[-1].arrays)))
    assert len(run.reports) == FINAL_ROUND_INDEX + 1
    return messages


@pytest.mark.parametrize("has_filter", [False, True])
def test_no_message_depends_on_a_local_metacell(datasets, has_filter):
    replaced = {side: replace_local_values(dataset) for side, dataset in datasets.items()}
    assert record_messages(replaced, has_filter) == record_messages(datasets, has_filter)


@pytest.mark.parametrize(("floors", "limit"), [(Floors(10, 3), 5), (Floors(10, 2), 6), (Floors(20, 3), 10)])
def test_one_local_model_cell_over_the_limit_requires_a_second_fit(floors, limit):
    sample = SimpleNamespace(hashes=np.arange(100), model_hashes=np.arange(50))
    for local_count in (limit, limit + 1):
        shared = SimpleNamespace(order=np.arange(local_count, 80))  # The last 20 cells are local, but no model cells.
        assert fitting._has_local_population(sample, shared, floors) == (local_count > limit)


def test_at_most_five_local_cells_set_the_stored_scales_and_axes(tmp_path, monkeypatch):
    """It identifies the cells that the last fit reads. Small models skip the second fit, and larger ones do not."""
    cells, fitted_hashes, local_counts = create_rna_cells(5, cells_per_donor=1000), [], []
    cells.X[np.flatnonzero(get_donors(cells) == 0)[:60], :20] += 200
    cells.write_h5ad(path := tmp_path / "cells.h5ad")
    options, fit_projection = PrepareOptions("rna", min_metacell_donors=3, donor_column="donor"), model.fit_projection

    def record_fit(blocks, *arguments):
        fitted_hashes.append(np.concatenate(list(map(scan.hash_rows, blocks))))
        return fit_projection(blocks, *arguments)

    monkeypatch.setattr(model, "fit_projection", record_fit)
    for model_cell_count in (200, 300, 400, 600, 2000, len(cells)):
        monkeypatch.setattr(scan, "_MAX_MODEL_CELLS", model_cell_count)
        dataset = prepare_dataset(path, tmp_path / str(model_cell_count), options, thread_count=1)
        assert np.isin(fitted_hashes[-1], dataset.cell_hashes).all()
        local_counts.append(np.isin(fitted_hashes[-1], dataset.cell_hashes[dataset.shared_cell_count :]).sum())
    assert 0 < max(local_counts) <= 5 and local_counts[-1] == 0


def score_clone_markers(directory, seed):
    """Return how well the links of round 0 rank the markers that one donor's clone raises."""
    random, markers = np.random.default_rng(seed), COMMON_GENES[:29]
    cells = create_rna_cells(seed, 8, 400)[:, MARKER_GENES + markers].copy()
    cells.X = random.poisson(cells.X * 10 + 5).astype(np.float32)
    clone, is_raised = np.flatnonzero(get_donors(cells) == 0)[:300], random.permutation(len(markers)) % 2 == 0
    for marker in np.array(markers)[is_raised]:
        set_counts(cells, clone, marker, random.poisson(400, len(clone)))
    cells.write_h5ad(path := directory / f"{seed}.h5ad")
    options = PrepareOptions("protein", min_metacell_donors=3, donor_column="donor")
    dataset = prepare_dataset(path, path.with_suffix(""), options, thread_count=1)
    spec = Spec("", "", tuple(Link(name, (name,)) for name in markers + MARKER_GENES), Parameters(0, None))
    steps = SiteModel(dataset, "protein", spec).run_round(0, {})
    arrays = steps.send(next(steps).arrays).arrays
    return [
        compute_auc(reduce(arrays[name][:, : len(markers)], axis=0), is_raised)
        for name in ("links", "population_links")
        for reduce in (np.max, np.std, np.mean)
    ]


@expect_disclosure("a local clone enters the donor offsets and the first grouping of the shared cells")
def test_markers_of_a_local_clone_are_ranked_by_chance(tmp_path):
    """The limit is four standard errors of the mean of 24 cohorts."""
    mean_aucs = np.mean([score_clone_markers(tmp_path, seed) for seed in range(24)], axis=0)
    check_figures(distance_from_chance=(np.abs(mean_aucs - 0.5).max(), 0.09))
