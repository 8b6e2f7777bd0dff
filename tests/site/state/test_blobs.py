import errno
import threading
from dataclasses import replace
from functools import partial

import msgspec
import pytest

from fedmatch.site.state.blobs import MirroredStore
from fedmatch.site.state.content import read_content, write_content


class Item(msgspec.Struct, frozen=True):
    values: frozenset[int]


ITEM = Item(frozenset({1}))
DAMAGES = {"deleted": lambda path: path.unlink(), "corrupt": lambda path: path.write_bytes(path.read_bytes()[:-1])}


@pytest.fixture
def store(tmp_path):
    roots = tmp_path / "data", tmp_path / "mirror"
    store = MirroredStore("items", roots, tmp_path / "items.lock", partial(read_content, content_type=Item))
    store.write_file("a", ITEM)
    return store


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("copy_index", [0, 1])
def test_one_damaged_copy_is_reported_and_repaired(store, damage, copy_index):
    path = store.get_paths("a")[copy_index]
    DAMAGES[damage](path)
    assert store.read_file("a") == ITEM
    assert store.repair_file("a").damaged_paths == (path,)
    assert read_content(path, Item) == ITEM
    assert not store.verify_file("a").damaged_paths


def test_a_lost_file_differs_from_an_absent_one(store):
    for path in store.get_paths("a"):
        DAMAGES["corrupt"](path)
    assert store.repair_file("a").is_lost
    store.delete_file("a")
    assert not store.repair_file("a").is_lost
    assert store.list_names() == []


def test_different_copies_are_replaced_by_their_merge(store):
    store = replace(store, merge_copies=lambda first, last: Item(first.values | last.values))
    write_content(store.get_paths("a")[0], Item(frozenset({2})))
    store.repair_file("a")
    assert [read_content(path, Item).values for path in store.get_paths("a")] == [{1, 2}, {1, 2}]


def test_a_read_error_is_not_a_loss(store):
    def raise_read_error(path):
        raise OSError(errno.EIO, "Input/output error")

    with pytest.raises(OSError, match="Input/output"):
        replace(store, read_copy=raise_read_error).read_file("a")


def test_a_repair_does_not_undo_a_deletion_in_progress(store):
    first_path, last_path = store.get_paths("a")
    thread = threading.Thread(target=store.repair_file, args=["a"])
    with store.exclude_repairs():
        first_path.unlink()
        thread.start()
        thread.join(0.2)
        last_path.unlink()
    thread.join()
    assert not store.has_file("a")
