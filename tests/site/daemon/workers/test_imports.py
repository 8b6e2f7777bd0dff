import subprocess
import sys


def test_worker_imports_no_reader_library():
    script = (
        "import sys, fedmatch.site.daemon.workers.__main__; print(sorted({'pandas', 'pyarrow'} & set(sys.modules)))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"
