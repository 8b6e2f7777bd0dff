import zipfile
from contextlib import suppress

from fedmatch.deploy.backup_format import MANIFEST_NAME, open_archive, read_manifest, verify_members
from fedmatch.errors import InputError

MANIFEST = (
    '{"format_version": 3, "name": "analyst", "role": "researcher", "time": "2027-01-01T00:00:00Z", "config": {}, '
    '"mirrored_paths": [], "checksums": {"node/key.pem": %d}}'
)
CONTENT = b"private key" * 9


def read_backup(path):
    with open_archive(path) as archive:
        verify_members(archive, read_manifest(archive))
        return archive.read("node/key.pem")


def test_any_changed_bit_is_harmless_or_reported_as_damage(tmp_path):
    with zipfile.ZipFile(path := tmp_path / "backup.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("node/key.pem", CONTENT)
        archive.writestr(MANIFEST_NAME, MANIFEST % zipfile.crc32(CONTENT))
    assert read_backup(path) == CONTENT
    data = path.read_bytes()
    for bit in range(8 * len(data)):
        path.write_bytes((int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)))
        with suppress(InputError):
            assert read_backup(path) == CONTENT
