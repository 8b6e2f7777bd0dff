from fedmatch.deploy.diagnosis import diagnose_node
from fedmatch.site.storage.runs import RunStorage
from tests.site.donors.runs import store_run
from tests.site.governance.cohorts import Site, create_cohort


def test_check_requests_the_replay_of_a_result_whose_copies_are_deleted(tmp_path):
    site = Site(tmp_path)
    run_id = store_run(site.layout, "blood", site.prepare_cells("blood", create_cohort()).info.digest)
    (storage := RunStorage(site.layout)).result_store.delete_file(run_id)
    assert not next(item for item in diagnose_node(site.layout.directory, (), 0) if item.subject == "results").is_ok
    assert storage.pop_replay_requests() == {run_id}
