from collections import Counter

from fedmatch.protocol.placement import Placement
from fedmatch.protocol.records import compute_run_id

RUN_IDS = [compute_run_id(str(index).encode()) for index in range(8000)] + ["0" * 24, "f" * 24]
SERVERS = [f"server-{index}" for index in range(24)]


def test_every_run_has_three_servers_and_the_shares_are_even():
    placement = Placement(SERVERS)
    assert all(placement.get_groups(run_id) in placement.distinct_groups for run_id in RUN_IDS)
    counts = Counter(server for run_id in RUN_IDS for server in placement.get_holders(run_id))
    assert counts.total() == 3 * len(RUN_IDS)
    assert 750 < min(counts.values()) < max(counts.values()) < 1250


def test_up_to_three_servers_hold_every_run():
    assert Placement(SERVERS[:3]).distinct_groups == {(frozenset(SERVERS[:3]),)}


def test_new_server_replaces_at_most_one_holder():
    change = Placement([*SERVERS, "new"], SERVERS)
    assert list(change.sources) == ["new"]
    for run_id in RUN_IDS:
        assert change.get_new_holders(run_id) <= {"new"}
        assert not change.get_new_holders(run_id) or change.get_groups(run_id)[1] <= change.sources["new"]


def test_placement_is_part_of_the_stored_format():
    assert sorted(Placement(SERVERS).get_holders("0123456789abcdef01234567")) == ["server-11", "server-17", "server-20"]
