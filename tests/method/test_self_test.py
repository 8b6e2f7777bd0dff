import os
import subprocess
import sys

from fedmatch.method.self_test import check_shard_kernels, check_site_kernels


def test_site_kernels_compute_the_known_answer():
    check_site_kernels()


def test_shard_kernels_compute_the_known_answer():
    check_shard_kernels()


def test_a_generic_cpu_computes_the_known_answers():
    script = "from fedmatch.method.self_test import *; check_site_kernels(); check_shard_kernels()"
    environment = {"NUMBA_CPU_NAME": "generic", "NPY_ENABLE_CPU_FEATURES": "X86_V2", "OPENBLAS_CORETYPE": "Nehalem"}
    subprocess.run([sys.executable, "-c", script], env=os.environ | environment, check=True)
