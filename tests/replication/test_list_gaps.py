from msgspec.structs import replace

from fedmatch.protocol.api import RunList
from fedmatch.replication.list_gaps import find_list_gap

SERVERS = frozenset({"server-1", "server-2", "server-3"})


def test_list_without_a_site_needs_all_servers_at_level_1_or_a_site_and_two_servers_at_level_2():
    """The partner may have missed or lost a request, of which the absent site then has the only copy."""
    sites, present = frozenset({"protein", "rna"}), frozenset({"rna"})
    fields = {"current_sites": present, "covered_partners": {}}
    run_lists = dict.fromkeys(SERVERS, RunList([], known_sites=sites, caught_up_sites=present, **fields))
    informed = RunList([], known_sites=sites, caught_up_sites=sites, **fields)
    for replies in (run_lists, run_lists | {"server-1": informed}, {"server-1": informed, "server-2": informed}):
        assert find_list_gap(replies, [SERVERS]).reason.startswith("these sites have not reported their runs: protein;")
    assert find_list_gap(dict.fromkeys(SERVERS, informed), [SERVERS]) is None
    at_level_2 = replace(informed, covered_partners={"rna": sites})
    for second in (at_level_2, RunList([], transitive_sites=sites)):
        assert find_list_gap({"server-1": at_level_2, "server-2": second}, [SERVERS]) is None
    assert "start server-3" in find_list_gap({"server-1": at_level_2, "server-2": RunList([])}, [SERVERS]).reason
    assert "start server-2, server-3" in find_list_gap({"server-1": at_level_2}, [SERVERS]).reason
