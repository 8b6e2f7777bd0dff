import resource
import shutil
import sys
from types import SimpleNamespace

import anndata
import pytest

from fedmatch import api
from fedmatch.cli import main
from fedmatch.datasets.sources import anndata_objects
from fedmatch.errors import UnavailableError
from fedmatch.site.daemon.workers import job_computation
from fedmatch.storage import limits
from fedmatch.storage.limits import check_disk_space, check_memory


def test_directories_on_one_disk_share_its_space(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=3 * 10**9))
    check_disk_space({tmp_path / "absent" / "data": 2 * 10**9}, "the import")
    with pytest.raises(UnavailableError, match=rf"the import needs about 4.0 GB on the disk of {tmp_path}.* 3.0 GB"):
        check_disk_space({tmp_path / "absent" / "data": 2 * 10**9, tmp_path: 2 * 10**9}, "the import")


@pytest.mark.parametrize(("cgroup_limit", "expected"), [("max\n", "900 MB"), ("500000000\n", "500 MB")])
def test_lowest_memory_limit_applies(tmp_path, monkeypatch, cgroup_limit, expected):
    (tmp_path / "memory.max").write_text(cgroup_limit)
    monkeypatch.setattr(limits, "_CGROUP_LIMIT_PATHS", [tmp_path / "absent", tmp_path / "memory.max"])
    process_limits = {resource.RLIMIT_DATA: 9 * 10**8, resource.RLIMIT_AS: resource.RLIM_INFINITY}
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (process_limits[kind], resource.RLIM_INFINITY))
    check_memory(4 * 10**8, "the export")
    with pytest.raises(UnavailableError, match=rf"the export needs about 1.0 GB of memory.* may use {expected}"):
        check_memory(10**9, "the export")


def test_command_reports_a_lack_of_memory_without_a_traceback(monkeypatch, capsys):
    def allocate_memory(prog_name):
        bytearray(sys.maxsize // 2)

    monkeypatch.setattr(main, "app", allocate_memory)
    monkeypatch.setattr(main, "install_signal_handlers", lambda: None)
    with pytest.raises(SystemExit, match="3"):
        main.main()
    assert capsys.readouterr().err.startswith("error: the command ran out of memory; this process may use ")


def test_release_job_without_memory_is_unavailable_and_logs_the_limit(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(job_computation, "load_layout", lambda _: bytearray(sys.maxsize // 2))
    output = job_computation.compute_output(tmp_path, SimpleNamespace(dataset_name="blood", dataset_digest=""))
    assert output.result.kind == "unavailable"
    assert "ran out of memory; this process may use" in caplog.text


def test_python_functions_report_a_lack_of_memory_with_the_limit(tmp_path, monkeypatch):
    def allocate_memory(*arguments):
        bytearray(sys.maxsize // 2)

    monkeypatch.setattr(anndata_objects, "write_input", allocate_memory)
    monkeypatch.setattr(api, "open_export", allocate_memory)
    for function, second in ((api.match, anndata.AnnData()), (api.annotate, tmp_path)):
        with pytest.raises(UnavailableError, match="this process may use"):
            function(anndata.AnnData(), second)
