"""The checks find defects that are planted in real servers."""

import time

from tests.faults.checks.requests import check_cancellations_take_effect, check_confirmed_requests_have_two_copies
from tests.faults.cluster import RecordedCluster, list_site_names
from tests.faults.defects import DEFECTS_FILE_NAME
from tests.faults.history import CLOCK_TOLERANCE_SECONDS, History
from tests.faults.record import RecordWriter, load_record
from tests.faults.researcher import Job, Researcher


def test_ignored_cancellation_and_early_confirmation_are_found(tmp_path):
    with (
        RecordedCluster(tmp_path, list_site_names(2), 1, 1, launcher="process_faults") as cluster,
        (cluster.record_directory / "client.jsonl").open("ab") as record,
    ):
        (cluster.nodes["server-1"].directory / DEFECTS_FILE_NAME).write_text(
            "ignore-cancellations confirm-without-site"
        )
        cluster.prepare_synthetic_sites(4000)
        cluster.start_processes()
        researcher = Researcher(cluster.directory, RecordWriter("client", "client", record.fileno()), lambda: False)
        cluster.nodes["shard-1"].stop_process()  # The run cannot end before its cancellation.
        run_id = researcher.submit_job(Job("protein-1", "rna-1", 0, 200))
        researcher.send_command("cancel", run_id)
        time.sleep(2 * CLOCK_TOLERANCE_SECONDS)
        cluster.nodes["shard-1"].continue_process()
        researcher.wait_for_end(run_id)
    history = History(load_record(cluster.record_directory))
    assert list(check_confirmed_requests_have_two_copies(history)) == [
        f"server-1 confirmed {('submit', run_id)} before a site held it",
        f"server-1 confirmed {('cancel', run_id)} before its own ledger held it",
    ]
    assert len(list(check_cancellations_take_effect(history))) == 1
