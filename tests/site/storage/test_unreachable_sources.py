"""Only a source that is known to be gone counts as deleted, and no stored path needs the working directory."""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedmatch.errors import InputError
from fedmatch.site.governance.inventory import list_dataset_statuses
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.storage.source_check import check_source_is_unchanged, detach_source, list_reimportable_names
from tests.site.commands.steward import NAME, Steward, create_cells


@pytest.fixture
def steward(tmp_path):
    return Steward(tmp_path)


def test_source_in_an_inaccessible_directory_is_not_deleted(steward, monkeypatch):
    steward.prepare_files(path := steward.write_source(create_cells()))
    labels, read_status = steward.read_labels(), os.stat

    def deny_source(target, *arguments, **options):
        if target in (path, str(path)):
            raise PermissionError(13, "Permission denied", str(path))
        return read_status(target, *arguments, **options)

    monkeypatch.setattr(os, "stat", deny_source)
    with pytest.raises(InputError, match=f"cannot compare the source.*Permission denied.*detach-source {NAME}"):
        steward.read_labels()
    assert not list_reimportable_names(steward.layout)
    detach_source(steward.layout, NAME)
    assert steward.read_labels() == labels


def test_source_on_an_unmounted_volume_is_not_deleted(steward):
    version = steward.prepare_files(path := steward.write_source(create_cells()))
    path.unlink()
    check_source_is_unchanged(steward.layout, version)
    (batch,) = version.manifest.batches
    origin = replace(
        batch.origin, files=tuple(replace(item, mount_point=str(path.parent)) for item in batch.origin.files)
    )
    version = replace(version, manifest=replace(version.manifest, batches=(replace(batch, origin=origin),)))
    with pytest.raises(InputError, match="is not mounted"):
        check_source_is_unchanged(steward.layout, version)


def test_edit_of_a_relative_source_is_listed_after_the_working_directory_is_renamed(steward, monkeypatch):
    path = steward.write_source(cells := create_cells())
    (directory := steward.directory / "analysis").mkdir()
    monkeypatch.chdir(directory)
    steward.prepare_files(Path("..", path.name))
    directory.rename(steward.directory / "renamed")
    policy = load_policy(steward.layout.policy_path)
    assert list_dataset_statuses(steward.layout, policy)[0].source_problem is None
    steward.write_source(cells[1:])
    assert f"{path} has changed" in list_dataset_statuses(steward.layout, policy)[0].source_problem
