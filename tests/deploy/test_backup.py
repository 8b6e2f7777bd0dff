"""`fedmatch backup` and `fedmatch restore` on nodes that are not running."""

import shutil
import sqlite3
import stat
import tracemalloc
import zipfile
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.cli.governance import remove_site_runs
from fedmatch.cli.withdraw import confirm_site_withdrawals
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import InputError, UnavailableError
from fedmatch.replication.ledger import Ledger
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.storage.layout import load_layout
from fedmatch.transport.config import load_node_config, write_node_config
from tests.archives.exports import assert_same_export
from tests.site.governance.crash_states import collect_crash_states
from tests.site.sites import create_site, prepare_counts
from tests.system.commands import run_command


@pytest.fixture
def directory(archive):
    return archive.get_node_directory("protein")


@pytest.fixture
def backup_path(directory, tmp_path):
    write_backup(directory, tmp_path / "protein.zip")
    return tmp_path / "protein.zip"


def assert_exports_are_restored(archive, directory):
    confirm_site_withdrawals(directory, is_confirmed=True)
    assert_same_export(load_result(directory, archive.run_ids["released"]), archive.read_export("released", "protein"))


def test_site_restored_on_another_path_exports_the_same_and_nothing_removed(archive, directory, tmp_path):
    removed_id, restored = archive.run_ids["succeeded"], tmp_path / "other" / "site"
    remove_site_runs([removed_id], directory)
    run_command("backup", "--directory", directory, "--output", tmp_path / "site.zip")
    entries = list(read_audit_entries(load_layout(directory)))
    shutil.rmtree(directory)
    shutil.rmtree(archive.directory / "sources")
    output = run_command("restore", tmp_path / "site.zip", "--directory", restored).stderr
    assert "its source cannot be imported" in output
    paths = [tmp_path / "site.zip", restored, *restored.rglob("*")]
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600, 0o700}
    assert_exports_are_restored(archive, restored)
    with pytest.raises(InputError, match="removed"):
        load_result(restored, removed_id)
    assert list(read_audit_entries(load_layout(restored))) == entries


def test_surviving_mirror_contributes_later_removals(archive, directory, tmp_path):
    mirror, removed_id = (directory / "mirror").rename(tmp_path / "second-disk"), archive.run_ids["succeeded"]
    write_node_config(directory, replace(load_node_config(directory), mirror_directory=str(mirror)))
    write_backup(directory, tmp_path / "site.zip")
    remove_site_runs([removed_id], directory)
    shutil.rmtree(directory)
    with pytest.raises(InputError, match="--mirror"):
        restore_backup(tmp_path / "site.zip", tmp_path / "site")
    with pytest.raises(InputError, match="neither empty nor the mirror"):
        restore_backup(tmp_path / "site.zip", tmp_path / "site", mirror_directory=archive.directory / "expected")
    restore_backup(tmp_path / "site.zip", tmp_path / "site", mirror_directory=mirror)
    assert_exports_are_restored(archive, tmp_path / "site")
    paths = (*mirror.rglob(removed_id), *(tmp_path / "site").rglob(removed_id))
    assert {path.parent.name for path in paths} == {"removed-runs", "records"}  # The latter mirrors the ledger.


@pytest.mark.parametrize("name", ["server-1", "shard-1", None], ids=["server", "shard", "researcher"])
def test_other_roles_keep_their_key_configuration_and_records(archive, tmp_path, name):
    directory, restored = archive.get_node_directory(name) if name else archive.directory, tmp_path / "restored"
    write_backup(directory, tmp_path / "node.zip")
    restore_backup(tmp_path / "node.zip", restored)
    assert load_node_config(restored) == load_node_config(directory)
    assert (restored / "key.pem").read_bytes() == (directory / "key.pem").read_bytes()
    assert not list(restored.rglob("ca-key.pem"))
    if name == "server-1":
        assert Ledger(restored / "data").read_record(archive.run_ids["released"]).has_result


def test_killed_restore_is_unusable_until_it_is_repeated(archive, backup_path, tmp_path):
    (parent := tmp_path / "machine").mkdir()
    states = collect_crash_states(parent, tmp_path / "states", lambda: restore_backup(backup_path, parent / "site"))
    states = [state / "site" for state in states if (state / "site" / "restore.incomplete").exists()]
    assert len(states) > 20
    assert [state for state in states if (state / "node.toml").exists()] == states[-1:]
    for state in (states[0], states[len(states) // 2], states[-1]):
        restore_backup(backup_path, state)
        assert_exports_are_restored(archive, state)


def flip_byte(content):
    return content[:50_000] + bytes([content[50_000] ^ 1]) + content[50_001:]


@pytest.mark.parametrize(
    ("edit_content", "cause"),
    [(flip_byte, "damaged"), (lambda content: content[:-100], "not a complete"), (lambda _: b"", "not a complete")],
)
def test_damaged_backup_creates_nothing(backup_path, tmp_path, edit_content, cause):
    backup_path.write_bytes(edit_content(backup_path.read_bytes()))
    with pytest.raises(InputError, match=cause):
        restore_backup(backup_path, tmp_path / "site")
    assert not (tmp_path / "site").exists()


def test_member_outside_the_node_is_refused(backup_path, tmp_path):
    with zipfile.ZipFile(backup_path, "a") as file:
        file.writestr("node/../outside", b"")
    with pytest.raises(InputError, match="damaged"):
        restore_backup(backup_path, tmp_path / "site")
    assert not (tmp_path / "outside").exists()


def test_nothing_else_is_overwritten(archive, directory, backup_path):
    write_backup(directory, backup_path)
    with pytest.raises(InputError, match="not empty"):
        restore_backup(backup_path, directory)
    with pytest.raises(InputError, match="backup of site protein"):
        write_backup(archive.get_node_directory("rna"), backup_path)
    with pytest.raises(InputError, match="another output"):
        write_backup(directory, archive.directory / "sources" / "protein.h5ad")
    with pytest.raises(InputError, match="outside"):
        write_backup(directory, directory / "mirror" / "site.zip")


def corrupt_file(path):
    path.write_bytes(b"?" * path.stat().st_size)


@pytest.mark.parametrize("damage_file", [corrupt_file, Path.unlink])
@pytest.mark.parametrize(
    "pattern",
    [
        "*/results/*",
        "*/releases/*/*",
        "*/datasets/*/cell_order*",
        "*/audit/*.jsonl",
        "**/secrets/site",
        "key.pem",
        "policy.toml",
        "**/catalog/*.json",
    ],
)
def test_backup_of_a_damaged_site_replaces_nothing(directory, backup_path, pattern, damage_file):
    content = backup_path.read_bytes()
    for path in list(directory.glob(pattern)):
        damage_file(path)
    with pytest.raises(InputError, match=r"not replaced|catalog"):
        write_backup(directory, backup_path)
    assert backup_path.read_bytes() == content


def test_backup_of_a_damaged_site_to_a_new_file_reports_the_loss(archive, directory, tmp_path):
    name = f"results/{archive.run_ids['succeeded']}"
    for path in directory.glob(f"*/{name}"):
        corrupt_file(path)
    assert (
        name in run_command("backup", "--directory", directory, "--output", tmp_path / "a.zip", expected_code=1).stderr
    )
    restore_backup(tmp_path / "a.zip", tmp_path / "site")
    assert_exports_are_restored(archive, tmp_path / "site")


def test_repairable_damage_and_removals_are_no_losses(archive, directory, backup_path, tmp_path):
    remove_site_runs([archive.run_ids["succeeded"]], directory)
    for path in directory.glob("data/releases/*/*"):
        corrupt_file(path)
    assert write_backup(directory, backup_path).losses == []
    restore_backup(backup_path, tmp_path / "site")
    shutil.rmtree(tmp_path / "site/mirror")
    assert_exports_are_restored(archive, tmp_path / "site")
    remove_site_runs(list(archive.run_ids.values()), directory)
    for path in list(directory.glob("catalog/*.json")):
        run_command("site", "remove-dataset", path.stem, "--directory", directory, expected_code=3)
    assert write_backup(directory, backup_path).losses == []


@pytest.mark.parametrize("member", ["node/key.pem", "node/policy.toml", "data/ledger.sqlite"])
@pytest.mark.parametrize("is_emptied", [False, True])
def test_incomplete_backup_creates_nothing(backup_path, tmp_path, member, is_emptied):
    with zipfile.ZipFile(backup_path) as source, zipfile.ZipFile(tmp_path / "incomplete.zip", "w") as target:
        for name in source.namelist():
            if name != member or is_emptied:
                target.writestr(name, b"" if name == member else source.read(name))
    with pytest.raises(InputError, match=member):
        restore_backup(tmp_path / "incomplete.zip", tmp_path / "site")
    assert not (tmp_path / "site").exists()


def edit_ledger(directory, statement):
    with closing(sqlite3.connect(directory / "data/ledger.sqlite")) as database, database:
        return database.execute(statement).fetchall()


@pytest.mark.parametrize("statement", ["UPDATE runs SET checksum = checksum + 1", "DELETE FROM runs"])
def test_backup_of_a_damaged_ledger_replaces_nothing(archive, tmp_path, statement):
    directory, path = archive.get_node_directory("server-1"), tmp_path / "server.zip"
    write_backup(directory, path)
    content = path.read_bytes()
    edit_ledger(directory, statement)
    with pytest.raises((InputError, UnavailableError), match="run record"):
        write_backup(directory, path)
    assert path.read_bytes() == content


def test_ledger_is_streamed(archive, tmp_path):
    directory = archive.get_node_directory("server-1")
    columns = "protein_site, rna_site, submitted_at, is_settled, is_removed, has_result, checksum, record"
    while (directory / "data/ledger.sqlite").stat().st_size < 2**24:
        edit_ledger(directory, f"INSERT INTO runs SELECT NULL, hex(randomblob(16)), {columns} FROM runs")
    tracemalloc.start()
    try:
        write_backup(directory, tmp_path / "server.zip")
        assert tracemalloc.get_traced_memory()[1] < 2**23
    finally:
        tracemalloc.stop()
    restore_backup(tmp_path / "server.zip", tmp_path / "restored")
    assert edit_ledger(tmp_path / "restored", "SELECT * FROM runs") == edit_ledger(directory, "SELECT * FROM runs")


def test_restore_copies_what_only_the_surviving_mirror_holds(tmp_path):
    layout, counts = create_site(tmp_path), np.random.default_rng(0).poisson(5, (600, 30))
    prepare_counts(layout, "first", counts, None)
    write_backup(layout.directory, tmp_path / "site.zip")
    prepare_counts(layout, "second", counts[::-1], None)
    restore_backup(tmp_path / "site.zip", tmp_path / "restored", mirror_directory=layout.mirror_directory)
    assert list(repair_site_files(load_layout(tmp_path / "restored"))) == []
