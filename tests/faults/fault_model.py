"""Keeps overlapping faults from destroying every copy of a confirmed write, which the guarantees exclude.

A write is confirmed by a server and both sites, or by all its servers and one site. A withdrawal is confirmed by the
site and most of its servers. A fault that would complete such a set of losses waits; no other fault does.
"""

import math
import re
from typing import NamedTuple

from fedmatch.protocol.placement import COPY_COUNT
from tests.faults.history import LEDGER_LOSS, RECOVERY_SECONDS

_SERVER_STATE_LOSS = re.compile("rebuilt|restored|lost-server")
"""The faults that also replace the withdrawals in a server's node directory."""
_SITE_LOSS = re.compile("disk-and-mirror|^lost-disks-|^old-backups-|^restore-after-")
"""The faults and scenarios that replace both disks of a site."""
_ONE_SITE_SCENARIO = re.compile("^lost-disks-|^restore-after-")
"""Each has two sites, of which either one loses its disks."""


class _Fault(NamedTuple):
    kind: str
    role: str
    name: str

    @property
    def is_site_loss(self):
        return self.role == "site" and bool(_SITE_LOSS.search(self.kind))

    @property
    def is_server_state_loss(self):
        return self.role == "server" and bool(_SERVER_STATE_LOSS.search(self.kind))

    @property
    def is_ledger_loss(self):
        is_lost = self.is_server_state_loss or self.kind == "lost-ledgers" or LEDGER_LOSS.search(self.kind)
        return self.role == "server" and bool(is_lost)


def _can_destroy_every_copy(faults, server_count):
    holder_count = min(server_count, COPY_COUNT)
    site_losses = [fault for fault in faults if fault.is_site_loss]
    lost_sides = {fault.name.partition("-")[0] for fault in site_losses}
    is_one_scenario = len(site_losses) == 2 and all(_ONE_SITE_SCENARIO.search(fault.kind) for fault in site_losses)
    lost_ledgers = {fault.name for fault in faults if fault.is_ledger_loss}
    lost_states = {fault.name for fault in faults if fault.is_server_state_loss}
    # A server without any fault has copied what the sites have confirmed.
    faulty_servers = {fault.name for fault in faults if fault.role == "server"}
    if len(lost_sides) == 2 and not is_one_scenario and lost_ledgers and len(faulty_servers) >= holder_count:
        return True
    return bool(lost_sides) and (len(lost_ledgers) >= holder_count or len(lost_states) > holder_count // 2)


class FaultModel:
    """A node counts as faulty until `RECOVERY_SECONDS` after its fault. A further fault prolongs an earlier loss."""

    def __init__(self):
        self._end_times = {}

    def _list_recent_faults(self, now):
        return {fault for fault, end_time in self._end_times.items() if now < end_time + RECOVERY_SECONDS}

    def allows_fault(self, kind, nodes, server_count, now):
        new_faults = {_Fault(kind, node.role, node.name) for node in nodes}
        if not any(fault.is_site_loss or fault.is_ledger_loss for fault in new_faults):
            return True
        return not _can_destroy_every_copy(self._list_recent_faults(now) | new_faults, server_count)

    def start_fault(self, kind, nodes, now):
        names = {node.name for node in nodes}
        self._end_times = {
            fault: math.inf if fault.name in names else self._end_times[fault]
            for fault in self._list_recent_faults(now)
        }
        self._end_times |= {_Fault(kind, node.role, node.name): math.inf for node in nodes}

    def end_fault(self, name, now):
        self._end_times |= {fault: now for fault in self._end_times if fault.name == name}
