"""A restored site repeats its withdrawals from their keys, which the servers return in any order."""

import re
import shutil
from contextlib import closing, nullcontext, suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol.messages import Withdrawals
from fedmatch.replication.ledger import Ledger
from fedmatch.site.daemon.catch_up import CatchUp
from fedmatch.site.daemon.erasures import ErasureWorker
from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.donors.tokens import GENERATION_SCOPE, PERSON_SCOPE, read_withdrawal_keys
from fedmatch.site.export import load_result
from fedmatch.site.governance import staleness
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.withdrawal import repeat_withdrawals
from fedmatch.site.state.identity import end_restored_state
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.storage.continuity import invalidate_ctime_marker
from fedmatch.transport.config import ServerAddress
from fedmatch.transport.membership import MembershipStore
from tests.site.donors.runs import store_run
from tests.site.governance.cohorts import (
    ALL_COUNTS,
    REMAINING_COUNTS,
    SWAPPED_IDS,
    create_other_cohort,
    rename_donors,
)


def copy_site(site):
    """Like a backup, the copy has the site's secret."""
    load_site_secret(site.layout)
    end_restored_state(layout := load_layout(shutil.copytree(site.layout.directory, site.directory / "backup")))
    return layout


def restore_site(site, backup):
    """Return the keys at the servers."""
    keys, site.layout = read_withdrawal_keys(site.layout), backup
    return sorted(keys)


def apply_keys(site, keys):
    """The keys arrive one by one. One of an unknown dataset waits for a person's key."""
    for count in range(1, len(keys) + 1):
        with suppress(InputError) if count < len(keys) else nullcontext():
            repeat_withdrawals(site.layout, keys[:count])
        complete_erasures(site.layout)


@pytest.mark.parametrize("order", [1, -1])
def test_restored_site_repeats_several_withdrawals_without_its_steward(site, cohort, monkeypatch, order):
    site.prepare_cells("blood", cohort)
    backup = copy_site(site)
    for donor in ("P0", "P1"):
        site.withdraw_donor("blood", donor)
    keys = restore_site(site, backup)
    monkeypatch.setattr(staleness, "_ask_holders", lambda *_: {"hub": Withdrawals(frozenset(keys))})
    with pytest.raises(UnavailableError, match="it lacks"):
        staleness.check_site_is_current(site.layout)
    apply_keys(site, keys[::order])
    assert site.count_cells("blood") == [0, 0, 200, 200, 200, 200]
    assert site.read_stored_cells("blood") == site.read_cells("blood")
    staleness.check_site_is_current(site.layout)


def test_person_is_erased_from_a_backup_without_the_named_dataset_and_the_link(site, cohort):
    site.prepare_cells("blood", cohort)
    backup = copy_site(site)
    site.run_command("remove-dataset", "blood")
    site.prepare_cells("biopsies", rename_donors(create_other_cohort()), cohort="trial", donor_map={"S1": ["P1"]})
    site.withdraw_donor("biopsies", "S1")
    apply_keys(site, [key for key in restore_site(site, backup) if key.dataset_digest == PERSON_SCOPE])
    assert site.count_cells("blood") == REMAINING_COUNTS
    site.prepare_cells("relapses", rename_donors(create_other_cohort(2)), cohort="trial")
    assert site.count_cells("relapses") == REMAINING_COUNTS


@pytest.mark.parametrize("order", [1, -1])
def test_key_of_a_pool_does_not_withdraw_its_other_member(site, cohort, order):
    site.prepare_cells("blood", cohort)
    pooled = rename_donors(cohort, ["A", "A", "P2", "P3", "P4", "P5"])
    site.prepare_cells("pooled", pooled, donor_map={"A": ["P0", "P1"]})
    backup = copy_site(site)
    site.withdraw_donor("blood", "P1")
    apply_keys(site, (keys := restore_site(site, backup))[::order])
    assert (site.count_cells("blood"), site.count_cells("pooled")) == (REMAINING_COUNTS, [0, 0, 200, 200, 200, 200])
    assert sorted(read_withdrawal_keys(site.layout)) == keys


def test_notice_of_a_run_alone_erases_the_cells_of_its_dataset(site, cohort):
    digest = site.prepare_cells("blood", cohort).info.digest
    backup = copy_site(site)
    site.withdraw_donor("blood", "P1")
    apply_keys(site, [key for key in restore_site(site, backup) if key.dataset_digest == digest])
    assert site.count_cells("blood") == REMAINING_COUNTS


def test_dataset_whose_donors_were_assigned_after_the_backup_exports_nothing_until_they_are_again(site, cohort):
    run_id = store_run(site.layout, "blood", site.prepare_cells("blood", cohort, donor_column=None).info.digest)
    backup = copy_site(site)
    site.withdraw_donor("blood", "P1", donor_column="donor")
    remaining_names = list(load_result(site.layout.directory, run_id).obs_names)
    apply_keys(site, restore_site(site, backup))
    with pytest.raises(UnavailableError, match="repeat `fedmatch site donors assign`"):
        load_result(site.layout.directory, run_id)
    site.run_command("donors", "assign", "blood", "--donor-column", "donor")
    assert list(load_result(site.layout.directory, run_id).obs_names) == remaining_names
    assert len(remaining_names) == sum(REMAINING_COUNTS)


def test_lost_assignment_is_not_replaced_by_another_column_or_a_dataset_without_donors(site, cohort):
    cohort.obs["sample"] = rename_donors(cohort).obs["donor"]
    site.prepare_cells("blood", cohort, donor_column=None)
    backup = copy_site(site)
    site.withdraw_donor("blood", "P1", donor_column="donor")
    apply_keys(site, restore_site(site, backup))
    for name in ("blood", "copy"):
        with pytest.raises(InputError, match="the original --donor-column"):
            site.prepare_source(name, site.directory / "blood.h5ad", donor_column=None, min_metacell_size=12)
    with pytest.raises(InputError, match="the original --donor-column"):
        site.run_command("donors", "assign", "blood", "--donor-column", "sample")
    site.run_command("donors", "assign", "blood", "--donor-column", "donor")
    assert site.count_cells("blood") == REMAINING_COUNTS
    site.prepare_cells("other", create_other_cohort(), donor_column=None, unrelated_names=["blood"])


def test_keys_reveal_no_id_and_differ_between_sites(site, cohort, tmp_path):
    keys = []
    for item in site, type(site)(tmp_path / "other"):
        item.prepare_cells("blood", cohort)
        item.withdraw_donor("blood", "P1")
        keys += (key for key in read_withdrawal_keys(item.layout) if key.dataset_digest == PERSON_SCOPE)
    assert len(set(keys)) == 2


@pytest.fixture
def outdated_site(site, cohort):
    """A site that was restored from before the correction of a swap, after which P1 has withdrawn."""
    site.prepare_cells("blood", rename_donors(cohort, SWAPPED_IDS))
    backup = copy_site(site)
    site.prepare_cells("blood", cohort, reassigns_donors=True)
    site.withdraw_donor("blood", "P1")
    site.server_keys = restore_site(site, backup)
    return site


def test_site_that_has_lost_a_reassignment_sends_and_erases_nothing_until_it_is_repeated(outdated_site, monkeypatch):
    site, keys = outdated_site, outdated_site.server_keys
    layout, tracker = site.layout, RestrictionTracker(site.layout, lambda: None)
    with closing(Ledger(layout.data_directory)) as ledger:
        config = replace(layout.config, servers=(ServerAddress("hub", "https://127.0.0.1:8443"),))
        catch_up = CatchUp(layout, "north", ledger, MembershipStore(layout.directory, config), tracker)
        catch_up.reported_withdrawals.update(keys)
        host = SimpleNamespace(registry=SimpleNamespace(suspended_digests=set()))
        with pytest.raises(InputError, match="--reassign-donors"):
            ErasureWorker(layout, host, catch_up, lambda: None)._repeat_withdrawals(set(keys))
        catch_up.set_local_withdrawals(read_withdrawal_keys(layout))
        catch_up.store_progress(has_applied_withdrawals=True)
        assert not catch_up.has_withdrawals
    (site.directory / "blood.h5ad").rename(path := site.directory / "corrected.h5ad")
    with pytest.raises(InputError, match="--reassign-donors"):
        site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood") == ALL_COUNTS and not list_withdrawals(layout)
    monkeypatch.setattr(staleness, "_ask_holders", lambda *_: {"hub": Withdrawals(frozenset(keys))})
    layout.policy_path.write_text("format_version = 2\nmin_metacell_donors = 1\n")
    options = "--name", "blood", "--side", "protein", "--donor-column", "donor", "--lineages", "none"
    site.run_command("prepare", path, *options, "--reassign-donors")
    repeat_withdrawals(layout, keys)
    complete_erasures(layout)
    assert site.count_cells("blood", 0) == site.count_cells("blood") == REMAINING_COUNTS
    staleness.check_site_is_current(layout)


def test_site_that_has_lost_a_link_erases_nothing_until_it_is_repeated(site, cohort, monkeypatch):
    site.prepare_cells("blood", cohort)
    backup, link = copy_site(site), ("donors", "link", "default:P0", "default:P1")
    site.run_command(*link)
    keys = restore_site(site, backup)
    invalidate_ctime_marker(site.layout.directory)
    monkeypatch.setattr(staleness, "_ask_holders", lambda *_: {"hub": Withdrawals(frozenset(keys))})
    with pytest.raises(InputError, match="site donors link"):
        site.withdraw_donor("blood", "P0")
    assert site.count_cells("blood") == ALL_COUNTS
    site.run_command(*link)
    site.withdraw_donor("blood", "P0")
    assert site.count_cells("blood") == [0, 0, *ALL_COUNTS[2:]]


def test_confirmation_lists_the_persons_and_accepts_a_lost_reassignment(outdated_site, capsys):
    site, keys = outdated_site, outdated_site.server_keys
    with pytest.raises(InputError):
        repeat_withdrawals(site.layout, keys)
    site.run_command("remove-dataset", "blood")
    site.run_command("confirm-withdrawals", "--yes")
    assert "has lost a --reassign-donors" in capsys.readouterr().out
    assert [key.dataset_digest for key in read_withdrawal_keys(site.layout)] == [GENERATION_SCOPE]
    repeat_withdrawals(site.layout, keys)
    site.run_command("confirm-withdrawals")
    assert re.findall(r"  donor (.*)", capsys.readouterr().out) == ["'P1' of cohort default"]


def test_restored_site_asks_for_lost_reassignments_before_it_has_served(outdated_site, monkeypatch):
    site = outdated_site
    invalidate_ctime_marker(site.layout.directory)
    monkeypatch.setattr(staleness, "_ask_holders", lambda *_: {"hub": Withdrawals(frozenset(site.server_keys))})
    (site.directory / "blood.h5ad").unlink()
    with pytest.raises(InputError, match="restored from before a correction"):
        site.withdraw_donor("blood", "P0")
    assert site.count_cells("blood") == ALL_COUNTS
