"""Releases and filters of a serving site whose source is edited, unreadable or slow."""

import asyncio
import errno
import shutil
from pathlib import Path
from types import SimpleNamespace

import anndata
import h5py
import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from fedmatch.protocol import messages
from fedmatch.protocol.spec import CellFilter
from fedmatch.site.daemon import release_jobs, releases
from fedmatch.site.daemon.changes import ChangeDetector
from fedmatch.site.daemon.workers import job_pool
from fedmatch.site.daemon.workers.job_computation import compute_output
from fedmatch.site.daemon.workers.jobs import FilterJob
from fedmatch.site.export import load_result
from fedmatch.site.storage.catalog import find_registration
from fedmatch.transport.config import load_node_config, write_node_config

FILTER = CellFilter("label", ("B naive",))


@pytest.fixture
def source_path(sites):
    return Path(find_registration(sites.rna.layout, "cells").source)


@pytest.fixture
def allow_genes(monkeypatch):
    """The archived run's dataset has an outdated donor floor, which refuses genes before any job starts."""
    monkeypatch.setattr("fedmatch.releases.genes.check_floors", lambda dataset: None)


def edit_columns(path, **columns):
    cells = anndata.read_h5ad(path)
    cells.obs = cells.obs.assign(**columns)
    cells.write_h5ad(path)


def import_columns(sites, path, **columns):
    edit_columns(path, **columns)
    sites.rna.prepare_dataset("cells")


def swap_labels(table):
    return table["label"].astype(str).replace({"B naive": "CD4 naive", "CD4 naive": "B naive"})


def wait_for_jobs(sites):
    (state,) = sites.rna.jobs._states.values()
    sites.call(asyncio.wait([state.task]))


def test_abandoned_transfer_does_not_answer_one_after_a_correction(sites, source_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(releases, "_WAIT_SECONDS", 0.001)
        sites.call(sites.rna.releases.handle_message(sites.request_key("labels", "label"), "server-1"))
    wait_for_jobs(sites)
    import_columns(sites, source_path, label=lambda table: "corrected " + table["label"].astype(str))
    assert sites.deliver_release("labels", "label") is None
    labels = load_result(sites.protein.layout.directory, sites.archive.run_ids["succeeded"]).obs["match_label"]
    assert set(labels.dropna().str.partition(" ")[0]) == {"corrected"}


def test_refusal_of_an_abandoned_filter_does_not_outlast_a_correction(sites, source_path, monkeypatch):
    cell_filter = CellFilter("added", ("B naive",))
    with monkeypatch.context() as patch:
        patch.setattr(release_jobs, "_WAIT_SECONDS", 0.001)
        sites.rna.send_message(messages.Open(sites.create_run(rna_where=cell_filter)))
    wait_for_jobs(sites)
    import_columns(sites, source_path, added=lambda table: table["label"])
    assert sites.rna.open_run(sites.create_run(rna_where=cell_filter)) is None


def test_edit_of_the_source_refuses_labels_and_new_filtered_runs_but_no_genes(
    sites, source_path, tmp_path, allow_genes
):
    def open_new_run():
        rejection = sites.rna.open_run(sites.create_run(rna_where=FILTER))
        return rejection and rejection.kind

    sites.rna.prepare_dataset("cells")  # The next import would supersede the dataset of release 0.4.0.
    assert open_new_run() is sites.deliver_release("labels", "label") is None
    edit_columns(source_path, label=swap_labels)
    with h5py.File(source_path, "r+"):
        assert open_new_run() == "refused"
    rejection = sites.deliver_release("labels", "label")
    assert rejection.kind == "failed" and "site prepare" in rejection.reason and str(tmp_path) not in rejection.reason
    assert (
        sites.deliver_release("genes", find_registration(sites.rna.layout, "cells").manifest.feature_names[-1]) is None
    )
    shutil.move(source_path, tmp_path / "moved.h5ad")
    assert open_new_run() is None
    shutil.move(tmp_path / "moved.h5ad", source_path)
    assert open_new_run() == "refused"
    sites.rna.prepare_dataset("cells")
    assert open_new_run() == "refused"  # The filter now selects other cells.
    assert sites.deliver_release("labels", "label") is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a paused copy cannot be told from a truncated file")
def test_filtered_run_waits_for_a_paused_copy_of_its_source(sites, source_path):
    content = source_path.read_bytes()
    with source_path.open("wb", buffering=0) as file:
        file.write(content[: len(content) // 2])
        assert sites.rna.open_run(sites.create_run(rna_where=FILTER)).kind == "unavailable"


def test_filter_of_the_previous_release_still_refuses_an_edit(sites, source_path):
    cell_filter = sites.read_record("filtered").request.spec.rna_where
    info = find_registration(sites.rna.layout, "cells").info
    edit_columns(source_path, gaps=lambda table: np.where(table["label"] == "B naive", cell_filter.values[0], "other"))
    sites.rna.prepare_dataset("cells")
    job = FilterJob("cells", info.digest, cell_filter)
    assert "has been edited" in compute_output(sites.rna.layout.directory, job).result.reason


def test_admitted_run_keeps_its_cells_through_an_edit_and_the_loss_of_a_disk(sites, source_path):
    sites.rna.prepare_dataset("cells")
    record = sites.create_run(rna_where=FILTER)
    assert sites.rna.open_run(record) is None
    expected = sites.rna.host.checks.get_selection(record)[0]
    import_columns(sites, source_path, label=swap_labels)
    shutil.rmtree(sites.rna.layout.data_directory)
    sites.start_site("rna")
    assert sites.rna.open_run(record) is None
    np.testing.assert_array_equal(sites.rna.host.checks.get_selection(record)[0], expected)


def test_new_run_selects_metacells_by_their_current_labels_and_an_earlier_run_keeps_its_own(sites, source_path):
    cell_filter, values = CellFilter("mixed", ("a",)), np.random.default_rng(0).choice(["a", "b", "c"], 2000)
    import_columns(sites, source_path, mixed=values)
    earlier = sites.create_run(rna_where=cell_filter)
    assert sites.rna.open_run(earlier) is None
    earlier_mask = sites.rna.host.checks.get_selection(earlier)[1]
    import_columns(sites, source_path, mixed=np.char.replace(values, "c", "b"), copy=lambda table: table["mixed"])
    later, reference = (sites.create_run(rna_where=CellFilter(column, ("a",))) for column in ("mixed", "copy"))
    assert sites.rna.open_run(later) is sites.rna.open_run(reference) is None
    masks = [sites.rna.host.checks.get_selection(record)[1].tolist() for record in (earlier, later, reference)]
    assert earlier_mask.tolist() == masks[0] != masks[1] == masks[2]


def test_stopped_worker_is_killed_and_frees_its_queue(sites, monkeypatch):
    directory, workers, start_worker = sites.rna.layout.directory, [], job_pool.start_local_worker

    async def start_stopped_worker(*arguments):
        workers.append(await start_worker(*arguments))
        psutil.Process(workers[-1].process.pid).suspend()
        return workers[-1]

    write_node_config(directory, replace(load_node_config(directory), round_deadline_seconds=1.0))
    sites.start_site("rna")
    with monkeypatch.context() as patch:
        patch.setattr(job_pool, "_MIN_STALL_TIMEOUT_SECONDS", 1.0)
        patch.setattr(job_pool, "start_local_worker", start_stopped_worker)
        rejection = sites.deliver_release("labels", "label")
    assert (rejection.kind, rejection.reason) == ("unavailable", "reading the cells has stalled for 1 s")
    assert workers[0].process.wait(60) < 0
    assert sites.deliver_release("labels", "label") is None


def test_worker_takes_the_next_job_of_its_dataset_until_that_is_erased(sites, monkeypatch, allow_genes):
    monkeypatch.setattr(job_pool, "_IDLE_SECONDS", 3600.0)
    genes = find_registration(sites.rna.layout, "cells").manifest.feature_names[-11:]  # A large job.
    workers = []
    for request in (("labels", "label"), ("genes", *genes)) * 2:
        assert sites.deliver_release(*request) is None
        workers.append(list(sites.rna.jobs.workers._idle_workers.values())[-1].worker.process)
    assert workers[:2] == workers[2:] and workers[0] is not workers[1]
    assert [worker.poll() for worker in workers] == [None] * 4
    sites.call(sites.rna.stop_idle_workers())
    assert all(worker.returncode < 0 for worker in workers)
    assert sites.deliver_release("labels", "label") is None


def test_worker_that_has_died_while_idle_is_replaced(sites):
    assert sites.deliver_release("labels", "label") is None
    ((worker, _),) = sites.rna.jobs.workers._idle_workers.values()
    worker.process.kill()
    worker.process.wait()
    assert sites.deliver_release("labels", "label") is None


def test_lost_cells_make_a_filter_wait(sites):
    job = FilterJob("cells", find_registration(sites.rna.layout, "cells").info.digest, FILTER)
    for root in sites.rna.layout.cell_roots:
        shutil.rmtree(root)
    assert compute_output(sites.rna.layout.directory, job).result.kind == "unavailable"


def test_failed_stat_counts_as_a_change():
    def fail_stat():
        raise OSError(errno.EIO, "Input/output error")

    path = SimpleNamespace(stat=lambda: SimpleNamespace(st_mtime_ns=1), exists=lambda: True)
    detector = ChangeDetector([path])
    assert [detector.poll_paths(), detector.poll_paths()] == [True, False]
    path.stat = fail_stat
    assert detector.poll_paths()


def test_worker_starts_while_the_certificate_file_is_invalid(sites):
    assert sites.deliver_release("labels", "label") is None
    sites.call(sites.rna.stop_idle_workers())
    (sites.rna.layout.directory / "certificate.pem").write_text("")
    assert sites.deliver_release("labels", "gaps") is None
