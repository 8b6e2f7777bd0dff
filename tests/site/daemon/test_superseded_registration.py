import shutil
from functools import partial

import pytest

from fedmatch.errors import InputError
from fedmatch.protocol.restrictions import RegistrationSupersession
from fedmatch.site.commands.prepare import prepare_successor
from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.governance.inventory import list_required_actions
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.restriction_keys import create_dataset_restriction, read_dataset_restrictions
from fedmatch.site.storage.catalog import find_registration, list_registrations
from fedmatch.site.storage.supersessions import mark_superseded
from tests.site.governance.cohorts import Site, create_cohort


def test_dataset_that_the_servers_know_as_superseded_is_named_until_it_is_prepared_again(sites):
    layout, original = sites.rna.layout, sites.rna.prepare_dataset("cells")

    def read_state():
        tracker = RestrictionTracker(layout, lambda: None)
        tracker.add_reported_restrictions([create_dataset_restriction(RegistrationSupersession, original.key)])
        actions = list_required_actions(layout, load_policy(layout.policy_path))
        return bool(tracker.superseded_datasets), any("was superseded" in line for line in actions)

    assert sites.rna.prepare_dataset("cells").key == original.key
    assert read_state() == (True, True)
    sites.rna.prepare_dataset("cells")
    assert find_registration(layout, "cells").info == original.info
    assert read_state() == (False, False)


def test_another_source_changes_the_key_but_not_the_order_of_the_datasets(sites, tmp_path):
    original = sites.rna.prepare_dataset("first")
    sites.rna.prepare_dataset("second")
    corrected = sites.rna.prepare_dataset("first", shutil.copy(original.source, tmp_path / "corrected.h5ad"))
    assert corrected.list_keys() == [original.key, corrected.key]
    assert [item.info.name for item in list_registrations(sites.rna.layout)][-2:] == ["first", "second"]


def test_superseded_registration_gets_no_automatic_successor(sites):
    layout, original = sites.rna.layout, sites.rna.prepare_dataset("cells")
    mark_superseded(layout, original.key)
    with pytest.raises(InputError, match="changed after the site's backup"):
        prepare_successor(layout, "cells", thread_count=1)


@pytest.mark.parametrize("change", ["source", "floor"])
def test_withdrawn_dataset_is_superseded_only_once_its_successor_is_replaced(tmp_path, change):
    site = Site(tmp_path)
    prepare_source = partial(site.prepare_source, "blood", min_metacell_donors=3)
    original = prepare_source(site.write_source("blood", create_cohort()))
    restriction = create_dataset_restriction(RegistrationSupersession, original.key)
    site.withdraw_donor("blood", "P1")
    site.withdraw_donor("blood", "P2")
    prepare_source(original.source)
    assert restriction not in read_dataset_restrictions(site.layout)
    if change == "source":
        prepare_source(shutil.copy(original.source, tmp_path / "corrected.h5ad"))
    else:
        prepare_source(original.source, min_metacell_size=original.options.min_metacell_size + 1)
    assert restriction in read_dataset_restrictions(site.layout)


def test_withdrawn_dataset_is_superseded_by_a_successor_with_other_options(tmp_path):
    site = Site(tmp_path)
    prepare_source = partial(site.prepare_source, "blood", min_metacell_donors=3)
    original = prepare_source(path := site.write_source("blood", create_cohort()))
    moved_path = path.rename(tmp_path / "offline.h5ad")
    site.withdraw_donor("blood", "P1")
    prepare_source(moved_path.rename(path), min_metacell_size=original.options.min_metacell_size + 1)
    assert create_dataset_restriction(RegistrationSupersession, original.key) in read_dataset_restrictions(site.layout)
