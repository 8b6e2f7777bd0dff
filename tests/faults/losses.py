"""Records the results, releases and datasets of which a fault has destroyed both copies, and their recovery."""

import time
from collections import Counter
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
    """The number of the intact copies."""
    version: float = 0.0
    """The `received_at` of a release. An intact copy of an earlier delivery does not hold a correction."""
    path_count: int = 0
    """The number of the existing copies, intact or not."""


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
            version, paths = getattr(status.content, "received_at", 0.0), store.get_paths(status.name)
            states[status.name] = _FileState(_count_copies(status), version, sum(path.exists() for path in paths))
    for info in (registration.info for registration in list_all_registrations(layout)):
        # An incomplete withdrawal can be completed from the directories that it has not replaced yet.
        counts = Counter(directory.name for directory in list_stored_directories(layout).get(info.digest, ()))
        candidates = (_FileState(_count_dataset_copies(layout, name), 0.0, counts[name]) for name in counts)
        state = max(candidates, default=_FileState())
        states |= {info.digest: state, info.name: min(state, states.get(info.name, state))}
    return states


def record_intact_files(site, writer):
    """Write an `intact-files` event with the version of each file that has two intact copies. Return all states."""
    start_time, states = time.time(), _verify_files(site)
    versions = {name: state.version for name, state in states.items() if state.copy_count == 2}
    writer.write_event("intact-files", site=site.name, start_time=start_time, versions=versions)
    return states


def _had_both_copies(earlier, state):
    """Whether both copies were intact in the state `earlier`, or the site has written the second one since."""
    return earlier.copy_count == 2 or earlier.path_count < state.path_count == 2


@contextmanager
def record_losses(fault):
    """Write a `loss` event with the versions whose last copy the block has destroyed.

    The block has destroyed one of two copies of its `damaged_names`. Its `single_copy_names` lacked a copy before.
    """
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
    fields = {"versions": versions, "damaged_names": [], "single_copy_names": []}
    for name, state in states.items():
        if not _had_both_copies(earlier_states.get(name, _FileState()), state):
            fields["single_copy_names"].append(name)
        elif state.copy_count == 1:
            fields["damaged_names"].append(name)
    fault.writer.write_event("loss", site=fault.node.name, start_time=start_time, **fields)
