"""Release 0.2.0 wrote backups without a list of their members, and audit entries without a checksum."""

import fnmatch
import json
import zipfile

import pytest

from fedmatch.deploy.backup import restore_backup
from fedmatch.errors import InputError
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_archive


@pytest.fixture
def archive(tmp_path):
    return extract_archive(tmp_path / "archive", "0.2.0")


def remove_member(archive, tmp_path, pattern):
    """Return the path of a backup without any copy of the first file that matches `pattern`."""
    with (
        zipfile.ZipFile(archive.directory / "expected" / "backup-rna.zip") as source,
        zipfile.ZipFile(tmp_path / "incomplete.zip", "w") as target,
    ):
        omitted_path = fnmatch.filter(source.namelist(), pattern)[0].partition("/")[2]
        manifest = json.loads(source.read("backup.json"))
        manifest["mirrored_paths"] = [path for path in manifest["mirrored_paths"] if path != omitted_path]
        target.writestr("backup.json", json.dumps(manifest))
        for member in source.namelist():
            if member.partition("/")[2] not in ("", omitted_path):
                target.writestr(member, source.read(member))
    return tmp_path / "incomplete.zip"


@pytest.mark.parametrize("pattern", ["data/audit/*", "data/releases/*"])
def test_backup_of_format_1_is_refused_without_a_declaration(archive, tmp_path, pattern):
    with pytest.raises(InputError, match=r"listed no members.* pass --accept-unverified"):
        restore_backup(remove_member(archive, tmp_path, pattern), tmp_path / "restored")
    assert not (tmp_path / "restored").exists()


@pytest.mark.parametrize(
    ("pattern", "loss"), [("node/catalog/cells.json", "the registration"), ("data/audit/*", "audit entries of run")]
)
def test_backup_of_format_1_without_a_file_is_reported(archive, tmp_path, pattern, loss):
    with pytest.raises(InputError, match=f"damaged.* it lacks {loss}"):
        restore_backup(remove_member(archive, tmp_path, pattern), tmp_path / "restored", accepts_unverified=True)


@pytest.mark.parametrize("disk", ["data", "mirror"])
def test_audit_entry_that_changes_after_the_migration_is_not_listed(archive, disk):
    layout = load_layout(archive.get_node_directory("rna"))
    expected = list(read_audit_entries(layout))
    migrate_site(layout)
    for path in layout.directory.glob(f"{disk}/audit/*.jsonl"):
        path.write_bytes(path.read_bytes().replace(b'"server-1"', b'"server-3"', 1))
    assert list(read_audit_entries(layout)) == expected
