from fedmatch.protocol.api import RunList
from fedmatch.protocol.replies import describe_list_gap

SERVERS = frozenset({"server-1", "server-2", "server-3"})


def test_list_needs_a_server_that_has_the_runs_of_an_absent_site():
    """The partner may have missed or lost a request, of which the absent site then has the only copy."""
    sites, present = frozenset({"protein", "rna"}), frozenset({"rna"})
    fields = {"expected_sites": sites, "current_sites": present, "reported_sites": present}
    run_lists = dict.fromkeys(SERVERS, RunList([], known_sites=present, caught_up_sites=present, **fields))
    assert describe_list_gap(run_lists, [SERVERS]) == "these sites have not reported their runs: protein"
    for caught_up_sites in (None, sites):
        informed = RunList([], known_sites=sites, caught_up_sites=caught_up_sites, **fields)
        assert describe_list_gap(run_lists | {"server-1": informed}, [SERVERS]) is None
