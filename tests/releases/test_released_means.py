"""Means under the default donor floor: pools stay within a lineage, and every release flags a distorted feature."""

from contextlib import nullcontext
from types import SimpleNamespace

import anndata
import numpy as np
import pandas as pd
import pytest

from fedmatch.arrays import decode_arrays
from fedmatch.atlas.map import _describe_missing_means
from fedmatch.atlas.populations import MapQuery, compute_table
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.blocks import expand_block
from fedmatch.datasets.preparation.distortion import DistortionCheck
from fedmatch.datasets.preparation.normalization import get_normalization, read_normalized_blocks
from fedmatch.datasets.preparation.pooling import create_membership
from fedmatch.datasets.preparation.transposition import Column
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import PolicyError
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.releases.kinds import KINDS
from fedmatch.releases.profiles import compute_profiles
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.governance.inventory import list_dataset_statuses
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.sender import DatasetSender
from tests.datasets.preparation.fixtures import get_members
from tests.privacy.cohorts import MARKER_GENES, create_rna_cells
from tests.site.earlier_rules import use_rules_of_0_5
from tests.site.sites import create_site

LINEAGES = ("T", "B", "myeloid", "epithelial", "endothelial", "stromal")
TUMOUR_GENES = ["AGR2", "ANKRD30A"]


def create_tumour_site(directory, shared_data, side):
    path, layout = shared_data / "mibi_dcis" / f"{side}.h5ad", create_site(directory)
    options = PrepareOptions(
        side,
        min_metacell_donors=3,
        donor_column="donor",
        value_scale="log" if side == "protein" else "counts",
        extra_genes=tuple(TUMOUR_GENES) if side == "rna" else (),
        lineages=LINEAGES + ("NK",) * (side == "rna"),
        mixes_lineages=True,
    )
    registration = register_dataset(layout, "cells", str(path), options, thread_count=2)
    dataset = open_dataset(layout, registration.info.digest)
    return SimpleNamespace(path=path, dataset=dataset, sender=DatasetSender(layout, registration, dataset))


@pytest.fixture(scope="module")
def rna_site(tmp_path_factory, shared_data):
    return create_tumour_site(tmp_path_factory.mktemp("rna"), shared_data, "rna")


def read_map_means(site, table, names):
    content = compute_table(site.dataset, site.sender, lambda rows: rows, MapQuery(table, tuple(names), ""))
    means = pd.DataFrame(decode_arrays(content.arrays)["means"], columns=content.feature_names or names)
    return means.reindex(columns=names)


def test_tumour_genes_are_not_pooled_into_t_cells(rna_site, shared_data):
    """The T cells have a tenth of the epithelium's level. The links must have the same means as the release."""
    dataset, count = rna_site.dataset, rna_site.dataset.shared_metacell_count
    labels = pd.read_csv(shared_data / "mibi_dcis" / "rna_labels.csv")["label"].to_numpy()
    members = get_members(
        SimpleNamespace(cell_order=dataset.cell_order[:], metacell_offsets=dataset.metacell_offsets[:])
    )
    is_t = np.array([np.isin(labels[rows], ["CD4 T", "CD8 T"]).mean() > 0.8 for rows in members[:count]])
    values = rna_site.sender.pool_genes(TUMOUR_GENES).values
    assert is_t.sum() > 50
    assert values[:, is_t].mean(axis=1).max() < 0.2
    links = dataset.linkable_values[:][list(map(dataset.linkable_features.index, TUMOUR_GENES)), :count]
    np.testing.assert_array_equal(values, links)


@pytest.mark.parametrize(
    "includes_dominated",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="a flag would name one donor's genes"))],
)
def test_no_unflagged_population_mean_is_twice_or_half_the_measured_one(rna_site, includes_dominated):
    """The measured means are capped like a pool's. Differences up to a tenth of the peak, or of 0.5, are exempt."""
    dataset, features = rna_site.dataset, np.arange(len(rna_site.dataset.feature_names))
    with open_source(rna_site.path, "rna") as source:
        blocks = read_normalized_blocks(source, get_normalization(dataset), features, Workers())
        values = np.vstack([expand_block(block, len(features)) for _, block in blocks])
    metacells = dataset.find_contributing_metacells()
    populations = dataset.metacell_populations[: dataset.shared_metacell_count]
    masks = [np.isin(metacells, np.flatnonzero(populations == index)) for index in np.unique(populations)]
    measured = np.array([np.minimum(values[mask], np.sort(values[mask], axis=0)[-3]).mean(axis=0) for mask in masks])
    donors = anndata.read_h5ad(rna_site.path, backed="r").obs["donor"].to_numpy()
    donor_sums = (pd.DataFrame(values[mask]).groupby(donors[mask]).sum() for mask in masks)
    is_dominated = np.array([sums.max() > 0.66 * sums.sum() for sums in donor_sums])
    pooled = rna_site.sender.pool_genes(dataset.feature_names)
    released = pd.DataFrame(pooled.values.T).groupby(populations).mean().to_numpy()
    is_unflagged = ~pooled.is_omitted.T & (np.ptp(released, axis=0) > 0)
    lower, upper = np.minimum(measured, released), np.maximum(measured, released)
    is_distorted = (upper > 2.001 * lower) & (upper - lower > np.maximum(0.1 * released.max(axis=0), 0.5))
    assert is_distorted.any(axis=0).sum() > 500
    if not includes_dominated:
        is_distorted &= ~(is_dominated & (released < measured))
    assert is_unflagged.mean() > 0.2
    assert not is_distorted[is_unflagged].any()
    is_usable = ~pooled.is_suppressed & (np.ptp(released, axis=0) > 0)
    assert is_usable.sum() > 100 and not is_distorted[:, is_usable].any()


@pytest.mark.parametrize("side", ["protein", "rna"])
def test_every_table_of_the_map_omits_the_values_that_the_profiles_flag(tmp_path, shared_data, rna_site, side):
    site = rna_site if side == "rna" else create_tumour_site(tmp_path, shared_data, side)
    names = list(site.dataset.feature_names[:100])
    profiles = compute_profiles(site.sender, site.dataset, names)
    is_omitted = profiles.is_omitted | (np.ptp(profiles.means, axis=0) == 0)
    assert profiles.is_omitted.any() and is_omitted.mean() < 0.8
    for table in ("populations", "profiles"):
        np.testing.assert_array_equal(read_map_means(site, table, names).isna(), is_omitted)
    populations = np.sort(site.dataset.metacell_populations[: site.dataset.shared_metacell_count])
    np.testing.assert_array_equal(read_map_means(site, "metacells", names).isna(), is_omitted[populations])


def flag_gene(donor_count, released_mean):
    """All five donors have the gene in population 0, and `donor_count` of them in population 1."""
    rows = np.arange(400)
    metacells, donors = np.int32(rows // 200), rows % 5
    membership = create_membership(metacells, rows, donors, 3, np.array([[1], [0]]), noise=SimpleNamespace())
    column = Column.compress_values(np.float32((metacells == 0) | (donors < donor_count)))
    return DistortionCheck(membership, np.arange(2)).flag_feature(column, np.float32([1, released_mean]), 0.0)


@pytest.mark.parametrize(
    ("donor_count", "released_mean", "is_suppressed", "is_omitted"),
    [(0, 0, False, [0, 1]), (1, 0, False, [0, 1]), (1, 0.05, False, [0, 0]), (5, 0.05, True, [0, 1])],
    ids=["nobody", "one donor, withheld", "one donor, released", "all donors"],
)
def test_omitted_populations_do_not_locate_one_donor(donor_count, released_mean, is_suppressed, is_omitted):
    flags = flag_gene(donor_count, released_mean)
    assert (flags.is_suppressed, flags.is_omitted.tolist()) == (is_suppressed, is_omitted)


@pytest.mark.parametrize("released_mean", [0, 0.05])
def test_flags_of_a_gene_do_not_depend_on_one_donor(released_mean):
    np.testing.assert_equal(flag_gene(1, released_mean), flag_gene(0, released_mean))


def test_map_names_the_features_with_missing_means():
    means = np.array([[1, np.nan, np.nan], [2, 3, np.nan]])
    assert _describe_missing_means("north/cells", ["CD3", "FOXP3", "CD20"], means) == [
        "north/cells lacks CD20, or its floors withhold that",
        "the floors of north/cells withhold or distort FOXP3 in some populations, whose means are NaN",
    ]


@pytest.mark.parametrize(("min_donor_count", "is_earlier"), [(3, True), (3, False), (1, True)])
def test_donor_floor_of_release_0_5_releases_no_means(tmp_path, min_donor_count, is_earlier):
    create_rna_cells(0, cells_per_donor=100).write_h5ad(tmp_path / "rna.h5ad")
    layout = create_site(tmp_path)
    options = PrepareOptions("rna", min_metacell_donors=min_donor_count, donor_column="donor")
    with use_rules_of_0_5() if is_earlier else nullcontext():
        registration = register_dataset(layout, "cells", str(tmp_path / "rna.h5ad"), options, thread_count=1)
    dataset, is_outdated = open_dataset(layout, registration.info.digest), is_earlier and min_donor_count > 1
    site = SimpleNamespace(dataset=dataset, sender=DatasetSender(layout, registration, dataset))
    permissions = SimpleNamespace(check_gene=lambda _: None, select_allowed_names=lambda _, names: names)

    def expect_outcome():
        return pytest.raises(PolicyError, match="prepared it again") if is_outdated else nullcontext()

    for kind in ("genes", "gene_profiles", "marker_profiles"):
        with expect_outcome():
            KINDS[kind].authorize_release(ReleaseRequest("0" * 24, None, "rna", kind, ()), permissions, dataset)
    for table in ("populations", "profiles", "metacells"):
        with expect_outcome():
            read_map_means(site, table, MARKER_GENES[:1])
    assert read_map_means(site, "populations", []).shape[0] > 1
    (status,) = list_dataset_statuses(layout, load_policy(layout.policy_path))
    assert ("releases no genes or markers" in (status.problem or "")) == is_outdated
    again = register_dataset(layout, "cells", str(tmp_path / "rna.h5ad"), options, thread_count=1)
    assert (again.info.digest != dataset.digest) == is_outdated
