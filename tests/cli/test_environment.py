import os
import subprocess
import sys

from fedmatch.system import LIBRARY_SETTINGS

SCRIPT = """
import fedmatch.cli.main, numpy, pyarrow, threadpoolctl
print(max(item["num_threads"] for item in threadpoolctl.threadpool_info()))
print(numpy._core.multiarray._get_madvise_hugepage(), pyarrow.default_memory_pool().backend_name)
"""


def test_libraries_get_their_settings_before_a_command_imports_them():
    environment = {name: value for name, value in os.environ.items() if name not in LIBRARY_SETTINGS}
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], env=environment, text=True)
    assert output.split() == ["1", "False", "system"]
