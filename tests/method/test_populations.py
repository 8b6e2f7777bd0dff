"""Sites whose populations differ, and filters."""

import re

import anndata
import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.arrays import encode_arrays
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.spec import SIDES
from fedmatch.results.encoding import expand_cells
from fedmatch.synthetic.panel import TISSUE_PANEL, get_lineage
from fedmatch.synthetic.truth import TYPE_NAMES
from tests.method.harness import InProcessRun, compute_result, create_models, replace_arrays, run_in_process

TYPE_LINEAGES = {cell_type.name: get_lineage(cell_type) for cell_type in TISSUE_PANEL.cell_types}
LINEAGES = np.array([TYPE_LINEAGES[name] for name in TYPE_NAMES])


def get_metacells(dataset):
    return np.repeat(np.arange(dataset.metacell_count), np.diff(dataset.metacell_offsets))


def prepare_subset(dataset, labels, is_kept, directory):
    """Return the dataset of the cells for which `is_kept`, in stored order, holds, and their labels."""
    rows = np.sort(dataset.cell_order[is_kept])
    anndata.read_h5ad(dataset.source_path)[rows].copy().write_h5ad(directory / f"{dataset.side}.h5ad")
    subset = prepare_dataset(
        directory / f"{dataset.side}.h5ad", directory / dataset.side, dataset.options, thread_count=1
    )
    return subset, dataset.restore_input_order(labels)[rows][subset.cell_order]


def judge_lineages(run, datasets, labels, side_index):
    """Return whether each cell of a side is matched, and whether most of its partner meta-cell has its lineage."""
    pairs, partner_side = compute_result(run, SIDES[side_index])["pair"], SIDES[1 - side_index]
    partners = run.models[partner_side].get_pair_metacells(run.states[partner_side])[pairs]
    metacells, own, other = (
        get_metacells(datasets[1 - side_index]),
        *(LINEAGES[labels[i]] for i in (side_index, 1 - side_index)),
    )
    is_correct = np.zeros(len(pairs), bool)
    for lineage in np.unique(own):
        is_correct |= (own == lineage) & (2 * np.bincount(metacells, other == lineage) > np.bincount(metacells))[
            partners
        ]
    return pairs >= 0, is_correct & (pairs >= 0)


@pytest.mark.parametrize("side_index", range(2))
def test_a_lineage_that_the_partner_lacks_has_no_support(site_only_case, spec, tmp_path, side_index):
    datasets, labels = list(site_only_case.datasets), list(site_only_case.labels)
    other = 1 - side_index
    datasets[other], labels[other] = prepare_subset(
        datasets[other], labels[other], LINEAGES[labels[other]] != "B", tmp_path
    )
    run = run_in_process(*datasets, replace(spec, parameters=replace(spec.parameters, accept_inconclusive=True)))
    assert re.search(r"they seem to be [\w, ]*\bB\b", run.reports[-1].warning)
    is_matched, is_correct = judge_lineages(run, datasets, labels, side_index)
    is_missing = LINEAGES[labels[side_index]] == "B"
    assert is_missing.mean() > 0.1
    assert is_matched[is_missing].mean() < 0.2
    assert is_correct[~is_missing].mean() > 0.85
    assert min(run.reports[-1].metrics[f"{SIDES[side_index]}_population_matched"]) == 0


def test_sites_without_a_common_lineage_fail(site_only_case, spec, tmp_path):
    datasets = [
        prepare_subset(dataset, labels, LINEAGES[labels] == lineage, tmp_path)[0]
        for dataset, labels, lineage in zip(*site_only_case, ("T", "myeloid"), strict=True)
    ]
    assert run_in_process(*datasets, spec).reports[-1].failure


def run_with_selection(case, spec, is_selected):
    """Filter the protein cells."""
    metacells = get_metacells(case.datasets[0])
    selection = Selection(is_selected, 2 * np.bincount(metacells, is_selected) > np.bincount(metacells))
    models = create_models(*case.datasets, spec) | {
        "protein": SiteModel(case.datasets[0], "protein", spec, None, selection)
    }
    return InProcessRun(models, *run_rounds(models, spec.parameters), {}, 0, spec), selection


def test_a_filter_on_a_lineage_restricts_both_sides(site_only_case, spec):
    run, selection = run_with_selection(site_only_case, spec, LINEAGES[site_only_case.labels[0]] == "B")
    assert selection.metacells[run.models["protein"].get_pair_metacells(run.states["protein"])].all()
    for side_index, labels in enumerate(site_only_case.labels):
        is_matched, is_correct = judge_lineages(run, *site_only_case, side_index)
        assert is_matched[LINEAGES[labels] != "B"].mean() < (0.02 if side_index else 1e-9)
        assert is_correct[LINEAGES[labels] == "B"].mean() > 0.75


def test_a_filter_that_keeps_part_of_every_population_leaves_the_partner_matched(site_only_case, spec):
    run, _ = run_with_selection(site_only_case, spec, get_metacells(site_only_case.datasets[0]) % 3 == 0)
    assert judge_lineages(run, *site_only_case, 1)[1].mean() > 0.85


def test_local_metacells_are_matched_and_change_no_message(small_case, spec):
    protein, rna = small_case.datasets
    count = protein.metacell_count

    def run_with_local_copies(factor):
        """Append a local copy of every meta-cell, with its values multiplied by `factor`."""
        extended = replace_arrays(
            protein,
            linkable_values=np.hstack([protein.linkable_values, factor * protein.linkable_values]),
            metacell_components=np.vstack([protein.metacell_components, factor * protein.metacell_components]),
            metacell_lineages=np.append(protein.metacell_lineages, protein.metacell_lineages[::factor]),
            metacell_lineage_masks=np.hstack(
                [protein.metacell_lineage_masks, protein.metacell_lineage_masks * (factor > 0)]
            ),
            neighbors=np.vstack([protein.neighbors, protein.neighbors + count]),
            metacell_offsets=np.append(protein.metacell_offsets, protein.metacell_offsets[1:] + protein.cell_count),
            is_duplicate=np.tile(protein.is_duplicate, 2),
            cell_components=np.vstack([protein.cell_components, factor * protein.cell_components]),
        )
        models, messages = create_models(extended, rna, spec), []
        states, _ = run_rounds(models, spec.parameters, lambda *step: messages.append(encode_arrays(step[-1].arrays)))
        return messages, np.split(expand_cells(models["protein"].compute_result(states["protein"]))["pair"], 2)

    (messages, (shared_pairs, local_pairs)), (other_messages, _) = run_with_local_copies(1), run_with_local_copies(-1)
    assert messages == other_messages
    assert abs((local_pairs >= 0).mean() - (shared_pairs >= 0).mean()) < 0.05
    assert (local_pairs >= 0).mean() > 0.9
