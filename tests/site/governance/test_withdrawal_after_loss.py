"""Withdrawals at a site that has lost both copies of a dataset."""

import numpy as np
import pytest

from fedmatch.cli.governance import remove_site_dataset
from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.export import load_result
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.governance.withdrawal import resume_withdrawals
from fedmatch.site.storage.catalog import find_registration, register_dataset, restore_dataset
from fedmatch.site.storage.datasets import list_stored_directories, open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.tombstones import list_withdrawals
from tests.archives.archive import extract_archive
from tests.datasets.preparation.fixtures import generate_counts
from tests.site.sites import create_site, prepare_counts, remove_servers


@pytest.mark.parametrize("is_repeated", [False, True])
def test_lost_predecessor_fails_no_withdrawal_and_is_searched_when_it_returns(tmp_path, is_repeated):
    archive = extract_archive(tmp_path / "archive", "0.3.0")
    layout, run_id = remove_servers(load_layout(archive.get_node_directory("rna"))), archive.run_ids["released"]
    first = find_registration(layout, "cells")
    dataset = open_dataset(layout, first.info.digest)
    donors, expected_count = dataset.donor_names[:2], np.count_nonzero(dataset.cell_donors[:] > 1)
    withdraw_site_donor(layout.directory, "cells", donors[0])
    register_dataset(layout, "cells", first.source, first.options, thread_count=1)
    directories = list_stored_directories(layout)[first.info.digest]
    backups = [directory.rename(tmp_path / f"backup-{index}") for index, directory in enumerate(directories)]
    withdraw_site_donor(layout.directory, "cells", donors[1])
    assert not count_pending_erasures(layout)
    for backup, directory in zip(backups, directories, strict=True):
        backup.rename(directory)
    assert count_pending_erasures(layout)
    with pytest.raises(UnavailableError, match="site withdraw"):
        load_result(layout.directory, run_id)
    if is_repeated:
        withdraw_site_donor(layout.directory, "cells", donors[1])
    else:
        resume_withdrawals(layout)
        complete_erasures(layout)
    assert load_result(layout.directory, run_id).n_obs == expected_count
    assert not count_pending_erasures(layout)


@pytest.fixture
def layout(tmp_path):
    layout = remove_servers(create_site(tmp_path))
    prepare_counts(layout, "blood", generate_counts(1200)[0], donor=[f"P{index % 8}" for index in range(1200)])
    return layout


def corrupt_both_copies(layout, digest, pattern):
    for directory in list_stored_directories(layout)[digest]:
        for path in directory.glob(pattern):
            path.write_bytes(b"corrupt")


def test_corrupt_predecessor_is_reported_because_its_files_may_hold_the_donor(layout, capsys):
    digest = find_registration(layout, "blood").info.digest
    withdraw_site_donor(layout.directory, "blood", "P0")
    corrupt_both_copies(layout, digest, "*.json")
    with pytest.raises(InputError, match="could not be searched"):
        withdraw_site_donor(layout.directory, "blood", "P1")
    assert str(layout.directory) not in capsys.readouterr().out
    remove_site_dataset(digest, layout.directory)
    withdraw_site_donor(layout.directory, "blood", "P1")


def test_withdrawal_from_an_unreadable_dataset_names_it_and_is_resumed(layout):
    registration = find_registration(layout, "blood")
    corrupt_both_copies(layout, registration.info.digest, "*")
    with pytest.raises(UnavailableError, match=r"dataset blood .* prepares it again") as error:
        withdraw_site_donor(layout.directory, "blood", "P0")
    assert str(layout.directory) not in str(error.value)
    restore_dataset(layout, registration, thread_count=1)
    resume_withdrawals(layout)
    assert [withdrawal.donor for withdrawal in list_withdrawals(layout)] == ["P0"]


def test_dataset_that_cannot_be_redacted_gets_a_successor_and_names_the_remedy(layout):
    digest = find_registration(layout, "blood").info.digest
    corrupt_both_copies(layout, digest, "cell_components.npy")
    with pytest.raises(UnavailableError, match=f"dataset blood .*site remove-dataset {digest}") as error:
        withdraw_site_donor(layout.directory, "blood", "P0")
    assert str(layout.directory) not in str(error.value)
    assert find_registration(layout, "blood").info.digest != digest
    remove_site_dataset(digest, layout.directory)
    assert not count_pending_erasures(layout)
