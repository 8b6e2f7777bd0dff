import time

import msgspec
import pytest

from fedmatch.site.daemon.scrubber import Scrubber
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import create_content_store
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.transport.config import NodeConfig


class Item(msgspec.Struct):
    value: int


def write_files(stores, values):
    for store in stores:
        for value in values:
            store.write_file(str(value), Item(value))


@pytest.fixture
def stores(tmp_path):
    layout = SiteLayout(tmp_path, NodeConfig(mirror_directory="mirror"))
    stores = [create_content_store(layout, kinds.RESULTS._replace(name=name), Item) for name in ("first", "second")]
    write_files(stores, range(10))
    return stores


@pytest.mark.parametrize("is_serving", [False, True])
def test_copy_that_changes_alone_is_verified_before_older_and_newer_files(stores, is_serving):
    scrubber = Scrubber(stores)
    if is_serving:
        scrubber.scan_files()
    time.sleep(1.1)
    stores[1].get_paths("5")[0].write_bytes(b"corrupt")
    write_files(stores, range(10, 20))
    scrubber.scan_files()
    assert any(scrubber.verify_next_files() for _ in range(3))
    assert stores[1].verify_file("5").damaged_paths == ()


def test_full_pass_reaches_every_file(stores):
    for store in stores:
        for name in store.list_names():
            store.get_paths(name)[1].write_bytes(b"corrupt")
    scrubber = Scrubber(stores)
    scrubber.scan_files()
    assert [scrubber.verify_next_files() for _ in range(21)] == [True] * 20 + [False]


def test_volume_that_is_mounted_late_is_verified_although_no_file_has_changed(stores, tmp_path, monkeypatch):
    stores[1].get_paths("5")[1].write_bytes(b"corrupt")
    (tmp_path / "mirror").rename(tmp_path / "volume")
    later_time = time.time() + 3600
    monkeypatch.setattr(time, "time", lambda: later_time)
    scrubber = Scrubber(stores)
    scrubber.restore_missing_copies()
    scrubber.scan_files()
    assert not any(scrubber.verify_next_files() for _ in range(20))
    (tmp_path / "mirror").rename(tmp_path / "hidden")
    (tmp_path / "volume").rename(tmp_path / "mirror")
    scrubber.scan_files()
    assert sum(scrubber.verify_next_files() for _ in range(20)) == 1
