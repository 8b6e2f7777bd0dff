"""Records the results, releases and datasets of which a fault has destroyed both copies."""

import time
from contextlib import contextmanager, suppress

from fedmatch.errors import FedmatchError
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.datasets import create_dataset_store, get_dataset_directories, list_file_names, open_copies
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import create_release_store
from fedmatch.site.storage.runs import RunStorage


def _is_dataset_intact(layout, digest):
    with suppress(FedmatchError, FileNotFoundError):
        dataset = open_copies(directories := get_dataset_directories(layout, digest))
        store = create_dataset_store(layout, directories, dataset)
        return all(store.verify_file(name).content for name in list_file_names(dataset))
    return False


def _verify_files(node):
    """Return whether a copy is intact, by the name of a result or a release, and by a dataset's name and digest."""
    layout = load_layout(node.directory)
    stores = RunStorage(layout).result_store, create_release_store(layout)
    states = {name: store.read_file(name) is not None for store in stores for name in store.list_names()}
    for info in (registration.info for registration in list_all_registrations(layout)):
        states[info.digest] = _is_dataset_intact(layout, info.digest)
        states[info.name] = states.get(info.name, True) and states[info.digest]
    return states


@contextmanager
def record_losses(fault):
    """Write a `loss` event with what has no intact copy after the block."""
    if fault.node.role != "site":
        yield
        return
    start_time, states = time.time(), dict.fromkeys(_verify_files(fault.node), False)
    yield
    names = [name for name, is_intact in (states | _verify_files(fault.node)).items() if not is_intact]
    fault.writer.write_event("loss", site=fault.node.name, start_time=start_time, names=names)
