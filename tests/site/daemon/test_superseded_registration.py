from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.governance.inventory import list_required_actions
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.restriction_keys import Kind, create_dataset_restriction
from fedmatch.site.storage.catalog import find_registration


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
