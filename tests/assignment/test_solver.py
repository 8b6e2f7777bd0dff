import numpy as np
import pytest

from fedmatch.assignment import schedule
from fedmatch.assignment.dense import find_best_dots
from fedmatch.assignment.self_test import check_solver
from fedmatch.assignment.solver import MAX_SIZE, UNIT, VECTOR_NORM, solve_assignment
from fedmatch.synthetic.assignment import SHARED_INPUT_NAMES, check_certificate, generate_clusters, load_shared_input
from tests.assignment.instances import check_against_scipy, generate_random_case


def solve_and_check(left, right, threshold):
    result = solve_assignment(left, right, threshold)
    check_certificate(left, right, threshold, result)
    check_against_scipy(left, right, threshold, result)
    return result


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_random_cases_agree_with_scipy(first_seed):
    for seed in range(first_seed, first_seed + 50):
        solve_and_check(*generate_random_case(seed, max_size=1500))


def test_layered_graph_is_solved():
    """scipy 26147: two vertices a level took exponential time. Each row's best columns are in two adjacent levels."""
    frequencies = np.sqrt([2, 3, 5, 7, 11, 13, 17, 19]) / 3

    def create_vectors(levels):
        angles = np.outer(levels, frequencies)
        return np.round(np.hstack([np.cos(angles), np.sin(angles)]) * VECTOR_NORM / np.sqrt(8)).astype(np.int8)

    levels = np.repeat(np.arange(128), 2)
    assert len(solve_and_check(create_vectors(levels), create_vectors(levels + 0.5), UNIT // 2).rows) == len(levels)


def test_the_solver_computes_the_known_answer():
    check_solver()


@pytest.mark.parametrize("sizes", [(1, 1), (1, 3000), (3000, 1), (30, 5000), (1300, 1100), (1100, 1300)])
@pytest.mark.parametrize("correlation", [-4, 0.8])
def test_unequal_sizes_agree_with_scipy(sizes, correlation):
    left, right = generate_clusters(np.random.default_rng(1), sizes, 16)
    result = solve_and_check(left, right, int(correlation * UNIT))
    assert correlation > -1 or len(result.rows) == min(sizes)


def count_recovered_rows():
    """Return the number of correct pairs between 3,000 vectors and a permuted copy."""
    generator = np.random.default_rng(2)
    (left,) = generate_clusters(generator, [3000], 16, spread=1)
    permutation = generator.permutation(len(left))
    result = solve_assignment(left, left[permutation], UNIT // 2)
    return np.count_nonzero(permutation[result.columns] == result.rows)


def test_permuted_copy_is_recovered():
    # The total gap is at most 3, and every other partner has a correlation under 0.9.
    assert count_recovered_rows() >= 2970


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the solver stops at a mean gap of 1e-3")
def test_permuted_copy_is_recovered_exactly():
    assert count_recovered_rows() == 3000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the solver stops at a mean gap of 1e-3")
def test_mean_gap_meets_the_stricter_tolerance():
    left, right = generate_clusters(np.random.default_rng(1), (3000, 3000), 16)
    assert solve_assignment(left, right, -UNIT).mean_gap <= 1e-4


@pytest.mark.parametrize("copy_counts", [(4000, 0), (0, 4000), (4000, 3000), (5000, 5000)])
def test_thousands_of_identical_rows_are_certified(copy_counts):
    left, right = generate_clusters(np.random.default_rng(3), (5000, 5000), 16)
    left[: copy_counts[0]] = right[: copy_counts[1]] = left[0].copy()
    result = solve_assignment(left, right, UNIT // 2)
    check_certificate(left, right, UNIT // 2, result)
    assert len(result.rows) >= max(min(copy_counts) * 0.99, 1)


def test_zero_rows_stay_unmatched_at_a_negative_threshold():
    left, right = generate_clusters(np.random.default_rng(4), (90, 100), 8)
    left[::3] = right[::10] = 0
    assert np.array_equal(solve_and_check(left, right, -2 * UNIT).rows, np.flatnonzero(np.arange(90) % 3))


@pytest.mark.parametrize("left", [np.zeros((0, 2)), np.zeros((5, 2)), np.tile([0, VECTOR_NORM], (1500, 1))])
def test_nothing_above_the_threshold_gives_no_pairs(left):
    right = np.tile(np.int8([VECTOR_NORM, 0]), (1200, 1))
    result = solve_and_check(left.astype(np.int8), right, 0)
    assert len(result.rows) == 0 and result.mean_gap == 0


@pytest.mark.parametrize("name", SHARED_INPUT_NAMES)
def test_shared_inputs_are_certified(shared_data, name):
    left, right, threshold = load_shared_input(shared_data, name)
    result = solve_assignment(left, right, threshold)
    check_certificate(left, right, threshold, result, row_stride=1 + len(left) // 3000)
    if len(left) < 1000:
        check_against_scipy(left, right, threshold, result)


@pytest.mark.parametrize("skipped_methods", [["solve_approximately"], ["solve_approximately", "repair_auction"]])
@pytest.mark.parametrize("correlation", [-2, 0.7])
def test_certificate_rejects_an_unsolved_auction_and_fallbacks_solve_it(monkeypatch, skipped_methods, correlation):
    for name in skipped_methods:
        monkeypatch.setattr(schedule, name, lambda *arguments: None)
    left, right = generate_clusters(np.random.default_rng(5), (700, 900), 16)
    assert len(solve_and_check(left, right, int(correlation * UNIT)).rows) > 300


def test_best_dots_are_exact():
    for seed in range(60):
        left, right, _ = generate_random_case(seed, max_size=900)
        assert np.array_equal(find_best_dots(left, right), (left.astype(float) @ right.T.astype(float)).max(axis=1))
    left, right = generate_clusters(np.random.default_rng(6), (50, 20_000), 3, cluster_count=1)
    assert np.array_equal(find_best_dots(-left, right), (-left.astype(int) @ right.T).max(axis=1))


@pytest.mark.parametrize(
    ("left", "message"),
    [
        (np.ones((3, 4), np.float32), "2-D int8"),
        (np.ones(4, np.int8), "2-D int8"),
        (np.ones((3, 5), np.int8), "same dimension"),
        (np.ones((3, 17), np.int8), "must be within"),
        (np.ones((MAX_SIZE + 1, 4), np.int8), "must be within"),
        (np.full((3, 4), -128, np.int8), "norm 256"),
    ],
)
def test_invalid_vectors_are_refused(left, message):
    with pytest.raises(ValueError, match=message):
        solve_assignment(left, np.ones((3, 4), np.int8), 0)


@pytest.mark.parametrize("name", ["skew_round2", "skew_round0"])
def test_wide_clusters_get_wider_scans_and_need_no_repair(shared_data, monkeypatch, name):
    monkeypatch.setattr(schedule, "repair_auction", lambda *arguments: pytest.fail("the first certificate has failed"))
    solve_assignment(*load_shared_input(shared_data, name))
