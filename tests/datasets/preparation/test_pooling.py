import numpy as np
import pytest

from fedmatch.datasets.preparation.blocks import compress_matrix
from fedmatch.datasets.preparation.pooling import average_features, create_membership
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.formats import open_source
from tests.datasets.preparation.fixtures import (
    LINKABLE_GENES,
    cap_values,
    generate_counts,
    get_members,
    pool_features,
    prepare_file,
    write_matrix,
)

CELL_COUNT = 3000
RARE, SINGLE, PRIVATE, OUTLIER = range(4)
DONORS = np.random.default_rng(2).integers(12, size=CELL_COUNT)


def generate_values(feature_count=30):
    """Return logarithms whose first features are in 2% of the cells, one cell, one donor, and noise with an outlier."""
    generator = np.random.default_rng(1)
    values = np.log1p(generate_counts(CELL_COUNT, feature_count)[0])
    values[:, :4] = generator.uniform(1, 3, (CELL_COUNT, 4))
    values[:, RARE] *= generator.random(CELL_COUNT) < 0.02
    values[1:, SINGLE] = 0
    values[DONORS != 0, PRIVATE] = 0
    values[1:, OUTLIER] /= 1000
    return values


def prepare_values(directory, values, side="protein", **options):
    path = write_matrix(directory, values, donor=DONORS.astype(str))
    return prepare_file(path, side, donor_column="donor", **{"value_scale": "log", "is_uncorrected": True} | options)


def list_pools(dataset, feature):
    """Yield each distinct shared value of `feature` with the input rows of the meta-cells that have it."""
    members, values = get_members(dataset), dataset.linkable_values[feature, : dataset.shared_metacell_count]
    for value in np.unique(values):
        yield value, np.concatenate([members[index] for index in np.flatnonzero(values == value)])


@pytest.mark.parametrize("min_donor_count", [1, 3])
@pytest.mark.parametrize("value_scale", ["log", "scaled"])
def test_every_value_is_the_background_or_the_mean_of_a_valid_pool(tmp_path, value_scale, min_donor_count):
    """test_noise.py checks the means under a donor floor."""
    raw = generate_values()
    values = (raw - raw.mean(axis=0)) / raw.std(axis=0) if value_scale == "scaled" else raw
    dataset = prepare_values(tmp_path, values, "rna", value_scale=value_scale, min_metacell_donors=min_donor_count)
    contributors = DONORS if min_donor_count > 1 else np.arange(CELL_COUNT)
    pool_counts = np.zeros(4, int)
    for feature in range(4):
        for value, rows in list_pools(dataset, feature):
            if value != dataset.feature_backgrounds[feature]:
                pool_counts[feature] += 1
                # Under a donor floor, a bright cell does not suppress its pool: the mean reads only its capped value.
                pooled = raw[rows, feature] if min_donor_count == 1 else cap_values(raw[rows, feature])
                signals = np.bincount(contributors[rows], pooled)
                if min_donor_count == 1:
                    assert value == pytest.approx(cap_values(values[rows, feature]).mean(), abs=1e-5)
                assert np.count_nonzero(signals) >= 3
                assert signals.max() < 0.68 * signals.sum()
    assert pool_counts[RARE] >= 5
    assert pool_counts[SINGLE] == 0
    assert (pool_counts[PRIVATE] == 0) == (min_donor_count > 1)
    assert pool_counts[OUTLIER] > 200


def average_metacells(values, donors, lineages):
    """Return the noiseless means of two neighbouring meta-cells with half of the cells each."""
    rows, blocks = np.arange(len(values)), [(slice(len(values)), compress_matrix(np.float32(values)[:, None]))]
    membership = create_membership(np.int32(2 * rows // len(rows)), rows, donors, 3, np.array([[1], [0]]), None)
    membership = membership._replace(has_strict_floors=True, lineages=np.uint8(lineages))
    return average_features(lambda _: blocks, np.arange(1), np.zeros(1, np.float32), membership, Workers()).values[0]


@pytest.mark.parametrize(("lineages", "expected"), [((0, 0), [1 / 8, 1 / 8]), ((0, 1), [0, 0])])
def test_pool_joins_only_metacells_of_one_lineage(lineages, expected):
    values = np.isin(np.arange(24), [0, 1, 14])
    np.testing.assert_allclose(average_metacells(values, np.arange(24) % 3, lineages), expected)


@pytest.mark.parametrize("dominant_value", [1, 2])
@pytest.mark.parametrize(("other_count", "expected_signal"), [(2, 0), (5, 15)])
def test_dominant_donor_gets_two_thirds_if_the_others_have_enough_cells(dominant_value, other_count, expected_signal):
    """All 20 cells of donor 0 have the feature. The mean does not depend on their value."""
    donors = np.tile([0, 1, 0, 2], 10)
    values = np.where(donors == 0, dominant_value, np.isin(np.arange(40), [1, 23, 3, 21, 5][:other_count]))
    np.testing.assert_allclose(average_metacells(values, donors, (0, 0)), expected_signal / 40)


def test_pools_do_not_show_where_their_contributors_are(tmp_path):
    values = generate_values(300)
    dataset = prepare_values(tmp_path, values, "rna")
    has_contributor = np.array([values[rows, RARE].any() for rows in get_members(dataset)])
    assert has_contributor[dataset.linkable_values[RARE] > 0].mean() < 0.3  # It is 1 without pooling.


def test_components_of_a_panel_hold_only_pooled_values(tmp_path):
    values = generate_values()
    dataset = prepare_values(tmp_path, values, source=SourceOptions(keep_features=(LINKABLE_GENES[PRIVATE],)))
    design = np.column_stack([dataset.metacell_components, np.ones(dataset.metacell_count)])

    def compute_residual_share(target):
        return np.linalg.lstsq(design, target)[1][0] / (len(target) * target.var())

    assert compute_residual_share(dataset.linkable_values[-1]) < 0.05
    assert compute_residual_share(np.array([values[rows, OUTLIER].mean() for rows in get_members(dataset)])) > 0.6


@pytest.mark.parametrize("min_donor_count", [1, 3])
def test_any_selection_of_features_gets_the_linkable_values(tmp_path, monkeypatch, min_donor_count):
    values = generate_values(300)
    monkeypatch.setattr("fedmatch.datasets.preparation.pooling._MAX_TOTALS_BYTES", 30_000)
    dataset = prepare_values(tmp_path, values, "rna", min_metacell_donors=min_donor_count)
    monkeypatch.setattr("fedmatch.datasets.preparation.transposition._MAX_FILE_BYTES", 30_000)
    with open_source(dataset.source_path, "rna") as source:
        actual = pool_features(dataset, source, np.array([3, 77, 0]), thread_count=2).values
    actual, expected = actual[[0, 2]], dataset.linkable_values[[3, 0], : dataset.shared_metacell_count]
    is_pooled = expected != dataset.feature_backgrounds[[3, 0], None]
    np.testing.assert_array_equal(actual[is_pooled], expected[is_pooled])
    np.testing.assert_array_equal(actual[1], expected[1])  # A background of 0 has no deficits.
    assert (actual[0] <= expected[0]).all()
    assert actual[0].min() >= values[:, OUTLIER].min()


def test_extra_genes_change_no_other_value(tmp_path):
    values = generate_values(300)
    plain, extended = (prepare_values(tmp_path, values, "rna", extra_genes=genes) for genes in ((), ("FEATURE9",)))
    assert plain.checksums["metacell_components"] == extended.checksums["metacell_components"]
    np.testing.assert_array_equal(plain.linkable_values, extended.linkable_values[:4])


def test_deviations_rest_only_on_the_valid_pools_of_shared_cells(tmp_path):
    values = generate_values(300)
    dataset = prepare_values(tmp_path, values, "rna", min_metacell_donors=3, extra_genes=("FEATURE9",))
    assert dataset.linkable_deviations[[SINGLE, PRIVATE]].tolist() == [0, 0]
    capped = np.concatenate([cap_values(values[rows, 13]) for _, rows in list_pools(dataset, -1)])
    assert dataset.linkable_deviations[-1] == pytest.approx(capped.std(), rel=0.02)


@pytest.mark.parametrize("side", ["protein", "rna"])
def test_local_population_changes_no_scale_of_a_feature(tmp_path, side):
    counts = generate_counts(CELL_COUNT)[0]
    is_clone = (DONORS == 0) & (np.arange(CELL_COUNT) % 2 == 0)
    with_clone = np.where(is_clone[:, None] & (np.arange(30) % 2 == 0), 50 * counts + 200, counts)
    scale = "counts" if side == "protein" else "log"
    transform = np.asarray if side == "protein" else np.log1p
    expected, actual = (
        prepare_values(tmp_path, transform(values), side, value_scale=scale, min_metacell_donors=3)
        for values in (counts, with_clone)
    )
    np.testing.assert_allclose(actual.feature_factors, expected.feature_factors, rtol=0.08)
    np.testing.assert_allclose(actual.linkable_deviations, expected.linkable_deviations, rtol=0.08)
