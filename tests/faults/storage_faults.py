"""Restores of backups, and losses of one of a site's two copies. Each function gets a `Fault`."""

import time
from dataclasses import replace

from tests.faults import disks
from tests.faults.collector import collect_audit_log
from tests.faults.history import REPAIR_TIMEOUT_SECONDS
from tests.faults.node_faults import replace_disks


def restore_backup(fault, backup_path):
    """Replace the directory of the node, which must be down. `backup_path` is None if `fedmatch backup` has failed."""
    if backup_path is not None:
        is_mirror_lost = fault.kind.endswith("and-mirror")
        if is_mirror_lost:
            collect_audit_log(fault.node.directory, fault.writer)
        keeps_mirror = fault.node.role == "site" and not is_mirror_lost
        fault.steward.restore_node(fault.node, backup_path, keeps_mirror=keeps_mirror)


def back_up_and_restore(fault):
    backup_path = fault.steward.back_up_node(fault.node)
    time.sleep(fault.generator.uniform(0.5, 5))
    with fault.keep_node_down():
        restore_backup(fault, backup_path)


def _wait_for_repair(fault, contents):
    deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
    while (names := disks.list_unrepaired_files(fault.node, contents)) and time.monotonic() < deadline:
        time.sleep(0.5)
    fault.writer.write_event("repair", site=fault.node.name, file_count=len(contents), unrepaired_files=names)


def corrupt_single_copies(fault):
    """Corrupt one copy of a file of each kind. In half of the cases `fedmatch check` runs before the site starts."""
    with fault.keep_node_down():
        contents = disks.corrupt_single_copies(fault.node, fault.generator)
        if fault.generator.random() < 0.5 and contents:
            fault.steward.check_damaged_site(fault.node)
    _wait_for_repair(fault, contents)


def lose_disks_in_turn(fault):
    """Lose the mirror and, once the site has written it again, the data directory."""
    with replace(fault, kind="empty-mirror").keep_node_down():
        contents = disks.read_mirrored_files(fault.node)
        disks.delete_mirror(fault.node)
    _wait_for_repair(fault, contents)
    replace_disks(replace(fault, kind="empty-disk", is_part=True))


STORAGE_FAULTS = {
    "restored-disk": (back_up_and_restore, ("site", "server")),
    "restored-disk-and-mirror": (back_up_and_restore, ("site",)),
    "corrupt-single-copies": (corrupt_single_copies, ("site",)),
    "empty-mirror": (lose_disks_in_turn, ("site",)),
}
