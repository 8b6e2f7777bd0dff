import numpy as np
import pytest

from fedmatch.numerics.vectors import multiply_columns, transform_rows


@pytest.mark.parametrize(("row_count", "height", "width"), [(1, 1, 1), (3, 2, 5), (9, 7, 33), (102, 50, 50)])
def test_both_products_add_in_the_same_order(row_count, height, width):
    random = np.random.default_rng(0)
    left, right = (random.normal(size=(row_count, count)).astype(np.float32) for count in (height, width))
    product = multiply_columns(left, right)
    np.testing.assert_array_equal(product, transform_rows(left.T, right))
    np.testing.assert_allclose(product, left.T.astype(float) @ right, atol=1e-4)
