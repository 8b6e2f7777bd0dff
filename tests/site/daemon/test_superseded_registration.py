import shutil

import pytest

from fedmatch.errors import InputError
from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.governance.inventory import list_required_actions
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.restriction_keys import Kind, create_dataset_restriction
from fedmatch.site.storage.catalog import find_registration, list_registrations, register_dataset
from fedmatch.site.storage.supersessions import mark_superseded


def test_dataset_that_the_servers_know_as_superseded_is_named_until_it_is_prepared_again(sites):
    layout, original = sites.rna.layout, sites.rna.prepare_dataset("cells")

    def read_state():
        tracker = RestrictionTracker(layout, lambda: None)
        tracker.add_reported_keys([create_dataset_restriction(Kind.SUPERSESSION, original.key).encode_key()])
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
        register_dataset(
            layout, "cells", original.source, original.options, thread_count=1, predecessor_digest=original.info.digest
        )
