from unittest.mock import patch

from msgspec.structs import replace

from fedmatch.protocol import records
from fedmatch.server.admission import Admission
from fedmatch.server.runs import ActiveRun
from tests.simulator.simulation import create_record

MAX_OPEN_RUNS = {"protein-1": 6, "rna-1": 6}


def create_run(submitted_at, researcher="first", rna_site="rna-1"):
    return ActiveRun(replace(create_record(0, researcher, rna_site, str(submitted_at)), submitted_at=submitted_at))


def test_researchers_and_their_pairs_of_sites_take_turns():
    runs = [create_run(0), create_run(1), create_run(2), create_run(3, rna_site="rna-2"), create_run(4, "second")]
    admission = Admission("server-1")
    assert [run.record.submitted_at for run in admission.sort_runs(reversed(runs))] == [0, 4, 3, 1, 2]
    admission.count_run(runs[0].record.request, 1)
    assert [run.record.submitted_at for run in admission.sort_runs(runs[1:])] == [4, 3, 1, 2]


def test_only_a_researcher_without_a_run_exceeds_a_limit_and_only_by_the_reserve():
    admission, admitted = Admission("server-1"), []
    for researcher in "aaaaaabbcd":
        request = create_run(0, researcher).record.request
        if admission.find_limit(request, 1, MAX_OPEN_RUNS) is None:
            admission.count_run(request, 1)
            admitted.append(researcher)
    assert "".join(admitted) == "aaaabc"
    assert admission.find_limit(request, 1, MAX_OPEN_RUNS) == "site protein-1"


def test_third_partner_starts_while_two_others_fill_a_site():
    admission, admitted = Admission("server-1"), []
    for rna_site in ["rna-1"] * 5 + ["rna-2"] * 5 + ["rna-3"] * 2:
        request = create_run(0, rna_site=rna_site).record.request
        if admission.find_limit(request, 8, dict.fromkeys(request.sites, 6)) is None:
            admission.count_run(request, 1)
            admitted.append(rna_site)
    assert admitted == ["rna-1"] * 4 + ["rna-2"] * 2 + ["rna-3"]


def test_ranks_follow_the_admission_and_a_new_researcher_starts_at_the_first():
    admission, runs = Admission("server-1"), [create_run(index, name) for index, name in enumerate("aaabba")]
    for run in runs[:3]:
        admission.add_run(run)
    admission.remove_run(runs[0])
    for run in runs[3:]:
        admission.add_run(run)
    assert ([run.rank for run in runs], admission.driver_count) == ([0, 1, 2, 1, 2, 3], 5)


def test_scan_of_more_runs_than_the_cache_holds_decodes_no_request():
    runs = [create_run(index) for index in range(records.decode_run_request.cache_info().maxsize + 1)]
    with patch.object(records, "compute_run_id", wraps=records.compute_run_id) as compute_run_id:
        assert Admission("server-1").sort_runs(runs) == runs
    assert compute_run_id.call_count == 0
    assert runs[0].record.request.spec.links is runs[-1].record.request.spec.links


def test_stopped_runs_get_a_bounded_number_of_drivers_and_leave_one_for_another_pair():
    admission = Admission("server-1")
    for index in range(3000):
        run = create_run(index, rna_site=f"rna-{index // 500}")
        run.record = replace(run.record, cancellation=run.record.signed_request)
        if admission.may_end_run(run.record.request):
            admission.add_run(run)
    assert admission.driver_count == 4 * 256 + 2
