"""A restored site repeats a withdrawal from its tokens, which the servers return in any order."""

import shutil
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest

from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.protocol.restrictions import (
    RegistrationRemoval,
)
from fedmatch.replication.ledger import Ledger
from fedmatch.site.daemon.catch_up import CatchUp
from fedmatch.site.daemon.erasures import ErasureWorker
from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.governance.confirmation import read_withdrawal_keys
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.removal import remove_dataset
from fedmatch.site.governance.restriction_keys import create_dataset_restriction
from fedmatch.site.governance.withdrawal import repeat_withdrawal
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.transport.membership import MembershipStore
from tests.site.governance.cohorts import CELL_COUNT, REMAINING_COUNTS, get_persons


def withdraw_and_restore(site):
    """Return the keys of the withdrawal of P1 from the dataset "study", which the site has then lost."""
    backup = load_layout(shutil.copytree(site.layout.directory, site.directory / "backup"))
    site.withdraw_donor("study", "P1")
    keys, site.layout = read_withdrawal_keys(site.layout), backup
    return keys


def repeat_withdrawals(site, keys):
    for key in keys:
        repeat_withdrawal(site.layout, key.dataset_digest, key.token)
        complete_erasures(site.layout)


def test_every_specimen_is_erased_again_without_the_named_dataset(site, cohort):
    cohort.obs["specimen"] = cohort.obs["donor"] + np.where(np.arange(CELL_COUNT) < 600, "-a", "-b")
    site.prepare_cells("study", cohort)
    site.prepare_cells("sections", cohort, donor_column="specimen")
    keys = withdraw_and_restore(site)
    remove_dataset(site.layout, "study")
    repeat_withdrawals(site, sorted(keys))
    assert site.count_cells("sections") == REMAINING_COUNTS


@pytest.mark.parametrize("is_reversed", [False, True])
def test_id_of_a_pool_does_not_erase_its_other_member_in_a_repetition(site, cohort, is_reversed):
    cohort.obs["pool"] = [f"pool{person // 2}" for person in get_persons(cohort)]
    site.prepare_source("study", path := site.write_source("study", cohort))
    options = SourceOptions(exclusions=(Exclusion("donor", ("P0",)),))
    site.prepare_source("cases", path, donor_column="pool", source=options)
    keys = withdraw_and_restore(site)
    repeat_withdrawals(site, sorted(keys, reverse=is_reversed))
    assert site.count_cells("study") == REMAINING_COUNTS
    assert read_withdrawal_keys(site.layout) == keys


def test_tokens_are_restored_after_the_steward_has_named_another_dataset(site, cohort):
    site.prepare_cells("study", cohort)
    site.prepare_cells("copy", cohort[:, 1:])
    keys = withdraw_and_restore(site)
    site.withdraw_donor("copy", "P1")
    repeat_withdrawals(site, sorted(keys))
    assert site.count_cells("study", 0) == site.count_cells("copy", 0) == REMAINING_COUNTS
    assert read_withdrawal_keys(site.layout) >= keys


def test_withdrawal_is_repeated_before_the_removal_of_its_dataset(site, cohort):
    removal = create_dataset_restriction(RegistrationRemoval, site.prepare_cells("study", cohort).key)
    (key,) = withdraw_and_restore(site)
    layout, tracker = site.layout, RestrictionTracker(site.layout, lambda: None)
    with closing(Ledger(layout.data_directory)) as ledger:
        catch_up = CatchUp(layout, "north", ledger, MembershipStore(layout.directory, layout.config), tracker)
    catch_up.reported_withdrawals.add(key)
    tracker.add_reported_restrictions([removal])
    assert tracker.has_unapplied_keys
    host = SimpleNamespace(registry=SimpleNamespace(suspended_digests=set()))
    ErasureWorker(layout, host, catch_up, lambda: None)._repeat_withdrawal(key)
    tracker.follow_files(is_caught_up=False, is_confirmed=False)
    assert read_withdrawal_keys(layout) == {key}
    assert not list_registrations(layout) and not tracker.has_unapplied_keys
