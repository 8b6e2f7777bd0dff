"""`match` replaces its outputs together, and none that the user has edited."""

from pathlib import Path
from types import SimpleNamespace

import anndata
import h5py
import msgspec
import pytest

from fedmatch.deploy.match import _check_output_directory, _export_results
from fedmatch.errors import InputError
from tests.archives.archive import extract_archive


class Status(msgspec.Struct):
    run_id: str
    protein_site: str = "protein"
    rna_site: str = "rna"


@pytest.fixture
def export_run(tmp_path):
    archive = extract_archive(tmp_path, "0.3.0")

    def export_run(name, output_directory):
        cluster = SimpleNamespace(directory=archive.directory)
        _export_results(cluster, Status(archive.run_ids[name]), output_directory, print, {}, print)
        return read_files(output_directory)

    return export_run


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize("name", ["rna.h5ad", "run.json"])
@pytest.mark.parametrize("error_type", [KeyboardInterrupt, OSError])
def test_interruption_never_mixes_two_runs(export_run, tmp_path, monkeypatch, name, error_type):
    directory, errors, replace_path = tmp_path / "output", [error_type()], Path.replace
    old_files = export_run("succeeded", directory)

    def interrupt_once(path, target):
        if target == directory / name and errors:
            raise errors.pop()
        return replace_path(path, target)

    monkeypatch.setattr(Path, "replace", interrupt_once)
    with pytest.raises(error_type):
        export_run("released", directory)
    files = read_files(directory)
    assert [name for name in files if files[name] == old_files[name]] == []
    assert (files.keys() == old_files.keys()) == (error_type is KeyboardInterrupt)


@pytest.mark.parametrize("is_in_place", [False, True])
def test_edited_output_is_not_replaced(export_run, tmp_path, is_in_place):
    export_run("released", directory := tmp_path / "output")
    _check_output_directory(directory, {})
    if is_in_place:
        with h5py.File(directory / "rna.h5ad", "a") as file:
            file["obs/match_pair"][0] += 1
    else:
        anndata.read_h5ad(directory / "rna.h5ad")[:10].copy().write_h5ad(directory / "rna.h5ad")
    with pytest.raises(InputError, match="would overwrite"):
        _check_output_directory(directory, {})
    _check_output_directory(directory, {}, force=True)
    with pytest.raises(InputError, match="would overwrite"):
        _check_output_directory(directory, {"rna": directory / "rna.h5ad"}, force=True)
