import numpy as np

from fedmatch.numerics.elementary import compute_exponential, compute_logarithm, compute_power, compute_sigmoid


def test_functions_agree_with_libm():
    exponents = np.linspace(-40, 40, 10_000, dtype=np.float32).reshape(100, 100)
    values = np.exp(exponents / 2)
    np.testing.assert_allclose(compute_exponential(exponents), np.exp(exponents.astype(float)), rtol=1e-5)
    np.testing.assert_allclose(compute_logarithm(values), np.log(values.astype(float)), atol=1e-5)
    np.testing.assert_allclose(compute_power(values, 0.6), values.astype(float) ** 0.6, rtol=2e-5)


def test_extreme_arguments_give_finite_values():
    np.testing.assert_allclose(compute_sigmoid(np.array([-1e30, 0, 1e30])), [0, 0.5, 1], atol=1e-20)
    assert 0 < compute_power(np.zeros(1), 0.5)[0] < 1e-5
