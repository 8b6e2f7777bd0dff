import numpy as np
import pytest

from fedmatch.datasets.floors import Floors, meets_floors
from fedmatch.datasets.preparation.metacells import build_graph, build_metacells
from fedmatch.datasets.preparation.mixing import find_regions
from fedmatch.datasets.preparation.rules import Rules
from fedmatch.datasets.preparation.workers import Workers
from tests.datasets.preparation.fixtures import compute_purity, generate_counts, get_members, prepare_file, write_matrix


def prepare_cohort(directory, counts, donors, **options):
    path = write_matrix(directory, counts, donor=donors.astype(str))
    return prepare_file(path, donor_column="donor", **{"min_metacell_donors": 3} | options)


def find_local_rows(dataset):
    return dataset.find_contributing_metacells() < 0


@pytest.mark.parametrize("seed", range(30))
def test_every_shared_metacell_meets_the_floors(seed):
    generator = np.random.default_rng(seed)
    floors = Floors(int(generator.choice([2, 3, 5, 10, 11])), int(generator.integers(2, 6)))
    donor_count, max_count = floors.min_donor_count + seed % 7, int(generator.choice([25, 60, 10_000]))
    types = generator.integers(6, size=3000)
    shares = generator.dirichlet(np.full(donor_count, 2.0), 6).cumsum(axis=1)
    donors = (generator.random((3000, 1)) > shares[types]).sum(axis=1).astype(np.int32)
    points = (generator.normal(size=(6, 8))[types] * 3000 + generator.normal(size=(3000, 8)) * 500).astype(np.int16)
    regions, is_mixed = find_regions(points, donors, max_count, floors, Workers(2)), np.zeros(3000, bool)
    grouping = build_metacells(points, donors, regions, is_mixed, max_count, floors, Workers(2))
    (order, offsets), shared_count = grouping
    neighbors = build_graph(grouping, points, points, Rules.CURRENT, Workers())
    assert sorted(order) == list(range(3000))
    assert np.diff(offsets).min() >= floors.min_cell_count
    assert neighbors.shape == (len(offsets) - 1, 15)
    assert neighbors[:shared_count].max() < shared_count <= max_count
    for rows in np.split(order, offsets[1:])[:shared_count]:
        counts = np.bincount(donors[rows])
        assert np.count_nonzero(counts) >= floors.min_donor_count
        assert counts.max() / len(rows) <= (2 / 3 if floors.min_donor_count == 2 else 1 / 2)


@pytest.mark.parametrize(
    ("counts", "expected"), [([5, 4, 1], True), ([6, 2, 2], False), ([5, 5], False), ([3, 3, 3], False), ([], False)]
)
def test_floor_predicate(counts, expected):
    assert meets_floors(np.repeat(np.arange(len(counts)), counts), 10, 3) == expected


@pytest.mark.parametrize("owner_count", [1, 2])
def test_population_of_too_few_donors_stays_local_and_unmixed(tmp_path, owner_count):
    local_shares = []
    for seed in range(10):
        counts, labels = generate_counts(3000, seed=seed)
        donors = np.random.default_rng(7 + seed).integers(6, size=3000)
        donors[labels == 0] %= owner_count
        dataset = prepare_cohort(tmp_path, counts, donors)
        is_local = find_local_rows(dataset)
        local_shares.append(is_local[labels == 0].mean())
        assert is_local[labels != 0].mean() < 0.05
        assert compute_purity(dataset, labels) > 0.97
        assert dataset.shared_cell_count == np.count_nonzero(~is_local)
        assert dataset.min_metacell_donors >= 3
    assert min(local_shares) > 0.99, local_shares


def test_shared_metacell_count_does_not_reveal_the_local_cells(tmp_path):
    counts, labels = generate_counts(3000)
    donors = np.where(labels == 0, 0, np.random.default_rng(7).integers(6, size=3000))
    dataset = prepare_cohort(tmp_path, counts, donors, metacell_count=50)
    assert dataset.shared_metacell_count == 50 < dataset.metacell_count


def test_only_the_surplus_of_a_dominating_donor_stays_local(tmp_path):
    counts, _ = generate_counts(3000)
    donors = np.random.default_rng(7).choice(4, 3000, p=[0.7, 0.1, 0.1, 0.1])
    is_local = find_local_rows(prepare_cohort(tmp_path, counts, donors))
    assert is_local[donors != 0].mean() < 0.05
    assert 0.35 < is_local.mean() < 0.5


@pytest.mark.parametrize("donor_count", [3, 8])
def test_strong_donor_effects_leave_most_cells_shared(tmp_path, donor_count):
    counts, labels = generate_counts(3000)
    generator = np.random.default_rng(1)
    donors = generator.integers(donor_count, size=3000)
    counts = np.rint(counts * generator.lognormal(0, 0.6, (donor_count, 30))[donors]).astype(np.float32)
    dataset = prepare_cohort(tmp_path, counts, donors)
    assert find_local_rows(dataset).mean() < 0.2  # An effect specific to one type keeps up to a fifth local.
    assert compute_purity(dataset, labels) > 0.95
    assert min(len(set(donors[rows])) for rows in get_members(dataset)[: dataset.shared_metacell_count]) >= 3


@pytest.mark.parametrize("clone_size", [123, 205, 297])
def test_no_cell_of_a_distinct_clone_is_shared(tmp_path, clone_size):
    counts, _ = generate_counts(3000)
    donors = np.random.default_rng(7).integers(6, size=3000)
    clone = np.flatnonzero(donors == 0)[:clone_size]
    counts[clone, :10] += np.random.default_rng(8).poisson(300, (clone_size, 10))
    assert find_local_rows(prepare_cohort(tmp_path, counts, donors))[clone].all()
