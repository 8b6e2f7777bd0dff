import numpy as np
import pytest

from fedmatch.assignment import schedule
from fedmatch.assignment.auction import Auction
from fedmatch.assignment.solver import UNIT, solve_assignment
from fedmatch.assignment.state import Side
from fedmatch.synthetic.assignment import check_certificate, generate_clusters
from tests.assignment.instances import check_against_scipy, generate_random_case


def repeat_vectors(vectors, copy_count):
    return vectors[np.arange(len(vectors)) // copy_count]


def test_classes_are_the_large_groups_of_equal_vectors():
    (vectors,) = generate_clusters(np.random.default_rng(0), [500], 16)
    vectors[:100], vectors[100:110], vectors[110:113] = vectors[0], vectors[100], vectors[110]
    vectors[99, -1] += 1
    side = Side(vectors)
    indices = dict(zip(side.entries, side.order, strict=True))
    classes = [
        {indices[entry] for entry in members} for members in np.split(side.state.members, side.state.offsets[1:-1])
    ]
    assert sorted(classes, key=len) == [set(range(100, 110)), set(range(99))]


@pytest.mark.parametrize("skipped_methods", [[], ["solve_approximately", "repair_auction"]])
def test_random_cases_with_copies_agree_with_scipy(monkeypatch, skipped_methods):
    for name in skipped_methods:
        monkeypatch.setattr(schedule, name, lambda *arguments: None)
    for seed in range(60):
        *sides, threshold = generate_random_case(seed, max_size=300)
        copy_counts = np.random.default_rng(seed).choice([1, 7, 30, 100], 2)
        problem = *map(repeat_vectors, sides, copy_counts), threshold
        result = solve_assignment(*problem)
        check_certificate(*problem, result)
        check_against_scipy(*problem, result)


def count_scanned_entries(monkeypatch, left, right):
    scan_candidates, scanned_counts = Auction._scan_candidates, []

    def count_entries(auction, bidders, targets, entries, *arguments):
        scanned_counts.append(len(entries))
        scan_candidates(auction, bidders, targets, entries, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(Auction, "_scan_candidates", count_entries)
        check_certificate(left, right, -UNIT, solve_assignment(left, right, -UNIT))
    return sum(scanned_counts)


@pytest.mark.parametrize("copy_counts", [(40, 1), (1, 40), (1500, 1), (1, 1500)])
def test_copies_do_not_multiply_the_rescans(monkeypatch, copy_counts):
    sides = generate_clusters(np.random.default_rng(1), (3000, 3000), 16)
    copies = map(repeat_vectors, sides, copy_counts)
    assert count_scanned_entries(monkeypatch, *copies) < min(6 * 6000, count_scanned_entries(monkeypatch, *sides))


@pytest.mark.parametrize("copied_side", [0, 1])
@pytest.mark.parametrize("copy_count", [40, 1500])
def test_copies_take_fewer_than_five_scans_for_each_vector(monkeypatch, copied_side, copy_count):
    sides = list(generate_clusters(np.random.default_rng(1), (3000, 3000), 16))
    sides[copied_side] = repeat_vectors(sides[copied_side], copy_count)
    assert count_scanned_entries(monkeypatch, *sides) < 5 * 6000
