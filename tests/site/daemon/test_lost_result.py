"""What a site tells a researcher when a release fails for a file other than the source."""

import msgspec

from fedmatch.protocol.releases import decode_release_request
from fedmatch.site.daemon.workers.job_computation import compute_output
from fedmatch.site.daemon.workers.jobs import ReleaseJob
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.removal import remove_runs


def test_release_names_the_lost_result(sites):
    run_id = sites.read_record().run_id
    sites.rna.host.storage.result_store.delete_file(run_id)
    rejection = sites.deliver_release("labels", "label")
    assert rejection.kind == "failed"
    assert f"both copies of the result of run {run_id} are lost" in rejection.reason
    assert str(sites.archive.directory) not in rejection.reason


def test_queued_release_names_the_removal_of_its_run(sites):
    layout, record = sites.rna.layout, sites.read_record()
    request = decode_release_request(sites.request_key("labels", "label").signed_release)
    remove_runs(layout, [record.run_id])
    complete_erasures(layout)
    rejection = compute_output(
        layout.directory,
        ReleaseJob("cells", record.request.spec.rna_dataset, request, 3, msgspec.msgpack.encode(record)),
    ).result
    assert rejection.reason == f"run {record.run_id} has been removed"
