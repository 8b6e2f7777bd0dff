"""Helpers for tests that choose the order of events themselves."""

from contextlib import contextmanager
from random import Random

import msgspec

from fedmatch.protocol.records import Signed, SiteNotice
from tests.simulator.simulation import Simulation, create_record, patch_environment

THREE_ROUND_SEED, FAILED_VERDICT_SEED = 2, 23


@contextmanager
def submit_run(seed=THREE_ROUND_SEED, *, server_count=1, researcher="researcher"):
    """Yield a simulation in which every node has stored one run that no server drives yet, and the run's checker."""
    with patch_environment():
        simulation = Simulation([create_record(seed, researcher)], Random(0), server_count=server_count)
        (checker,) = simulation.checkers.values()
        for server in simulation.servers:
            server.handle_request(checker, "signed_request")
        simulation.execute_events()
        yield simulation, checker


def get_record(node):
    (record,) = node.ledger.records.values()
    return record


def drive_until(server, condition=bool):
    """Start an attempt, execute events until `condition()` holds or none is left, and return the attempt."""
    attempt = server.start_attempt(get_record(server).run_id)
    server.simulation.execute_events(until=condition)
    return attempt


def add_notice(site, checker, token=""):
    checker.has_notice = True
    notice = msgspec.msgpack.encode(SiteNotice(checker.record.run_id, site.name, "withdrawn", token))
    site.store_records([site.ledger.read_record(checker.record.run_id).add_notice(Signed(notice, b"", b""))])


def cut_all_power(simulation):
    """Drop every unsynced write and every message, and restart; each site checks what it had acknowledged."""
    for node in simulation.nodes:
        node.lose_power()
    simulation.events.clear()
    simulation.restart_nodes()
