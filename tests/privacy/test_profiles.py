"""Estimates a donor from the profiles, and from the tables of an atlas, of datasets that differ by one donor.

The features of one cohort serve as genes and as markers. Each figure is also measured with a donor floor of 1, where it
has to exceed its limit.
"""

import random
from contextlib import nullcontext
from copy import copy
from dataclasses import replace
from functools import cache, partial
from itertools import pairwise
from unittest import mock

import numpy as np
import pandas as pd
import pytest

from fedmatch.arrays import decode_arrays
from fedmatch.atlas.populations import MapQuery, compute_table
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.distortion import DistortionCheck
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.protocol.spec import SIDES
from fedmatch.releases.kinds import KINDS
from fedmatch.releases.levels import compute_level_factors
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.governance.policy import Rules
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.site.storage.sender import DatasetSender
from tests.privacy.cohorts import COMMON_GENES, MARKER_GENES
from tests.privacy.figures import DisclosureError, check_figures, correlate
from tests.privacy.planted_donors import (
    ADDED_DONOR,
    GENES,
    MAX_CORRELATION,
    PRIVATE_GENES,
    WITHDRAWN_DONOR,
    compute_deviation,
    create_cohort,
    score_rows,
)
from tests.site.sites import create_site

SEED = 161
"""Of 64 cohorts and site secrets, it is among those in which the noise alone hides a withdrawn donor least, and in
which a row shows a donor, if donors have the weights of release 0.4.0."""
TABLES = "partner", "profiles", "metacells"
RULES = Rules(released_gene_profiles=("*",), released_marker_profiles=("*",))


class Version:
    def __init__(self, layout, name, cells, side, min_donor_count):
        cells.copy().write_h5ad(path := layout.directory.parent / f"{name}.h5ad")
        options = PrepareOptions(
            side,
            min_metacell_donors=min_donor_count,
            donor_column="donor",
            value_scale="counts",
            extra_genes=tuple(MARKER_GENES) if side == "rna" else (),
            lineages=(),
        )
        registration = register_dataset(layout, name, str(path), options, thread_count=1)
        self.cells, self.dataset = cells, open_dataset(layout, registration.info.digest)
        self.create_sender = partial(DatasetSender, layout, registration)
        self.sender = self.create_sender(self.dataset)
        self.flags = self.sender.pool_genes(GENES).is_omitted.T.astype(int)
        # A map omits the flagged values, but the partner receives them, so the estimates use all of them.
        with mock.patch.object(DistortionCheck, "flag_feature", return_value=(False, np.zeros(len(self.flags), bool))):
            self.tables = {table: self.release_table(table) for table in TABLES}
        self.labels = self.tables["profiles"].index

    def release_profiles(self, pair_metacells):
        dataset, kind = self.dataset, "gene_profiles" if self.dataset.side == "rna" else "marker_profiles"
        request = KINDS[kind].authorize_release(ReleaseRequest("0" * 24, None, dataset.side, kind, ()), RULES, dataset)
        loadings = np.eye(dataset.metacell_components.shape[1], DIMENSION_COUNT, dtype=np.float32)
        result = {
            "pair_metacells": pair_metacells,
            "embedding_mean": 0 * loadings[:, 0],
            "embedding_loadings": loadings,
        }
        content = KINDS[kind].compute_release(request, self.sender, dataset, result)
        assert KINDS[kind].is_valid_content(request, content, len(pair_metacells))
        return pd.DataFrame(decode_arrays(content.arrays)["profiles"], columns=content.feature_names, dtype=float)

    def release_table(self, table):
        """Return the means. The index has the labels, or for the partner the populations."""
        if table == "partner":
            return self.release_profiles(np.arange(self.dataset.shared_metacell_count))
        names = self.dataset.feature_names if table == "profiles" else (*GENES, *PRIVATE_GENES, "ZEROG")
        content = compute_table(self.dataset, self.sender, lambda rows: rows, MapQuery(table, names, "label"))
        arrays = decode_arrays(content.arrays)
        labels = np.array([*content.label_names, ""])[arrays["labels"]]
        return pd.DataFrame(arrays["means"], labels, content.feature_names or names, float)

    def copy_with_unequal_weights(self):
        """Return it with the only table "profiles", as if release 0.4.0 had prepared the same meta-cells."""
        version, dataset, names = copy(self), replace(self.dataset, has_equal_weights=False), COMMON_GENES
        means = pd.DataFrame(self.create_sender(dataset).pool_genes(names).values.T, columns=names)
        table = means.groupby(dataset.metacell_populations[: len(means)]).mean()
        version.dataset, version.tables = dataset, {"profiles": table * compute_level_factors(dataset, names)}
        return version

    def average_labels(self, table):
        """Return the mean of all rows, and that of each label. The partner learns the labels from a label transfer."""
        means, weights = self.tables[table][GENES], np.ones(len(self.tables[table]))
        if table != "metacells":
            means = means.set_axis(self.labels)
            weights = np.bincount(self.dataset.metacell_populations[: self.dataset.shared_metacell_count])
        groups = {label: means.index == label for label in means.index} | {"": np.ones(len(means), bool)}
        return {label: np.average(means[rows], axis=0, weights=weights[rows]) for label, rows in groups.items()}


@pytest.fixture(scope="module")
def get_versions(tmp_path_factory):
    @cache
    def get_versions(side, min_donor_count):
        """Return the versions before the addition of a donor, after it, and after the withdrawal of another."""
        layout, cells = create_site(tmp_path_factory.mktemp(side)), create_cohort(SEED)
        with mock.patch("secrets.token_bytes", random.Random(SEED).randbytes):
            load_site_secret(layout)
        if side == "protein":
            cells = cells[:, [*MARKER_GENES, *GENES, *PRIVATE_GENES, "ZEROG"]].copy()
            cells.X += 1  # A marker that is zero throughout a donor is refused as unmeasured.
        selections = [cells.obs["donor_index"] != donor for donor in (ADDED_DONOR, None, WITHDRAWN_DONOR)]
        return [Version(layout, f"v{i}", cells[rows], side, min_donor_count) for i, rows in enumerate(selections)]

    return get_versions


@pytest.fixture(params=[(side, floor) for side in SIDES for floor in (3, 1)], ids=str)
def case(request, get_versions):
    """The versions, and the context of a check: it has to pass under the default floor, and to fail without."""
    side, floor = request.param
    return get_versions(side, floor), nullcontext if floor > 1 else partial(pytest.raises, DisclosureError)


def score_differences(versions, table):
    """Return the best correlation of the changed donor with the difference of two versions, overall or in a label."""
    correlations = []
    for smaller, larger in (sorted(pair, key=lambda version: len(version.cells)) for pair in pairwise(versions)):
        deviation = compute_deviation(larger.cells, ~larger.cells.obs_names.isin(smaller.cells.obs_names))
        before, after = smaller.average_labels(table), larger.average_labels(table)
        correlations += [abs(correlate(after[label] - before[label], deviation)) for label in after.keys() & before]
    return max(correlations)


@pytest.mark.parametrize("table", TABLES)
def test_difference_of_two_versions_is_not_the_profile_of_the_changed_donor(case, table):
    versions, expectation = case
    with expectation():
        check_figures(correlation=(score_differences(versions, table), MAX_CORRELATION))


@pytest.fixture
def unequal_versions(get_versions):
    return [version.copy_with_unequal_weights() for version in get_versions("rna", 3)]


def test_difference_exceeds_the_limit_without_the_level_factors(unequal_versions):
    check_figures(correlation=(score_differences(unequal_versions, "profiles"), MAX_CORRELATION))
    for version in unequal_versions:
        version.tables["profiles"] /= compute_level_factors(version.dataset, COMMON_GENES)
    assert score_differences(unequal_versions, "profiles") > MAX_CORRELATION


@pytest.mark.parametrize("table", TABLES)
def test_no_row_or_axis_is_the_profile_of_the_clone(case, table):
    versions, expectation = case
    profile = compute_deviation(versions[1].cells, versions[1].cells.obs["label"] == "tumour")
    with expectation():
        check_figures(correlation=(score_rows(versions[1].tables[table][GENES].to_numpy(), [profile]), MAX_CORRELATION))


def test_level_factors_follow_the_largest_weight_and_not_the_largest_share(get_versions, unequal_versions):
    for version, weight in ((get_versions("rna", 3)[1], 0.177), (unequal_versions[1], 0.25)):
        logarithms = np.log(compute_level_factors(version.dataset, COMMON_GENES))
        assert np.abs(logarithms).max() == pytest.approx(1.5 * weight, rel=0.03)


def score_donors(versions, table):
    """Return the best correlation of any donor with a row or an axis of any version."""
    correlations = []
    for version in versions:
        donors = version.cells.obs["donor_index"]
        profiles = [compute_deviation(version.cells, donors == donor) for donor in donors.unique()]
        correlations.append(score_rows(version.tables[table][GENES].to_numpy(), profiles))
    return max(correlations)


@pytest.mark.parametrize("table", TABLES)
def test_no_row_or_axis_is_the_profile_of_a_donor(case, table):
    versions, expectation = case
    with expectation():
        check_figures(correlation=(score_donors(versions, table), MAX_CORRELATION))


@pytest.mark.parametrize("side", SIDES)
def test_flags_describe_no_donor(get_versions, side):
    """A flag has no direction, so it is also compared with the size of a deviation."""
    versions, correlations = get_versions(side, 3), []
    estimates = [row for version in versions for row in version.flags if np.ptp(row)]
    assert estimates
    for summarize in (np.max, np.sum):
        summaries = [summarize(version.flags, axis=0) for version in versions]
        estimates += [*summaries, *np.diff(summaries, axis=0)]
    donors = versions[1].cells.obs["donor_index"]
    for deviation in (compute_deviation(versions[1].cells, donors == donor) for donor in donors.unique()):
        correlations += [abs(correlate(item, truth)) for item in estimates for truth in (deviation, abs(deviation))]
    check_figures(correlation=(max(correlations), MAX_CORRELATION))


def test_best_row_exceeds_the_limit_without_equal_weights(unequal_versions):
    assert score_donors(unequal_versions, "profiles") > MAX_CORRELATION


@pytest.mark.parametrize("table", TABLES)
def test_feature_of_two_cells_or_two_donors_reads_like_an_absent_one(case, table):
    versions, expectation = case
    means = versions[1].tables[table]
    assert means[GENES].notna().all(axis=None)
    assert table == "metacells" or means.notna().all(axis=None)  # These name their features.
    counts = means.reindex(columns=[*PRIVATE_GENES, "ZEROG"]).count()
    assert not counts[["ONECELLG", "TWOCELLSG", "ZEROG"]].any()
    with expectation():
        check_figures(values=(counts[["ONEDONORG", "TWODONORSG"]].sum(), 0))


def test_no_table_or_selection_of_pairs_gives_a_second_value(get_versions):
    version = get_versions("rna", 3)[1]
    dataset, profiles = version.dataset, version.tables["partner"][GENES]
    populations = np.array(dataset.metacell_populations[: dataset.shared_metacell_count])
    pool_means = version.sender.pool_genes(GENES).values.T * compute_level_factors(dataset, GENES)
    np.testing.assert_allclose(profiles, pd.DataFrame(pool_means).groupby(populations).mean(), rtol=1e-3)
    np.testing.assert_allclose(profiles, version.tables["profiles"][GENES], rtol=1e-3)
    np.testing.assert_array_equal(np.sort(version.tables["metacells"][GENES], 0), np.sort(pool_means, 0).astype("f2"))
    paired, pair_metacells = np.unique(populations[::7], return_index=True)
    np.testing.assert_array_equal(version.release_profiles(7 * pair_metacells)[GENES], profiles.iloc[paired])
