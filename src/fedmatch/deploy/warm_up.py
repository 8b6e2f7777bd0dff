"""Compiles the kernels of the serving processes into numba's cache, so that many processes do not each do so."""

from fedmatch.method.self_test import check_kernels


def warm_up_kernels() -> None:
    check_kernels()


if __name__ == "__main__":
    warm_up_kernels()
