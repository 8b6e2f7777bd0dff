"""A slow site must delay only its own runs."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedmatch.server import admission as admission_module
from tests.simulator.simulation import create_record


@pytest.mark.parametrize("protein_site", ["hub", "protein-{}"])
def test_new_pair_starts_while_slow_runs_fill_its_site_or_the_server(monkeypatch, protein_site):
    clock, admission = SimpleNamespace(seconds=100.0), admission_module.Admission("server-1")
    monkeypatch.setattr(admission_module, "time", SimpleNamespace(monotonic=lambda: clock.seconds))

    def start_run(index):
        request = replace(create_record(0).request, protein_site=protein_site.format(index), rna_site=f"rna-{index}")
        is_admitted = admission.find_limit(request, 1, dict.fromkeys(request.sites, 32)) is None
        admission.count_run(request, int(is_admitted))
        return is_admitted

    for index in range(30):
        start_run(index // 10)
    for index in range(3, 10):
        assert not start_run(index)
        clock.seconds += 2.1
        assert [start_run(0), start_run(index), start_run(index)] == [False, True, False]
