"""A removal or a withdrawal while `backup` or `check` verifies the datasets of an intact site."""

import pytest

from fedmatch.deploy.backup import write_backup
from fedmatch.site.governance import inventory, verification
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.policy import Policy
from fedmatch.site.governance.removal import list_runs, remove_dataset, remove_runs
from fedmatch.site.storage.catalog import delete_registration, find_registration, list_registrations, write_registration
from fedmatch.site.storage.datasets import get_dataset_directories
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_archive
from tests.site.sites import commit_withdrawal


@pytest.fixture
def layout(tmp_path):
    return load_layout(extract_archive(tmp_path / "archive", "0.3.0").get_node_directory("rna"))


@pytest.fixture(params=["removal", "withdrawal", "incomplete withdrawal"])
def pending_erasures(request, layout, monkeypatch):
    """Erase from the dataset "cells" when its verification starts. The returned list is empty afterwards."""
    digest, erasures = find_registration(layout, "cells").info.digest, [request.param]

    def erase_and_get_directories(_, verified_digest):
        directories = get_dataset_directories(layout, verified_digest)
        if erasures and verified_digest == digest:
            if erasures.pop() == "removal":
                remove_runs(layout, [record.run_id for record in list_runs(layout)])
                remove_dataset(layout, "cells")
            else:
                commit_withdrawal(layout, "cells")
            if request.param == "incomplete withdrawal":
                return get_dataset_directories(layout, digest)
            complete_erasures(layout)
        return directories

    for module in (verification, inventory):
        monkeypatch.setattr(module, "get_dataset_directories", erase_and_get_directories)
    return erasures


def test_backup_reports_no_loss(layout, pending_erasures, tmp_path):
    assert (write_backup(layout.directory, tmp_path / "backup.zip").losses, pending_erasures) == ([], [])


def test_check_reports_no_loss(layout, pending_erasures):
    statuses = inventory.list_dataset_statuses(layout, Policy(), verifies_content=True)
    assert ([status.problem for status in statuses if not status.is_intact], pending_erasures) == ([], [])


def test_loss_after_a_withdrawal_is_reported(layout, tmp_path):
    digest = find_registration(layout, "cells").info.digest
    commit_withdrawal(layout, "cells")
    complete_erasures(layout)
    for directory in get_dataset_directories(layout, digest):
        (directory / "cell_order.npy").unlink()
    assert write_backup(layout.directory, tmp_path / "backup.zip").losses == [f"datasets/{digest}/cell_order.npy"]
    statuses = inventory.list_dataset_statuses(layout, Policy(), verifies_content=True)
    assert {status.digest for status in statuses if not status.is_intact} == {digest}


def test_removed_dataset_that_still_has_files_is_only_an_incomplete_erasure(layout):
    remove_runs(layout, [record.run_id for record in list_runs(layout)])
    complete_erasures(layout)
    remove_dataset(layout, "cells")
    problems = {status.problem for status in inventory.list_dataset_statuses(layout, Policy()) if not status.is_intact}
    assert problems == {"its removal is incomplete; repeat `fedmatch site remove-dataset`, or start the site"}


def test_dataset_that_is_registered_during_the_check_is_not_unregistered(layout, monkeypatch):
    registration = find_registration(layout, "cells")
    delete_registration(layout, "cells")

    def list_and_register(_):
        registrations = list_registrations(layout)
        write_registration(layout, registration)
        return registrations

    monkeypatch.setattr(inventory, "list_registrations", list_and_register)
    assert [status for status in inventory.list_dataset_statuses(layout, Policy()) if not status.is_intact] == []
