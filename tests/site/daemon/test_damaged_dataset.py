"""What a site reports about a prepared dataset that it cannot read."""

import json

import pytest

from fedmatch.checksums import append_checksum
from fedmatch.datasets.prepared import FORMAT_VERSION, MANIFEST_NAME
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.protocol import messages
from fedmatch.protocol.releases import create_release_request
from fedmatch.site.daemon.atlas_releases import AtlasSender
from fedmatch.site.storage.datasets import get_dataset_directories, open_dataset
from tests.site.daemon.test_egress_table import create_part


def request_labels(sites, record):
    request = create_release_request(record.run_id, record.commits[-1].version, "rna", "labels", ("label",))
    signed_release = sites.sign_statement(request)
    key = sites.call(sites.protein.releases.handle_message(messages.GetReleaseKey(signed_release), "server-1"))
    message = messages.ComputeRelease(signed_release, key.signed_key)
    return sites.call(sites.rna.releases.handle_message(message, "server-1"))


def request_summary(sites, record):
    site, part = sites.rna, create_part(sites, record)
    site.edit_policy(atlas_embedding=True)
    sites.call(site.host.outbox.origins.parts.merge_part(part.key, part))
    sender = AtlasSender(site.layout, site.host, site.jobs, frozenset)
    return sites.call(sender.handle_message(messages.ComputeAtlasSummary(part.key, "tumour"), "server-1"))


@pytest.mark.parametrize("send_request", [request_labels, request_summary])
def test_rejection_for_a_damaged_dataset_has_no_path(sites, caplog, send_request):
    record = sites.read_record("tumour")  # The check of its floors reads arrays in the serving process.
    for site in (sites.protein, sites.rna):
        site.edit_policy(datasets=("*",), dataset={})
    for directory in get_dataset_directories(sites.rna.layout, record.request.spec.rna_dataset):
        (directory / "metacell_lineages.npy").write_bytes(b"damaged")
    rejection = send_request(sites, record)
    assert rejection.kind == "unavailable", rejection.reason
    assert str(sites.archive.directory) not in rejection.reason
    assert "metacell_lineages.npy" in caplog.text


@pytest.mark.xfail(strict=True, raises=DamagedDatasetError, reason="an unknown format version counts as damage")
def test_dataset_of_a_later_format_is_refused_but_not_lost(sites):
    digest = sites.read_record().request.spec.rna_dataset
    for directory in get_dataset_directories(sites.rna.layout, digest):
        fields = json.loads((directory / MANIFEST_NAME).read_text()) | {"format_version": FORMAT_VERSION + 1}
        fields.pop("crc32", None)
        (directory / MANIFEST_NAME).write_bytes(append_checksum(json.dumps(fields).encode()))
    with pytest.raises(InputError, match="format version"):
        open_dataset(sites.rna.layout, digest)
