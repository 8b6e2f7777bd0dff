"""Local meta-cells hold the cells that the floors keep at the site, so no message may depend on their values."""

import numpy as np
import pytest

from fedmatch.arrays import encode_arrays
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.method.in_process import run_rounds
from fedmatch.method.schema import FINAL_ROUND_INDEX
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.spec import Link, Parameters, Spec
from tests.method.harness import replace_arrays
from tests.privacy.cohorts import LINKS, MARKER_GENES, create_protein_cells, create_rna_cells, get_donors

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
