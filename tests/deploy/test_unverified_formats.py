"""Release 0.2.0 wrote backups without a list of their members, and audit entries without a checksum."""

import zipfile

import pytest

from fedmatch.deploy.backup import restore_backup
from fedmatch.errors import InputError
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_archive


@pytest.fixture
def archive(tmp_path):
    return extract_archive(tmp_path / "archive", "0.2.0")


def test_backup_of_format_1_without_a_registration_is_reported(archive, tmp_path):
    with (
        zipfile.ZipFile(archive.directory / "expected" / "backup-rna.zip") as source,
        zipfile.ZipFile(tmp_path / "incomplete.zip", "w") as target,
    ):
        members = source.namelist()
        members.remove("node/catalog/cells.json")
        for member in members:
            target.writestr(member, source.read(member))
    with pytest.raises(InputError, match="damaged"):
        restore_backup(tmp_path / "incomplete.zip", tmp_path / "restored")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an audit entry without crc32 cannot be verified")
def test_changed_audit_entry_without_a_checksum_is_not_listed(archive):
    layout = load_layout(archive.get_node_directory("rna"))
    expected = list(read_audit_entries(layout))
    for path in layout.data_directory.glob("audit/*.jsonl"):
        path.write_bytes(path.read_bytes().replace(b'"server-1"', b'"server-3"', 1))
    assert [entry for entry in read_audit_entries(layout) if entry not in expected] == []
