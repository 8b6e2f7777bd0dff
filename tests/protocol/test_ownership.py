from collections import Counter

from fedmatch.protocol.ownership import select_owner

RUN_IDS = [f"{index:024x}" for index in range(600)]
READY = {"server-1": True, "server-2": True, "server-3": True}


def test_runs_are_spread_over_the_servers():
    counts = Counter(select_owner(run_id, frozenset(READY), READY, READY) for run_id in RUN_IDS)
    assert min(counts[server] for server in READY) > 150


def test_only_the_runs_of_a_lost_or_unready_server_move():
    for rna_servers in ({"server-3": True, "server-2": True}, READY | {"server-1": False}):
        for run_id in RUN_IDS:
            previous_owner, owner = (
                select_owner(run_id, frozenset(READY), READY, READY),
                select_owner(run_id, frozenset(READY), READY, rna_servers),
            )
            assert owner in ("server-2", "server-3")
            assert previous_owner in (owner, "server-1")


def test_owner_must_be_reachable_from_both_sites_but_need_not_be_ready():
    assert select_owner(RUN_IDS[0], frozenset(READY), {"server-1": True}, {"server-2": True}) is None
    assert (
        select_owner(RUN_IDS[0], frozenset(READY), {"server-1": True, "server-2": False}, {"server-2": False})
        == "server-2"
    )
