"""The meta-cells that mix several patients' tumours must describe no single tumour.

The observer has the released means of all shared meta-cells, and their components. Those bound the latent scores of
any number of runs, which are linear maps of them.
"""

import uuid
from itertools import product
from typing import NamedTuple

import anndata
import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.releases.columns import label_metacells
from fedmatch.releases.interfaces import ReleaseError
from fedmatch.synthetic.sites import describe_pair
from fedmatch.synthetic.writer import write_site
from tests.privacy.cohorts import create_tumour_cells, get_donors, get_expression
from tests.privacy.figures import check_figures, correlate
from tests.privacy.test_threshold_limits import GENES, MAX_CORRELATION

AXIS_COUNT = 5


class Observation(NamedTuple):
    """Each has a row for each meta-cell of the mixed epithelium, and a column for each gene."""

    means: np.ndarray
    scores: np.ndarray
    """The components, decoded into genes, as differences from the other shared meta-cells."""


def prepare_cells(directory, cells, genes=()):
    path = directory / f"{uuid.uuid4().hex}.h5ad"
    cells.copy().write_h5ad(path)
    options = PrepareOptions(
        "rna", min_metacell_donors=3, donor_column="donor", extra_genes=tuple(genes), mixes_lineages=True
    )
    return prepare_dataset(path, path.with_suffix(""), options, thread_count=1, site_secret=bytes(32))


def observe_tumours(directory, cells, genes, *, by_population=False):
    """The noise is constant within a cluster, so a regression within the clusters decodes the components without it.

    With `by_population`, each row is that of the meta-cell's population, as in an atlas.
    """
    dataset = prepare_cells(directory, cells, genes)
    clusters, shared = dataset.metacell_clusters, slice(dataset.shared_metacell_count)
    means = pd.DataFrame(dataset.linkable_values[list(map(dataset.linkable_features.index, genes)), shared].T)
    components = pd.DataFrame(dataset.metacell_components[shared])
    residuals = (table - table.groupby(clusters).transform("mean") for table in (components, means))
    scores = components.to_numpy() @ np.linalg.lstsq(*residuals, rcond=None)[0]
    is_mixed = clusters == dataset.mixed_lineages.index("epithelial")
    if by_population:
        populations = np.array(dataset.metacell_populations[shared])
        means = means.groupby(populations).transform("mean")
        scores = pd.DataFrame(scores).groupby(populations).transform("mean").to_numpy()
    return Observation(means.to_numpy()[is_mixed], scores[is_mixed] - scores[~is_mixed].mean(axis=0))


def compute_profiles(cells, genes):
    """Return the difference of each patient's tumour from the mean of the patients' tumours."""
    is_tumour = cells.obs["is_tumour"].to_numpy()
    profiles = pd.DataFrame(get_expression(cells, genes)[is_tumour]).groupby(get_donors(cells)[is_tumour]).mean()
    return profiles - profiles.mean()


def select_expressed_genes(cells):
    return list(cells.var_names[np.argsort(-np.count_nonzero(cells.X, axis=0), kind="stable")[:600:3]])


@pytest.fixture(scope="module", params=["3 clones", "4 clones", "8 clones", "carcinoma", "mibi_dcis"])
def cohort(request, tmp_path_factory):
    """Return a scratch directory, the cells, the released genes, and the observation of all cells."""
    directory, genes = tmp_path_factory.mktemp("cohort"), GENES
    if request.param == "carcinoma":
        write_site(describe_pair(6000, 1, "carcinoma")[1], directory / "rna.h5ad", thread_count=1)
        cells = anndata.read_h5ad(directory / "rna.h5ad")
        cells.obs["is_tumour"] = cells.obs["label"] == "Tumour"
    elif request.param == "mibi_dcis":
        data_directory = request.getfixturevalue("shared_data") / "mibi_dcis"
        cells = anndata.read_h5ad(data_directory / "rna.h5ad")
        labels = pd.read_csv(data_directory / "rna_labels.csv", index_col="cell")["source_label"]
        cells.obs["is_tumour"] = labels.str.startswith("Cancer")
    else:
        cells = create_tumour_cells(5, int(request.param[0]), GENES)
    if not isinstance(cells.X, np.ndarray):
        dense = anndata.AnnData(cells.X.toarray().astype(np.float32), cells.obs, cells.var)
        cells, genes = dense, select_expressed_genes(dense)
    return directory, cells, genes, observe_tumours(directory, cells, genes)


@pytest.mark.parametrize("by_population", [False, True], ids=["meta-cells", "populations"])
def test_differences_between_mixed_metacells_describe_no_tumour(cohort, by_population):
    directory, cells, genes, observation = cohort
    if by_population:
        observation = observe_tumours(directory, cells, genes, by_population=True)
    profiles, figures = compute_profiles(cells, genes).to_numpy(), {}
    for name, rows in observation._asdict().items():
        centered = rows - rows.mean(axis=0)
        estimates = np.vstack([centered, np.linalg.svd(centered, full_matrices=False)[2][:AXIS_COUNT]])
        correlations = np.corrcoef(estimates, profiles)[: len(estimates), len(estimates) :]
        figures[name] = np.abs(correlations).max(), MAX_CORRELATION
    check_figures(**figures)


@pytest.mark.parametrize("cohort", ["4 clones", "8 clones", "carcinoma", "mibi_dcis"], indirect=True)
def test_a_withdrawal_does_not_reveal_the_tumour(cohort):
    directory, cells, genes, before = cohort
    correlations = []
    for donor, profile in compute_profiles(cells, genes).head(4).iterrows():
        after = observe_tumours(directory, cells[get_donors(cells) != donor], genes)
        differences = (old.mean(axis=0) - new.mean(axis=0) for old, new in zip(before, after, strict=True))
        correlations.append([abs(correlate(difference, profile)) for difference in differences])
    print(np.round(correlations, 2).T)
    maxima = zip(Observation._fields, np.max(correlations, axis=0), strict=True)
    check_figures(**{name: (maximum, MAX_CORRELATION) for name, maximum in maxima})


@pytest.mark.parametrize("clone_count", [1, 2])
def test_clones_of_fewer_donors_than_the_floor_stay_local(tmp_path, clone_count):
    for seed in range(4):
        cells = create_tumour_cells(seed, clone_count, GENES)
        is_shared = prepare_cells(tmp_path, cells).find_contributing_metacells() >= 0
        check_figures(shared_tumour_cells=(np.count_nonzero(is_shared & cells.obs["is_tumour"]), 0))


@pytest.mark.parametrize("carrier_count", [3, 4, 5])
def test_a_diagnosis_within_the_tumour_label_is_refused(tmp_path, carrier_count):
    cells = create_tumour_cells(6, 8, GENES)
    dataset, labels = prepare_cells(tmp_path, cells), cells.obs["label"].astype(str)

    def label_column(values):
        codes, names = pd.factorize(values.to_numpy()[dataset.cell_order])
        return label_metacells(dataset, "label", names, codes, dataset.cell_donors)

    assert dataset.mixed_lineages == ("epithelial",)
    assert "lineage-0" in label_column(labels).values
    with pytest.raises(ReleaseError):
        label_column(labels.mask(cells.obs["is_tumour"] & (get_donors(cells) < carrier_count), "other diagnosis"))


@pytest.mark.parametrize("cohort", ["mibi_dcis"], indirect=True)
def test_noisy_attributes_of_few_donors_are_refused(cohort):
    """One donor has the majority of either value in most mixed lineages."""
    dataset, random = prepare_cells(*cohort[:2]), np.random.default_rng(0)
    for _ in range(20):
        codes = (random.permutation(4) % 2)[dataset.cell_donors] ^ (random.random(dataset.cell_count) < 0.3)
        with pytest.raises(ReleaseError):
            label_metacells(dataset, "diagnosis", ["first", "second"], codes, dataset.cell_donors)


def test_a_value_that_one_tumour_dominates_is_no_label_and_no_filter_value(tmp_path):
    """The tests for attributes skip a value of which one donor has over 90%, so only the floors protect it."""
    cells = create_tumour_cells(6, 8, GENES)
    dataset, donors, accepted_count = prepare_cells(tmp_path, cells), get_donors(cells), 0
    is_tumour, random = cells.obs["is_tumour"].to_numpy(), np.random.default_rng(0)
    for donor, other_share in product(range(8), (0, 0.05, 0.09)):
        is_carrier, other_rows = is_tumour & (donors == donor), np.flatnonzero(is_tumour & (donors != donor))
        is_carrier[random.choice(other_rows, int(other_share * is_carrier.sum()), replace=False)] = True
        values = np.where(is_carrier, "rare diagnosis", cells.obs["label"].astype(str))
        codes, names = pd.factorize(values[dataset.cell_order])
        for is_cell_column in (False, True):
            try:
                column = label_metacells(
                    dataset, "label", names, codes, dataset.cell_donors, is_cell_column=is_cell_column
                )
            except ReleaseError:
                continue
            if "rare diagnosis" in column.values:
                accepted_count += not is_cell_column
                code = column.values.index("rare diagnosis")
                assert code not in column.metacell_codes and not column.is_selectable[code]
    assert accepted_count
