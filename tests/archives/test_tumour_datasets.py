"""A dataset of release 0.4.0 that shares its normal epithelium, but none of its carcinomas."""

import anndata
import pytest

import fedmatch
from fedmatch.deploy.consortium import start_cluster
from fedmatch.errors import PolicyError
from fedmatch.protocol.spec import SIDES
from fedmatch.site.export import load_result
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_archive
from tests.archives.exports import assert_same_export
from tests.archives.write_archive import POLICY, TUMOUR_LINEAGES, is_ready
from tests.system.commands import run_command, wait_until

DATASETS = {f"{side}_dataset": "tumour" for side in SIDES}


@pytest.fixture
def archive(tmp_path):
    archive = extract_archive(tmp_path / "archive", "0.4.0")
    for side in SIDES:
        write_policy(archive, side)
    start_cluster(cluster := archive.get_cluster())
    yield archive
    cluster.stop_processes()


def write_policy(archive, side, first_line=""):
    text = POLICY.replace('["cells"]', '["cells", "tumour"]')
    (archive.get_node_directory(side) / "policy.toml").write_text(f"{first_line}\n{text}")


def prepare_tumours(archive, client, side):
    """Return the output of `site prepare`, once the site has published the dataset."""
    directory, source = archive.get_node_directory(side), archive.directory / "sources" / f"tumour-{side}.h5ad"
    options = ("--directory", directory, "--side", side, "--name", "tumour", "--donor-column", "donor")
    process = run_command("site", "prepare", source, *options, "--lineages", TUMOUR_LINEAGES)
    digest = find_registration(load_layout(directory), "tumour").info.digest.encode()
    wait_until(lambda: digest in client.plan_run(*SIDES, **DATASETS).signed_request.body)
    return " ".join((process.stdout + process.stderr).split())


def finish_run(client, **datasets):
    return client.wait_for_run(client.submit_run(*SIDES, **datasets).run_id, timeout_seconds=120)


def receive_tumour_labels(archive, client, run_id):
    client.transfer_labels(run_id, "label", sender="rna")
    cells = anndata.read_h5ad(archive.directory / "sources" / "tumour-protein.h5ad")
    fedmatch.annotate(cells, archive.get_node_directory("protein"), run_id)
    return cells.obs["match_label"][cells.obs["label"] == "Tumour"]


def test_it_serves_nothing_new_until_it_is_prepared_again_and_mixes_only_with_consent(archive):
    client, old_run_id = fedmatch.Client(archive.directory), archive.run_ids["tumour"]
    wait_until(lambda: is_ready(client, **DATASETS))
    status = finish_run(client, **DATASETS)
    assert (status.state, "shares too little of a lineage" in status.reason) == ("refused", True)
    with pytest.raises(PolicyError, match="shares too little of a lineage"):
        client.transfer_labels(old_run_id, "label", sender="rna")
    listing = run_command("site", "datasets", "--directory", archive.get_node_directory("rna"))
    assert "shares too little of a lineage" in listing.stdout + listing.stderr
    assert finish_run(client, protein_dataset="cells", rna_dataset="cells").state == "succeeded"

    write_policy(archive, "protein", "mix_lineages = true")
    prepare_tumours(archive, client, "protein")
    output = prepare_tumours(archive, client, "rna")
    assert "the donor floor keeps these lineages local" in output
    assert "Mixed lineages" not in output
    status = finish_run(client, **DATASETS)
    assert status.state == "succeeded", status.reason
    assert receive_tumour_labels(archive, client, status.run_id).isna().mean() > 0.9
    assert "donor floor" in status.unmatched_lineages[0]

    write_policy(archive, "rna", "mix_lineages = true")
    assert "Mixed lineages: epithelial" in prepare_tumours(archive, client, "rna")
    status = finish_run(client, **DATASETS)
    labels = receive_tumour_labels(archive, client, status.run_id)
    assert labels.isin(["Tumour", "Normal epithelium"]).mean() > 0.5  # Both have the markers of the protein tumours.
    assert (labels == "Tumour").mean() > 0.25

    write_policy(archive, "rna")
    with pytest.raises(PolicyError, match="mix_lineages = false"):
        client.transfer_labels(status.run_id, "label", sender="rna")
    assert finish_run(client, **DATASETS).state == "refused"
    for side in SIDES:
        assert_same_export(
            load_result(archive.get_node_directory(side), old_run_id), archive.read_export("tumour", side)
        )
