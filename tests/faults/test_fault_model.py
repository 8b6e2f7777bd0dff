from types import SimpleNamespace

import pytest

from tests.faults.fault_model import FaultModel
from tests.faults.history import RECOVERY_SECONDS
from tests.faults.injector import ALL_FAULTS, MEMBERSHIP_CHANGES, VOLUME_KINDS
from tests.faults.membership_faults import MEMBERSHIP_SCENARIOS
from tests.faults.scenarios import SCENARIOS
from tests.faults.volume_faults import VOLUME_SCENARIOS

SERVERS = ("server-1", "server-2", "server-3")
BOTH_SITES = ("old-backups-after-cancellation", "protein-1", "rna-1", "server-1")
ONE_SITE = ("empty-disk-and-mirror", "rna-1")
EITHER_SITE = ("restore-after-withdrawal", "protein-2", "rna-2", "server-1")


def create_nodes(*names):
    return [SimpleNamespace(name=name, role="server" if name in SERVERS else "site") for name in names]


def create_model(*faults):
    model = FaultModel()
    for kind, *names in faults:
        model.start_fault(kind, create_nodes(*names), now=0)
    return model


@pytest.mark.parametrize(
    ("earlier_faults", "fault", "is_allowed"),
    [
        ([BOTH_SITES, ("stop", "server-2")], ("empty-disk", "server-3"), False),
        ([EITHER_SITE, ("stop", "server-2")], ("empty-disk", "server-3"), True),
        ([EITHER_SITE, ONE_SITE, ("stop", "server-2")], ("empty-disk", "server-3"), False),
        ([BOTH_SITES], ("empty-disk", "server-3"), True),
        ([BOTH_SITES, ("empty-disk", "server-2")], ("kill", "server-3"), True),
        ([ONE_SITE], ("lost-ledgers", "protein-2", "rna-2", *SERVERS), False),
        ([ONE_SITE, ("old-disk", "server-1"), ("kill", "server-2")], ("empty-disk", "server-3"), True),
        ([("empty-disk-rebuilt", "server-1"), ("restored-disk", "server-2")], ONE_SITE, False),
        ([("lost-ledgers", "protein-2", "rna-2", *SERVERS)], ("empty-disk", "rna-1"), True),
    ],
)
def test_only_a_loss_that_can_take_the_last_copy_waits(earlier_faults, fault, is_allowed):
    assert create_model(*earlier_faults).allows_fault(fault[0], create_nodes(*fault[1:]), 3, now=1) == is_allowed


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_loss_counts_until_the_node_has_had_time_to_catch_up(is_interrupted):
    model, nodes = create_model(ONE_SITE), create_nodes("protein-2", "rna-2", *SERVERS)
    model.end_fault("rna-1", now=5)
    if is_interrupted:
        model.start_fault("stop", create_nodes("rna-1"), now=6)
        model.end_fault("rna-1", now=8)
    assert not model.allows_fault("lost-ledgers", nodes, 3, now=4 + RECOVERY_SECONDS)
    assert model.allows_fault("lost-ledgers", nodes, 3, now=6 + RECOVERY_SECONDS) != is_interrupted
    assert model.allows_fault("lost-ledgers", nodes, 3, now=9 + RECOVERY_SECONDS)


@pytest.mark.parametrize("server_count", [1, 2, 3])
def test_every_kind_is_allowed_on_its_own(server_count):
    for kind, role in ALL_FAULTS + MEMBERSHIP_CHANGES + VOLUME_KINDS:
        names = ["server-1" if role == "server" else "rna-1"]
        if scenario := (SCENARIOS | VOLUME_SCENARIOS | MEMBERSHIP_SCENARIOS).get(kind):
            names = ["protein-1", "rna-1", *SERVERS[:server_count][: scenario.server_count]]
        assert FaultModel().allows_fault(kind, create_nodes(*names), server_count, now=0), kind
