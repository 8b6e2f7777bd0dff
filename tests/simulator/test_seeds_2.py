import pytest

from tests.simulator.test_seeds import FIRST_SEEDS, check_seed_batch


@pytest.mark.parametrize("first_seed", FIRST_SEEDS[1::3])
def test_promises_hold_under_random_faults(first_seed):
    check_seed_batch(first_seed)
