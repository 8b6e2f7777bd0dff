"""A site whose mirror accepts no write acknowledges nothing that only one disk holds, and still starts."""

import errno
import os
from contextlib import contextmanager
from pathlib import Path

import pytest

from fedmatch.protocol import messages
from fedmatch.protocol.releases import ReleaseContent, decode_release_request
from fedmatch.protocol.spec import CellFilter
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.releases import write_release
from fedmatch.site.storage.sender import DatasetSender
from fedmatch.site.storage.tombstones import write_run_tombstone
from tests.site.daemon.serving_site import fill_mirror


@contextmanager
def fail_below(directory, function_name, error_number):
    """Make `os.function_name` fail for the paths below `directory`."""
    function = getattr(os, function_name)

    def call_or_fail(path, *arguments, **options):
        if Path(path).is_relative_to(directory):
            raise OSError(error_number, os.strerror(error_number))
        return function(path, *arguments, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, function_name, call_or_fail)
        yield


def test_run_finishes_only_with_both_copies_of_its_result(sites):
    record = sites.read_record()
    first_path, second_path = sites.protein.host.storage.result_store.get_paths(record.run_id)
    second_path.unlink()
    with fail_below(second_path.parent, "replace", errno.ENOSPC):
        assert "No space left" in sites.protein.send_message(messages.Finish(record)).reason
    assert sites.protein.send_message(messages.Finish(record)) == messages.Finished(record.commits[-1].version)
    assert second_path.read_bytes() == first_path.read_bytes()


def test_start_adds_the_second_copy_of_a_result_of_the_previous_release(sites):
    store = sites.protein.host.storage.result_store
    store.get_paths(run_id := sites.archive.run_ids["released"])[1].unlink()
    sites.start_site("protein")
    assert store.verify_file(run_id).content is not None
    assert store.verify_file(run_id).damaged_paths == ()


def test_filter_is_frozen_only_with_every_copy_of_its_masks(sites):
    layout, cell_filter = sites.rna.layout, CellFilter("label", ("B naive",))
    registration = find_registration(layout, "cells")
    sender = DatasetSender(layout, registration, open_dataset(layout, registration.info.digest))
    old_paths = set(layout.mirror_directory.rglob("masks-*"))
    for _ in range(2):
        with fail_below(layout.mirror_directory, "replace", errno.ENOSPC), pytest.raises(OSError, match="No space"):
            sender.freeze_filter(cell_filter)
    sender.freeze_filter(cell_filter)
    assert set(layout.mirror_directory.rglob("masks-*")) > old_paths


def test_site_starts_on_a_full_mirror_after_a_failed_delivery(sites):
    layout, request = sites.protein.layout, decode_release_request(sites.request_key("labels", "label").signed_release)
    with fill_mirror(layout):
        with pytest.raises(OSError, match="No space"):
            write_release(layout, request, ReleaseContent(b"labels"))
        sites.start_site("protein")
        sites.protein.host.poll_replay_requests()
        assert not sites.protein.host.ledger.read_record(request.run_id).deliveries
    sites.protein.host.poll_replay_requests()
    assert sites.protein.host.ledger.read_record(request.run_id).deliveries


def test_site_starts_on_a_read_only_mirror_after_a_removal(sites):
    layout, run_id = sites.protein.layout, sites.archive.run_ids["released"]
    write_run_tombstone(layout, run_id)
    with fail_below(layout.mirror_directory, "unlink", errno.EROFS):
        sites.start_site("protein")
        assert run_id in sites.protein.host.storage.list_run_ids()
    sites.protein.host.poll_replay_requests()
    assert run_id not in sites.protein.host.storage.list_run_ids()
