"""Records the results, releases and datasets of which a fault has destroyed both copies, and their recovery."""

import time
from contextlib import contextmanager, suppress
from typing import NamedTuple

from fedmatch.errors import FedmatchError
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.datasets import create_dataset_store, list_file_names, list_stored_directories, open_copies
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import create_release_store
from fedmatch.site.storage.runs import RunStorage


class _FileState(NamedTuple):
    copy_count: int = 0
    """Of the intact copies."""
    version: float = 0.0
    """The `received_at` of a release. An intact copy of an earlier delivery does not hold a correction."""


def _count_copies(status):
    return 0 if status.content is None else 2 - bool(status.damaged_paths)


def _count_dataset_copies(layout, directory_name):
    with suppress(FedmatchError, FileNotFoundError):
        dataset = open_copies(directories := [root / directory_name for root in layout.dataset_roots])
        store = create_dataset_store(layout, directories, dataset)
        return min(_count_copies(store.verify_file(name)) for name in list_file_names(dataset))
    return 0


def _verify_files(site):
    """Return the states by the name of a result or a release, and by a dataset's name and digest."""
    layout, states = load_layout(site.directory), {}
    for store in RunStorage(layout).result_store, create_release_store(layout):
        for status in map(store.verify_file, store.list_names()):
            states[status.name] = _FileState(_count_copies(status), getattr(status.content, "received_at", 0.0))
    for info in (registration.info for registration in list_all_registrations(layout)):
        # An incomplete withdrawal can be completed from the directories that it has not replaced yet.
        names = {directory.name for directory in list_stored_directories(layout).get(info.digest, ())}
        state = _FileState(max((_count_dataset_copies(layout, name) for name in names), default=0))
        states |= {info.digest: state, info.name: min(state, states.get(info.name, state))}
    return states


def record_intact_files(site, writer):
    """Write an `intact-files` event with the version of each file that has two intact copies. Return all states."""
    start_time, states = time.time(), _verify_files(site)
    versions = {name: state.version for name, state in states.items() if state.copy_count == 2}
    writer.write_event("intact-files", site=site.name, start_time=start_time, versions=versions)
    return states


@contextmanager
def record_losses(fault):
    """Write a `loss` event with the versions whose last copy the block has destroyed, and the files with one copy."""
    if fault.node.role != "site":
        yield
        return
    start_time, earlier_states = time.time(), record_intact_files(fault.node, fault.writer)
    yield
    states, versions = dict.fromkeys(earlier_states, _FileState()) | _verify_files(fault.node), {}
    for name, state in states.items():
        earlier = earlier_states.get(name, _FileState(copy_count=2))  # A serving site writes files during the block.
        if earlier.copy_count and (not state.copy_count or state.version < earlier.version):
            versions[name] = earlier.version
    fields = {"versions": versions, "damaged_names": [name for name in states if states[name].copy_count == 1]}
    fault.writer.write_event("loss", site=fault.node.name, start_time=start_time, **fields)
