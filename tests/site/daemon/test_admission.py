from functools import partial

from msgspec.structs import replace

from fedmatch.protocol.spec import Parameters
from fedmatch.site.daemon.admission import BYTES_PER_WEIGHT, Admission, Footprint, Lease, estimate_footprint
from tests.simulator.simulation import create_record


class Site:
    """Runs are named by their submit time."""

    def __init__(self, max_weight):
        self.admission, self.decisions, self._run_ids = Admission(max_weight), {}, {}

    def open_run(
        self, name, researcher="first", partner="rna-1", weight=1, server="server-1", is_blocking=True, dataset=""
    ):
        record = replace(create_record(0, researcher, partner, str(name)), submitted_at=name)
        self._run_ids[name] = record.run_id
        on_decision = partial(self.decisions.__setitem__, name)
        footprint = Footprint(weight * BYTES_PER_WEIGHT, dataset, 4 * BYTES_PER_WEIGHT * bool(dataset))
        self.admission.request_lease(Lease(server, record, footprint), on_decision, is_blocking=is_blocking)
        return self.decisions.pop(name, None)

    def close_run(self, name, server="server-1"):
        """Return the decisions that this causes."""
        self.decisions.clear()
        self.admission.release_leases(server, self._run_ids.get(name))
        return self.decisions.copy()


def test_full_site_grants_the_oldest_waiting_run_when_another_closes():
    site = Site(3)
    assert [site.open_run(name) for name in (0, 1, 3, 2)] == [True, True, None, None]
    assert site.open_run(4, is_blocking=False) is False
    assert [site.close_run(name) for name in range(3)] == [{2: True}, {3: True}, {}]


def test_waiting_run_is_denied_by_its_close_and_by_a_disconnect():
    site = Site(1)
    assert [site.open_run(0), site.open_run(1), site.open_run(2), site.open_run(3, server="server-2")] == [True] + [
        None
    ] * 3
    assert site.close_run(1) == {1: False}
    assert site.close_run(None) == {2: False, 3: True}


def test_servers_share_the_capacity_of_one_run():
    site = Site(1)
    assert [site.open_run(0), site.open_run(0, server="server-2"), site.open_run(1)] == [True, True, None]
    assert site.close_run(0) == {}
    assert site.close_run(0, "server-2") == {1: True}


def test_slow_partner_leaves_capacity_for_the_others():
    site = Site(6)
    assert [site.open_run(name) for name in range(5)] == [True] * 4 + [None]
    assert [site.open_run(name, partner="rna-2") for name in (5, 6, 7)] == [True, True, None]
    assert site.close_run(0) == {7: True}


def test_researcher_with_fewer_open_runs_is_first():
    site = Site(6)
    assert [site.open_run(name) for name in range(5)] == [True] * 4 + [None]
    assert [site.open_run(name, "second") for name in (5, 6)] == [True, None]
    assert [site.close_run(0), site.close_run(1)] == [{}, {6: True}]


def test_heavy_runs_take_more_capacity_and_still_open():
    site = Site(6)
    assert [site.open_run(0, weight=10), site.open_run(1), site.open_run(2)] == [True, None, None]
    assert site.close_run(0) == {1: True, 2: True}


def test_runs_of_one_dataset_share_its_memory():
    site = Site(9)
    assert [site.open_run(name, dataset=dataset) for name, dataset in enumerate("aaabb")] == [True] * 4 + [None]


def test_weight_grows_with_the_meta_cells_and_the_sample():
    def estimate_weight(metacell_count, **parameters):
        spec = replace(create_record(0).request.spec, parameters=Parameters(**parameters))
        return estimate_footprint(spec, "rna", metacell_count).weight

    assert estimate_weight(1000) == estimate_weight(60_000) == 1
    assert min(estimate_weight(600_000), estimate_weight(60_000, sample_size=None)) > 1
