import shutil

import pytest

from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.governance.removal import remove_dataset
from fedmatch.site.governance.restriction_keys import read_dataset_restrictions
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.supersessions import mark_superseded


def list_names_after_catch_up(backup, layout):
    (tracker := RestrictionTracker(backup, lambda: None)).add_reported_restrictions(
        restriction for restriction in read_dataset_restrictions(layout)
    )
    tracker.follow_files(is_caught_up=True, is_confirmed=False)
    return [item.info.name for item in list_registrations(backup)]


@pytest.mark.parametrize("is_restored", [False, True])
def test_removal_covers_the_backup_of_an_earlier_registration_of_its_digest(sites, tmp_path, is_restored):
    layout, original = sites.rna.layout, sites.rna.prepare_dataset("coarse", metacell_count=20)
    backup = load_layout(shutil.copytree(layout.directory, tmp_path / "backup"))
    if is_restored:
        mark_superseded(layout, original.key)
    else:
        sites.rna.prepare_dataset("coarse", metacell_count=20, lineages=("T", "NK", "B"))
    renewed = sites.rna.prepare_dataset("coarse", metacell_count=20)
    assert (renewed.info, renewed.key != original.key) == (original.info, True)
    remove_dataset(layout, "coarse")
    assert "coarse" not in list_names_after_catch_up(backup, layout)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a removal names only the versions that the site has")
def test_removal_covers_the_backup_of_a_successor_that_a_restore_has_lost(sites, tmp_path):
    sites.rna.prepare_dataset("coarse", metacell_count=20)
    restored = load_layout(shutil.copytree(sites.rna.layout.directory, tmp_path / "restored"))
    sites.rna.prepare_dataset("coarse", metacell_count=20, lineages=("T", "NK", "B"))
    remove_dataset(restored, "coarse")
    assert "coarse" not in list_names_after_catch_up(sites.rna.layout, restored)
