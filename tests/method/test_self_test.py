import dataclasses
import os
import subprocess
import sys

import pytest

from fedmatch.method.self_test import check_kernels
from fedmatch.method.site import pls


def test_kernels_compute_the_known_answer():
    check_kernels()


def test_a_changed_parameter_changes_the_answer(monkeypatch):
    monkeypatch.setattr(pls, "METHOD", dataclasses.replace(pls.METHOD, ridge=pls.METHOD.ridge * 1.01))
    with pytest.raises(RuntimeError, match="known-answer test"):
        check_kernels()


def test_a_generic_cpu_computes_the_known_answer():
    script = "from fedmatch.method.self_test import check_kernels; check_kernels()"
    environment = {"NUMBA_CPU_NAME": "generic", "NPY_ENABLE_CPU_FEATURES": "X86_V2", "OPENBLAS_CORETYPE": "Nehalem"}
    subprocess.run([sys.executable, "-c", script], env=os.environ | environment, check=True)
