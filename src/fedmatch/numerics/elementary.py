"""Exponentials, logarithms and powers from the operations that IEEE 754 rounds exactly; libm differs between CPUs."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_inlined, compile_kernel

_LOG_TWO = 0.6931471805599453
_MAX_EXPONENT = 60


@compile_inlined
def compute_scalar_logarithm(value: np.float32) -> np.float32:
    """Return the natural logarithm of a positive, normal `value`."""
    one = np.float32(1)
    bits = np.float32(value).view(np.int32)
    exponent = (bits - 0x3F3504F3) >> 23  # Leaves a mantissa between sqrt(1/2) and sqrt(2).
    mantissa = np.int32(bits - (exponent << 23)).view(np.float32)
    ratio = (mantissa - one) / (mantissa + one)
    square = ratio * ratio
    series = one + square * (np.float32(1 / 3) + square * (np.float32(1 / 5) + square * np.float32(1 / 7)))
    return np.float32(2) * ratio * series + np.float32(exponent) * np.float32(_LOG_TWO)


@compile_inlined
def compute_scalar_exponential(value: np.float32) -> np.float32:
    """Return `exp(value)` within 5e-6. `value` is clipped to 60 in magnitude, which keeps products normal."""
    value = min(max(value, np.float32(-_MAX_EXPONENT)), np.float32(_MAX_EXPONENT))
    exponent = np.rint(value * np.float32(1 / _LOG_TWO))
    rest = value - exponent * np.float32(_LOG_TWO)
    series = np.float32(1 / 6) + rest * (np.float32(1 / 24) + rest * np.float32(1 / 120))
    series = np.float32(1) + rest * (np.float32(1) + rest * (np.float32(0.5) + rest * series))
    return series * np.int32((np.int32(exponent) + 127) << 23).view(np.float32)


@compile_kernel
def _apply_logarithm(values: Array) -> None:
    for index in range(len(values)):
        values[index] = compute_scalar_logarithm(values[index])


@compile_kernel
def _apply_exponential(values: Array) -> None:
    for index in range(len(values)):
        values[index] = compute_scalar_exponential(values[index])


@compile_inlined
def compute_scalar_power(value: np.float32, exponent: np.float32) -> np.float32:
    return compute_scalar_exponential(compute_scalar_logarithm(max(value, np.float32(1e-12))) * exponent)


@compile_kernel
def _apply_power(values: Array, exponent: np.float32) -> None:
    for index in range(len(values)):
        values[index] = compute_scalar_power(values[index], exponent)


@compile_kernel
def apply_signed_log1p(values: Array) -> None:
    """Replace each `x` of the flat float32 `values` by `sign(x) * log1p(abs(x))`."""
    for index in range(len(values)):
        logarithm = compute_scalar_logarithm(np.float32(1) + abs(values[index]))
        values[index] = logarithm if values[index] >= 0 else -logarithm


def compute_logarithm(values: Array) -> Array:
    result = np.array(values, np.float32, order="C")
    _apply_logarithm(result.reshape(-1))
    return result


def compute_exponential(values: Array) -> Array:
    result = np.array(values, np.float32, order="C")
    _apply_exponential(result.reshape(-1))
    return result


def compute_sigmoid(values: Array) -> Array:
    return 1 / (1 + compute_exponential(-values))


def compute_power(values: Array, exponent: float) -> Array:
    """Return `values ** exponent` for non-negative `values`, which count as at least 1e-12."""
    result = np.array(values, np.float32, order="C")
    _apply_power(result.reshape(-1), np.float32(exponent))
    return result
