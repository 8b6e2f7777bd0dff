"""Withdrawals at a site that is not serving."""

import shutil
from pathlib import Path

import anndata
import numpy as np
import pytest
from fedmatch.site.storage.sources import open_verified_source

from fedmatch.cli.governance import remove_site_dataset
from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.numerics.derived import DerivedArrays
from fedmatch.protocol.instructions import RejectionError
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.governance.withdrawal import resume_withdrawals, withdraw_donor
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import list_stored_directories, open_dataset, read_withdrawn_rows
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.runs import RunStorage
from tests.archives.exports import assert_same_export
from tests.datasets.preparation.fixtures import generate_counts
from tests.site.governance.crash_states import collect_crash_states
from tests.site.sites import create_site, prepare_counts, remove_servers
from tests.system.commands import run_command

CELL_COUNT = 1200
DONORS = np.array([f"P{index % 8}" for index in range(CELL_COUNT)])


@pytest.fixture
def layout(archive):
    return remove_servers(load_layout(archive.get_node_directory("rna")))


@pytest.fixture
def donors(archive):
    return anndata.read_h5ad(archive.directory / "sources" / "rna.h5ad").obs["donor"]


def assert_donors_are_erased(archive, layout, is_withdrawn):
    """The files hold nothing of the cells `is_withdrawn`, and the other cells keep their matches."""
    digest = find_registration(layout, "cells").info.digest
    dataset = open_dataset(layout, digest)
    assert {path.name for path in list_stored_directories(layout)[digest]} == {dataset.directory.name}
    is_erased = is_withdrawn[dataset.cell_order]
    assert not np.asarray(dataset.cell_components)[is_erased].any()
    assert not any(np.asarray(getattr(dataset, name)).any() for name in DerivedArrays._fields)
    # Subtracting the other cells from a mean that still included an erased cell would restore that cell.
    starts, components = dataset.metacell_offsets[:-1], dataset.cell_components[:] * dataset.component_scales[:]
    counts = np.add.reduceat(components.any(axis=1), starts, dtype=int)
    means = np.add.reduceat(components, starts) / np.maximum(counts, 1)[:, None]
    is_changed = np.logical_or.reduceat(is_erased, starts)
    np.testing.assert_allclose(dataset.metacell_components[:][is_changed], means[is_changed], atol=1e-4)
    assert ((np.diff(dataset.cell_name_offsets) == 0) == is_withdrawn).all()
    for run_name in ("released", "succeeded"):
        run_id = archive.run_ids[run_name]
        arrays = RunStorage(layout).read_result(run_id, read_site_record(layout, run_id).commits[-1].version)
        assert (arrays["pair"][is_erased] == -1).all()
        copies = [(root / "results" / run_id).read_bytes() for root in (layout.data_directory, layout.mirror_directory)]
        assert copies[0] == copies[1]
    expected = archive.read_export("released", "rna")
    actual = load_result(layout.directory, archive.run_ids["released"])
    expected = anndata.AnnData(**select_rows(expected, ~is_withdrawn))
    embedding = expected.obsm.pop("X_match")
    assert np.linalg.norm(actual.obsm["X_match"] - embedding) < 0.05 * np.linalg.norm(embedding)
    assert_same_export(actual, expected)


def select_rows(data, rows):
    """Unlike a slice of an AnnData, this keeps the unused categories."""
    return {"obs": data.obs[rows], "obsm": {name: data.obsm[name][rows] for name in data.obsm}, "uns": data.uns}


def test_unconfirmed_withdrawal_deletes_the_donor_and_exits_with_3(archive, donors):
    directory, donor = archive.get_node_directory("rna"), donors.cat.categories[0]
    (directory / "key.pem").unlink()
    output = run_command(
        "site", "withdraw", "--directory", directory, "--dataset", "cells", "--donor", donor, expected_code=3
    )
    assert "too few servers" in output.stderr
    assert f"Deleted {(donors == donor).sum():,} cells" in output.stdout


def test_donors_leave_an_old_dataset_and_its_results(archive, layout, donors):
    first, second = donors.cat.categories[:2]
    output = run_command("site", "withdraw", "--directory", layout.directory, "--dataset", "cells", "--donor", first)
    assert f"Deleted {(donors == first).sum():,} cells" in output.stdout
    assert archive.run_ids["released"] in output.stdout
    assert archive.run_ids["removed"] not in output.stdout
    assert_donors_are_erased(archive, layout, (donors == first).to_numpy())
    shutil.rmtree(archive.directory / "sources")
    for donor in (second, first):
        withdraw_site_donor(layout.directory, "cells", donor)
    assert_donors_are_erased(archive, layout, donors.isin([first, second]).to_numpy())
    entries = [entry for entry in read_audit_entries(layout) if entry.kind == "withdrawal"]
    assert [entry.has_run(archive.run_ids["released"]) for entry in entries] == [True, True]
    assert first not in repr(entries)
    assert "Donor withdrawn" in run_command("site", "audit", "--directory", layout.directory).stdout


def test_killed_withdrawal_never_exports_the_donor_and_is_completed(archive, layout, donors, tmp_path):
    complete_erasures(layout)
    donor = donors.iloc[0]
    is_withdrawn = (donors == donor).to_numpy()
    states = collect_crash_states(
        layout.directory, tmp_path / "states", lambda: withdraw_site_donor(layout.directory, "cells", donor)
    )
    states = [state for state in map(load_layout, states) if list_withdrawals(state)]
    assert len(states) > 15
    for state in states:
        try:
            assert load_result(state.directory, archive.run_ids["released"]).n_obs == (~is_withdrawn).sum()
        except UnavailableError as error:
            assert "site withdraw" in str(error)
            assert count_pending_erasures(state)
        resume_withdrawals(state)
        complete_erasures(state)
        assert_donors_are_erased(archive, state, is_withdrawn)
        assert [entry.kind for entry in read_audit_entries(state)].count("withdrawal") == 1


def test_pending_request_stops_exports_and_messages_of_every_dataset(archive, layout):
    record = read_site_record(layout, archive.run_ids["released"])
    registry = DatasetRegistry(layout, "rna", 1)
    registry.authorize_run(record.request, is_finished=True)
    layout.pending_withdrawal_directory.mkdir()
    (layout.pending_withdrawal_directory / ("0" * 64)).write_text('["other","P1","donor"]')
    with pytest.raises(InputError, match="damaged"):
        resume_withdrawals(layout)
    with pytest.raises(UnavailableError, match="site withdraw"):
        load_result(layout.directory, record.run_id)
    with pytest.raises(RejectionError, match="withdrawal"):
        registry.authorize_run(record.request, is_finished=True)


def test_restored_data_and_mirror_are_erased_again(archive, layout, donors, tmp_path):
    backup = shutil.copytree(layout.directory, tmp_path / "backup")
    withdraw_site_donor(layout.directory, "cells", donors.iloc[0])
    for name in ("data", "mirror"):
        shutil.rmtree(layout.directory / name)
        shutil.copytree(backup / name, layout.directory / name)
    with pytest.raises(UnavailableError, match="withdrawal"):
        load_result(layout.directory, archive.run_ids["released"])
    complete_erasures(layout)
    assert_donors_are_erased(archive, layout, (donors == donors.iloc[0]).to_numpy())


def test_invalid_withdrawal_changes_nothing(archive, layout, donors):
    with pytest.raises(NotFoundError, match="no dataset other"):
        withdraw_site_donor(layout.directory, "other", donors.iloc[0])
    with pytest.raises(NotFoundError, match="'nobody'"):
        withdraw_site_donor(layout.directory, "cells", "nobody")
    with pytest.raises(InputError, match="--donor-column"):
        withdraw_site_donor(archive.get_node_directory("protein"), "table", donors.iloc[0])
    assert not list_withdrawals(layout)
    assert not count_pending_erasures(layout)


@pytest.fixture
def new_layout(tmp_path):
    return remove_servers(create_site(tmp_path))


def read_donors(layout, name):
    return set(open_dataset(layout, find_registration(layout, name).info.digest).donor_names)


def test_withdrawal_covers_the_same_cells_elsewhere_but_not_another_person_with_the_id(new_layout, capsys):
    counts = generate_counts(CELL_COUNT)[0]
    prepare_counts(new_layout, "blood", counts, donor=DONORS)
    renamed = prepare_counts(new_layout, "renamed", counts[::-1], donor=np.char.add("X", DONORS)[::-1])
    prepare_counts(new_layout, "other", generate_counts(CELL_COUNT, seed=1)[0], donor=DONORS)
    withdraw_site_donor(new_layout.directory, "blood", "P3")
    assert "Dataset other has other cells under the same id" in capsys.readouterr().out
    assert [withdrawal.dataset_name for withdrawal in list_withdrawals(new_layout)] == ["blood", "renamed"]
    np.testing.assert_array_equal(
        read_withdrawn_rows(new_layout, renamed.info.digest), np.flatnonzero(DONORS[::-1] == "P3")
    )
    assert "P3" in read_donors(new_layout, "other")
    assert "P3" not in read_donors(new_layout, "blood")
    assert "XP3" not in read_donors(new_layout, "renamed")


def test_search_of_a_killed_withdrawal_is_resumed(new_layout, tmp_path):
    counts = generate_counts(CELL_COUNT)[0]
    registration = prepare_counts(new_layout, "blood", counts, donor=DONORS)
    prepare_counts(new_layout, "reversed", counts[::-1], donor=DONORS[::-1])
    directories = collect_crash_states(
        new_layout.directory, tmp_path / "states", lambda: withdraw_donor(new_layout, registration, "P3")
    )
    states = [state for state in map(load_layout, directories) if count_pending_erasures(state)]
    assert {len(list_withdrawals(state)) for state in states} == {0, 1, 2}
    for state in states:
        resume_withdrawals(state)
        complete_erasures(state)
        assert sorted(withdrawal.dataset_name for withdrawal in list_withdrawals(state)) == ["blood", "reversed"]
        assert not count_pending_erasures(state)


def test_withdrawn_donor_never_returns(new_layout):
    counts = generate_counts(CELL_COUNT)[0]
    prepare_counts(new_layout, "blood", counts, donor=DONORS)
    withdraw_site_donor(new_layout.directory, "blood", "P3")
    remove_site_dataset("blood", new_layout.directory)
    new_counts = generate_counts(CELL_COUNT, seed=1)[0]
    for name, donor_column, columns in (("a", "patient", {"patient": DONORS}), ("b", None, {"donor": DONORS})):
        registration = prepare_counts(new_layout, name, new_counts, donor_column, **columns)
        assert open_dataset(new_layout, registration.info.digest).cell_count == np.count_nonzero(DONORS != "P3")
    for donor_column in ("donor", None):
        with pytest.raises(InputError, match="150 cells of the source"):
            prepare_counts(new_layout, "c", counts, donor_column, donor=np.char.add("X", DONORS))
    assert len(list_stored_directories(new_layout)) == 2


def test_successor_accepts_its_source_with_and_without_the_donor(new_layout):
    path = Path(prepare_counts(new_layout, "blood", generate_counts(CELL_COUNT)[0], donor=DONORS).source)
    withdraw_site_donor(new_layout.directory, "blood", "P3")
    successor = open_dataset(new_layout, find_registration(new_layout, "blood").info.digest)
    for _ in range(2):
        with open_verified_source(new_layout, find_registration(new_layout, "blood"), successor) as source:
            assert source.cell_count == np.count_nonzero(DONORS != "P3")
        data = anndata.read_h5ad(path)
        data[data.obs["donor"] != "P3"].copy().write_h5ad(path)
