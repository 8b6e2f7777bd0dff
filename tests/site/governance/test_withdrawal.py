"""Withdrawals from the datasets and results of a site that is not serving."""

import shutil

import anndata
import numpy as np
import pytest

from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.numerics.derived import DerivedArrays
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import list_stored_directories, open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.runs import RunStorage
from tests.archives.exports import assert_same_export
from tests.site.governance.crash_states import collect_crash_states
from tests.site.sites import remove_servers
from tests.system.commands import run_command


@pytest.fixture
def layout(archive):
    return remove_servers(load_layout(archive.get_node_directory("rna")))


@pytest.fixture
def donors(archive):
    return anndata.read_h5ad(archive.directory / "sources" / "rna.h5ad").obs["donor"]


def assert_donors_are_erased(archive, layout, is_withdrawn):
    """The files hold nothing of the cells `is_withdrawn`, and the other cells keep their matches."""
    digest = find_registration(layout, "cells").list_versions()[0].info.digest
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
    has_runs = sorted(entry.has_run(archive.run_ids["released"]) for entry in entries)
    assert has_runs == [False, True, True]  # The successor loses the second donor too, and has no run.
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
        complete_erasures(state)
        assert_donors_are_erased(archive, state, is_withdrawn)
        assert [entry.kind for entry in read_audit_entries(state)].count("withdrawal") == 1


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
