"""The strict forms of the losses that the checks accept, each on a fixed schedule without load."""

from contextlib import suppress
from types import SimpleNamespace

import pytest

from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.export import load_result
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import get_dataset_directories
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.storage.files import delete_path
from tests.faults.cluster import RecordedCluster, list_site_names
from tests.faults.collector import describe_export
from tests.faults.file_datasets import prepare_file_dataset
from tests.faults.record import RecordWriter
from tests.faults.researcher import Job, Researcher
from tests.faults.steward import Steward
from tests.system.commands import wait_until


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    with (
        RecordedCluster(tmp_path_factory.mktemp("losses"), list_site_names(2), 1, 1) as cluster,
        (cluster.record_directory / "client.jsonl").open("ab") as record,
    ):
        cluster.prepare_synthetic_sites(4000)
        datasets = [prepare_file_dataset(cluster, i, Job("protein-1", "rna-1", 0, 200), "protein") for i in range(6)]
        cluster.start_processes()
        writer = RecordWriter("client", "client", record.fileno())
        for dataset in datasets:
            status = Researcher(cluster.directory, writer, lambda: False).complete_job(dataset.job)
            assert status.state == "succeeded", status
            dataset.reference_run_id = status.run_id
        site = cluster.nodes["protein-1"]
        yield SimpleNamespace(cluster=cluster, steward=Steward(cluster, writer), site=site, datasets=datasets)


def export_result(site, dataset):
    def try_export():
        with suppress(UnavailableError):
            return describe_export(load_result(site.directory, dataset.reference_run_id))
        return None

    return wait_until(try_export)


def check_export_succeeds(site, dataset, known_error):
    """Call `pytest.fail` for an error with the text `known_error`, and raise any other."""
    try:
        export_result(site, dataset)
    except InputError as error:
        if known_error not in str(error):
            raise
        pytest.fail(str(error))


def test_steward_confirms_the_withdrawals_of_a_restored_site_that_has_no_run(consortium, monkeypatch):
    monkeypatch.setattr("tests.faults.steward._PAUSE_DELAY_SECONDS", 0.0)
    cluster, site, steward = consortium.cluster, consortium.site, consortium.steward
    backup_path = steward.back_up_node(site)
    for node in site, cluster.nodes["server-1"]:
        node.kill_process(includes_children=True)
    steward.restore_node(site, backup_path, keeps_mirror=False)
    for node in site, cluster.nodes["server-1"]:
        node.start_process()

    def is_confirmed():
        steward.confirm_withdrawals_of_idle_sites()
        return b'"steward-confirmation"' in (cluster.record_directory / "client.jsonl").read_bytes()

    wait_until(is_confirmed)
    assert export_result(site, consortium.datasets.pop())
    cluster.start_processes()


def test_corrupt_result_is_replayed_before_any_export(consortium):
    """Otherwise the loss would become final with the next upgrade, withdrawal or removal."""
    store = RunStorage(load_layout(consortium.site.directory)).result_store
    expected = store.verify_file(run_id := consortium.datasets.pop().reference_run_id)
    with store.exclude_repairs():
        for path in store.get_paths(run_id):
            path.write_bytes(b"corrupt")
    wait_until(lambda: store.verify_file(run_id) == expected)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the erasure forbids a replay")
@pytest.mark.parametrize("erasure", ["removal", "withdrawal"])
def test_result_survives_the_loss_of_both_copies_after_an_erasure(consortium, erasure):
    site, dataset = consortium.site, consortium.datasets.pop()
    if erasure == "removal":
        consortium.steward.remove_runs(consortium.cluster.nodes["rna-1"], [dataset.reference_run_id])
    else:
        consortium.steward.withdraw_donor(site, dataset)
    site.kill_process(includes_children=True)
    (storage := RunStorage(load_layout(site.directory))).result_store.delete_file(dataset.reference_run_id)
    storage.delete_checkpoints(dataset.reference_run_id)
    consortium.cluster.start_processes()
    check_export_succeeds(site, dataset, "both copies of the result")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="preparing it again would use the donor's cells")
def test_dataset_survives_the_loss_of_both_copies_after_a_withdrawal(consortium):
    site, dataset = consortium.site, consortium.datasets.pop()
    digest = find_registration(layout := load_layout(site.directory), dataset.name).info.digest
    consortium.steward.withdraw_donor(site, dataset)
    site.kill_process(includes_children=True)
    for directory in get_dataset_directories(layout, digest):
        delete_path(directory)
    consortium.cluster.start_processes()
    check_export_succeeds(site, dataset, f"both copies of dataset {dataset.name} ")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no remaining node has heard of the withdrawal")
def test_unconfirmed_withdrawal_survives_a_restore_without_the_mirror(consortium):
    site, steward, dataset = consortium.site, consortium.steward, consortium.datasets.pop()
    backup_path = steward.back_up_node(site)
    site.kill_process(includes_children=True)
    with consortium.cluster.network.block_directions([("server-1", site.name)]):
        assert not steward.withdraw_donor(site, dataset)
    steward.restore_node(site, backup_path, keeps_mirror=False)
    consortium.cluster.start_processes()
    if export_result(site, dataset)["has_first_donor"]:
        pytest.fail("the export has the withdrawn donor's cells")
