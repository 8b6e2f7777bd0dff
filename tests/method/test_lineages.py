"""Runs between datasets whose lineages differ."""

import dataclasses
from functools import cache

import anndata
import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.arrays import encode_arrays
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.verified import VerifiedDataset
from fedmatch.lineages import reasons
from fedmatch.lineages.overlap import read_overlap
from fedmatch.method.in_process import run_round
from fedmatch.protocol.spec import SIDES
from fedmatch.results.encoding import expand_cells
from fedmatch.synthetic.panel import TISSUE_PANEL, get_declared_lineage
from tests.method.harness import compute_result, create_models, run_in_process

TYPE_LINEAGES = np.array([get_declared_lineage(cell_type) for cell_type in TISSUE_PANEL.cell_types])
BLOOD = ("T", "NK", "B", "myeloid")


@pytest.fixture(scope="module")
def prepare_site(site_only_case, tmp_path_factory):
    @cache
    def prepare_subset(side, lineages, is_declared=True, local_lineage=None, value_scale=None):
        """Return the dataset of `lineages`, and each cell's lineage. One donor has all of `local_lineage`."""
        whole, labels = (values[SIDES.index(side)] for values in site_only_case)
        truth, directory = whole.restore_input_order(TYPE_LINEAGES[labels]), tmp_path_factory.mktemp(side)
        rows = np.flatnonzero(np.isin(truth, lineages))[::2]
        table = anndata.read_h5ad(whole.source_path)[rows].copy()
        table.obs["donor"] = np.where(truth[rows] == local_lineage, 0, np.arange(len(rows)) % 8).astype(str)
        table.write_h5ad(directory / "source.h5ad")
        options = replace(whole.options, lineages=lineages if is_declared else None, value_scale=value_scale)
        if local_lineage:
            options = replace(options, donor_column="donor", min_metacell_donors=3)
        dataset = prepare_dataset(directory / "source.h5ad", directory / "dataset", options, thread_count=1)
        return dataset, truth[rows][dataset.cell_order]

    return prepare_subset


def has_common_type(case, dataset):
    """Return whether both sides of `case` have the type of each cell of its subset `dataset`."""
    whole, labels = (values[SIDES.index(dataset.side)] for values in case)
    is_common = whole.restore_input_order(np.isin(labels, np.intersect1d(*case[1])))
    names = set(whole.read_cell_names().filter(is_common).to_pylist())
    return np.array([name in names for name in dataset.read_cell_names().to_pylist()])[dataset.cell_order]


def accept_inconclusive(spec):
    return replace(spec, parameters=replace(spec.parameters, accept_inconclusive=True))


def test_the_genes_of_the_tables_do_not_become_linkable(prepare_site):
    dataset, _ = prepare_site("rna", BLOOD)
    assert dataset.lineages.shared == BLOOD
    assert {"BANK1", "THEMIS", "LST1"} <= set(dataset.feature_names) - set(dataset.linkable_features)


def test_a_declared_run_matches_only_the_common_lineages(prepare_site, spec, site_only_case):
    sites = prepare_site("protein", ("T", "NK", "B")), prepare_site("rna", ("T", "NK", "myeloid"))
    run = run_in_process(sites[0][0], sites[1][0], spec)
    overlap = read_overlap(run.reports[-1].metrics)
    assert (run.reports[-1].failure, overlap.common_lineages) == (None, ("T", "NK"))
    for side, (dataset, truth), missing in zip(SIDES, sites, ("B", "myeloid"), strict=True):
        result = compute_result(run, side)
        np.testing.assert_array_equal(result["pair"] >= 0, result["cell_reason"] == reasons.MATCHED)
        assert (result["cell_reason"][truth == missing] == reasons.MISSING_LINEAGE).mean() > 0.97
        common_reasons = result["cell_reason"][(truth != missing) & has_common_type(site_only_case, dataset)]
        assert np.isin(common_reasons, [reasons.MATCHED, reasons.NO_COUNTERPART]).mean() > 0.85
        assert (common_reasons == reasons.NO_COUNTERPART).mean() < 0.06
        assert overlap.sites[side].unshared[missing] == pytest.approx((truth == missing).mean(), abs=0.01)
        assert any(phrase.startswith(f"{missing} (") for phrase in overlap.describe_exclusions(spec))


def test_a_restricted_run_is_the_same_after_a_restart_in_every_round(prepare_site, spec):
    datasets = prepare_site("protein", ("T", "NK", "B"))[0], prepare_site("rna", ("T", "NK", "myeloid"))[0]

    def restart_models():
        return create_models(*(VerifiedDataset(d.directory, [d.directory]).create_view() for d in datasets), spec)

    expected, states = run_in_process(*datasets, spec), {side: {} for side in SIDES}
    for index, expected_report in enumerate(expected.reports):
        states, report = run_round(restart_models(), states, spec.parameters, expected.reports[:index])
        assert report == expected_report
    for side, model in restart_models().items():
        assert encode_arrays(expand_cells(model.compute_result(states[side]))) == encode_arrays(
            compute_result(expected, side)
        )


def test_declared_datasets_without_a_common_lineage_fail_even_if_inconclusive_runs_are_accepted(prepare_site, spec):
    datasets = prepare_site("protein", ("B",))[0], prepare_site("rna", ("T", "NK", "myeloid"))[0]
    (report,) = run_in_process(*datasets, accept_inconclusive(spec)).reports
    assert "no common lineage" in report.failure


@pytest.mark.parametrize("is_protein_declared", [False, True])
def test_an_undeclared_run_fails_with_advice_to_declare(prepare_site, spec, is_protein_declared):
    datasets = (
        prepare_site("protein", ("T", "NK", "myeloid"), is_protein_declared)[0],
        prepare_site("rna", BLOOD, False)[0],
    )
    (report,) = run_in_process(*datasets, spec).reports
    assert "of the rna meta-cells have no lineage" in report.failure
    assert "--rna-lineages" in report.failure


def test_a_declared_run_is_inconclusive_if_a_missing_lineage_cannot_be_recognized(prepare_site, spec):
    datasets = prepare_site("protein", ("T", "NK", "B"))[0], prepare_site("rna", BLOOD, value_scale="scaled")[0]
    assert "the protein dataset does not share myeloid" in run_in_process(*datasets, spec).reports[0].failure


def test_a_lineage_that_is_only_local_at_one_site_stays_unmatched_at_both(prepare_site, spec):
    sites = prepare_site("protein", ("T", "NK", "B")), prepare_site("rna", BLOOD, local_lineage="B")
    assert sites[1][0].lineages.shared == ("T", "NK", "myeloid")
    run = run_in_process(sites[0][0], sites[1][0], spec)
    for side, (_, truth) in zip(SIDES, sites, strict=True):
        assert (compute_result(run, side)["cell_reason"][truth == "B"] == reasons.MISSING_LINEAGE).mean() > 0.95


@pytest.mark.parametrize(("lineages", "has_failed"), [(("T", "NK", "B"), False), (("B",), True)])
def test_a_run_names_the_donor_floor_as_the_cause_of_a_local_lineage(prepare_site, spec, lineages, has_failed):
    rna = prepare_site("rna", BLOOD, local_lineage="B")[0]
    rna = dataclasses.replace(rna, lineages=replace(rna.lineages, local=("B",)))
    report = run_in_process(prepare_site("protein", lineages)[0], rna, spec).reports[-1]
    if has_failed:
        assert "the donor floor keeps B local at the rna site" in report.failure
    else:
        phrase = read_overlap(report.metrics).describe_exclusions(spec)[0]
        assert phrase.endswith("protein meta-cells), which the donor floor keeps local at the rna site")
