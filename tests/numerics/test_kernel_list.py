import os
import subprocess
import sys

import msgspec

from fedmatch.numerics.kernel_list import list_cached_kernels

CALL_KERNEL = """
import numpy as np
from fedmatch.datasets.preparation.blocks import Block, expand_block
from fedmatch.method.site.groups import GroupEmbedder, Groups
from fedmatch.numerics.vectors import sum_groups
expand_block(Block(np.array([0, 1]), np.int32([0]), np.float32([1])), 1)
sum_groups(np.ones((1, 1)), np.zeros(1), 1)
GroupEmbedder(np.ones((1, 1)), np.ones(1), np.ones((1, 1))).embed_groups(Groups(np.arange(2), np.zeros((1, 2)), 0))
"""
COMPILE_LIST = """
import sys, msgspec
from fedmatch.numerics.kernel_list import ModuleKernels, compile_kernels
for kernels in msgspec.json.decode(sys.argv[1], type=list[ModuleKernels]):
    name, text = kernels.signatures[0]
    outdated = [("absent", "[]"), (name, '["int64"]'), (name, text.replace(',["float32",1,"C",false]]}', "]}"))]
    compile_kernels(ModuleKernels(kernels.module, outdated + kernels.signatures))
"""


def test_list_gives_the_cache_files_that_the_calls_need(tmp_path):
    def fill_cache(name, *arguments):
        subprocess.run(
            [sys.executable, "-c", *arguments], env=os.environ | {"NUMBA_CACHE_DIR": tmp_path / name}, check=True
        )
        return sorted(path.name for path in (tmp_path / name).rglob("*.kernel"))

    expected = fill_cache("called", CALL_KERNEL)
    assert len(expected) == 3
    assert fill_cache("listed", COMPILE_LIST, msgspec.json.encode(list_cached_kernels(tmp_path / "called"))) == expected
