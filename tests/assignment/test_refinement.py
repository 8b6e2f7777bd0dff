import numpy as np
import pytest

from fedmatch.assignment.auction import Auction
from fedmatch.assignment.refinement import center_prices, complete_matching, rank_dots
from fedmatch.assignment.schedule import solve_approximately
from fedmatch.assignment.solver import UNIT
from fedmatch.synthetic.assignment import generate_clusters


@pytest.fixture(scope="module")
def unfinished_auction():
    auction = Auction(*generate_clusters(np.random.default_rng(0), (5000, 5000), 16, cluster_count=1), UNIT // 2)
    solve_approximately(auction)
    return auction


def test_centered_prices_give_a_lower_bound(unfinished_auction):
    prices = unfinished_auction.columns.duals.copy()
    centered = center_prices(unfinished_auction.rows, unfinished_auction.columns)
    before, after = (unfinished_auction.compute_feasible_duals(item).sum() + item.sum() for item in (prices, centered))
    assert after < before and centered.min() >= 0
    assert np.array_equal(unfinished_auction.columns.duals, prices)


def test_completion_keeps_the_pairs_and_adds_disjoint_ones(unfinished_auction):
    rows, columns = unfinished_auction.rows, unfinished_auction.columns
    partners, was_matched = complete_matching(rows, columns, UNIT // 2), rows.state.partners >= 0
    assert np.array_equal(partners[was_matched], rows.state.partners[was_matched])
    assert len(np.unique(partners[partners >= 0])) == np.count_nonzero(partners >= 0) > np.count_nonzero(was_matched)


def test_ranks_equal_a_stable_descending_sort():
    dots = np.random.default_rng(0).integers(-50, 50, 1000, np.int16)
    assert np.array_equal(rank_dots(dots), sorted(range(1000), key=lambda index: -dots[index]))
