"""Each kind of release needs its policy key, is unreadable for the server, and ends with a withdrawal."""

import pytest

from fedmatch.arrays import decode_arrays
from fedmatch.errors import InputError, PolicyError
from fedmatch.releases.kinds import KINDS
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from tests.privacy.cohorts import MARKER_GENES, create_rna_cells
from tests.privacy.consortium import PARTNER, SENDER

DATASET = "kinds"
REQUESTS = {
    "labels": (SENDER, lambda client, run_id: client.transfer_labels(run_id, "label")),
    "genes": (SENDER, lambda client, run_id: client.impute_genes(run_id, MARKER_GENES)),
    "gene_profiles": (SENDER, lambda client, run_id: client.impute_genes(run_id)),
    "marker_profiles": (PARTNER, lambda client, run_id: client.impute_proteins(run_id)),
}
"""The sending site and the request of each kind. The tests of a kind without an entry fail."""


@pytest.fixture(scope="module")
def run(consortium):
    consortium.prepare_dataset(DATASET, create_rna_cells(70, cells_per_donor=200))
    return consortium.complete_run(DATASET)


def count_entries(consortium, site, kind):
    return sum(entry.kind == kind for entry in read_audit_entries(load_layout(consortium.directory / site)))


@pytest.mark.parametrize("kind", KINDS)
def test_release_needs_its_policy_key_and_only_the_partner_reads_it(consortium, run, kind):
    (site, request_release), key = REQUESTS[kind], f"released_{kind}"
    with consortium.restrict_policy(site, **{key: []}), pytest.raises(PolicyError, match="policy"):
        request_release(consortium.client, run.run_id)
    assert count_entries(consortium, site, kind) == 0
    offset = len(consortium.read_server_traffic())
    with consortium.restrict_policy(site, **{key: ["*"]}):
        request_release(consortium.client, run.run_id)
    content = consortium._read_newest_release(run, PARTNER if site == SENDER else SENDER)
    traffic = consortium.read_server_traffic()[offset:]
    largest = max(decode_arrays(content["arrays"]).values(), key=lambda array: array.nbytes)
    assert count_entries(consortium, site, kind) and b"ciphertext" in traffic and largest.tobytes() not in traffic


@pytest.mark.parametrize(
    ("site", "dataset", "donor"), [(SENDER, DATASET, "record-70-0"), (PARTNER, "panel", "record-1-0")]
)
def test_no_release_leaves_a_dataset_after_a_withdrawal(consortium, run, site, dataset, donor):
    run_id = consortium.complete_run(DATASET, seed=1).run_id
    consortium.withdraw_donor(dataset, donor)
    for kind in (kind for kind in KINDS if REQUESTS[kind][0] == site):
        entry_count, policy = count_entries(consortium, site, kind), {f"released_{kind}": ["*"]}
        with consortium.restrict_policy(site, **policy), pytest.raises(InputError, match="withdrawn"):
            REQUESTS[kind][1](consortium.client, run_id)
        assert count_entries(consortium, site, kind) == entry_count
