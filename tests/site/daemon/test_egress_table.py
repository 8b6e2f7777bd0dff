"""Every kind of message with content against every check, before and during the flush of its audit entry."""

import asyncio
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from fedmatch.arrays import encode_arrays
from fedmatch.atlas.plan import create_command
from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.pki.authority import install_crl, issue_node, revoke_node
from fedmatch.pki.encryption import sign_recipient_key
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import (
    AtlasHeader,
    AtlasRecord,
    AtlasRun,
    AtlasSettings,
    PopulationRequest,
    compute_run_digest,
)
from fedmatch.protocol.records import RunCommand, RunRecord
from fedmatch.protocol.releases import CONTENT_VERSION, ReleaseContent, ReleaseRequest
from fedmatch.protocol.versions import compute_digest
from fedmatch.releases.interfaces import describe_refusal
from fedmatch.site.governance import atlas_releases, egress
from fedmatch.site.governance.atlas_releases import PLAIN_TABLES, AtlasDataset, PlainSummary
from fedmatch.site.governance.message_rules import MESSAGE_RULES, PlainRefusal, PlainRelease
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import get_unpublished_directory
from fedmatch.site.storage.tombstones import write_run_tombstone
from tests.archives.archive import extract_archive
from tests.site.daemon.serving_site import SitePair

CHECKS = (
    "policy",
    "inconclusive",
    "withdrawal",
    "steward_removal",
    "researcher_removal",
    "cancellation",
    "revocation",
    "catch_up",
    "cancellation_at_servers",
    "atlas_quorum",
)
QUORUM_CHECKS = "cancellation_at_servers", "atlas_quorum"
"""They precede the flush only."""
_ROUND = {
    "inconclusive": "the verdict arrives with the request, so the host checks it; see tests/system",
    "researcher_removal": "only an ended run can be removed",
}
_WITHOUT_SCORES = {"inconclusive": "it holds no latent score"}
_WITHOUT_ATLAS = dict.fromkeys(("cancellation", *QUORUM_CHECKS), "it belongs to no atlas")
EXEMPTIONS = {
    "Opened": _ROUND,
    "Opened/refusal": _ROUND,
    "StepOutput": _ROUND,
    "Accepted": _ROUND,
    "Rejected": _ROUND,
    "PlainRelease/labels": _WITHOUT_SCORES | _WITHOUT_ATLAS,
    "PlainRelease/gene_profiles": _WITHOUT_ATLAS,
    "PlainRelease/transfer": _WITHOUT_SCORES,
    "PlainRefusal/transfer": _WITHOUT_SCORES,
    "PlainRefusal/populations": {},
    "PlainSummary": {},
    "PlainPopulations": {},
    "PlainProfiles": {},
    "PlainMetacells": {},
    "Catalog": dict.fromkeys(set(CHECKS) - {"policy", "withdrawal"}, "it belongs to no run, and has its own catch-up"),
}
"""For each kind of message, the checks that do not apply and why. Every other cell of the table is a test."""
CELLS = [(kind, check) for kind, exemptions in EXEMPTIONS.items() for check in CHECKS if check not in exemptions]
REFUSAL = messages.Rejected("refused", describe_refusal("label"))


def create_part(sites, record):
    transfer = sites.sign_statement(ReleaseRequest(record.run_id, None, "rna", "labels", ("label",)))
    runs = (AtlasRun(record.signed_request, (transfer,)),)
    digests = dict.fromkeys(record.request.sites, compute_run_digest(runs))
    datasets = "protein/cells", "rna/cells"
    header = AtlasHeader("researcher", "immune", 1, time.time(), AtlasSettings("label"), datasets, digests)
    return AtlasRecord(sites.sign_statement(header), runs)


def create_message(sites, kind, record, part):
    def sign_key(directory, request):
        return sign_recipient_key(directory, X25519PrivateKey.generate(), request.digest)

    def create_release(kind, names, version):
        request = ReleaseRequest(record.run_id, version, "rna", kind, names)
        signed_key = sign_key(sites.protein.layout.directory, request.bind_version(record))
        return PlainRelease(sites.sign_statement(request), signed_key, content)

    def create_table(table):
        request = PopulationRequest(part.key, "cells", (), table)
        return PLAIN_TABLES[table](dataset, content, request, sign_key(sites.archive.directory, request), False)

    data, position = encode_arrays({}), messages.Position(record.run_id, 0, "0" * 64, 0)
    output = messages.StepOutput(position, data, False, compute_digest(data))
    content = ReleaseContent(data, version=CONTENT_VERSION)
    dataset = AtlasDataset("immune", "cells", (record.request,), "label", part.key)
    return {
        "Opened": lambda: messages.Opened(record, (), None, next_output=output),
        "Opened/refusal": lambda: messages.Opened(record, (), REFUSAL),
        "StepOutput": lambda: output,
        "Accepted": lambda: messages.Accepted(position, "0" * 64, output),
        "Rejected": lambda: REFUSAL,
        "PlainRelease/labels": lambda: create_release("labels", ("label",), record.commits[-1].version),
        "PlainRelease/gene_profiles": lambda: create_release("gene_profiles", (), record.commits[-1].version),
        "PlainRelease/transfer": lambda: create_release("labels", ("label",), None),
        "PlainRefusal/transfer": lambda: PlainRefusal(REFUSAL, create_release("labels", ("label",), None)),
        "PlainRefusal/populations": lambda: PlainRefusal(REFUSAL, create_table("populations")),
        "PlainSummary": lambda: PlainSummary(dataset, content, None),
        "PlainPopulations": lambda: create_table("populations"),
        "PlainProfiles": lambda: create_table("profiles"),
        "PlainMetacells": lambda: create_table("metacells"),
        "Catalog": sites.rna.registry.get_catalog,
    }[kind]()


async def apply_restriction(sites, check, record, part):
    site, origins = sites.rna, sites.rna.host.outbox.origins
    cancellation = create_command(part, "cancel", [RunCommand("cancel", record.run_id)], sites.sign_statement)
    match check:
        case "policy":
            site.edit_policy(datasets=())
        case "inconclusive":
            site.edit_policy(accept_inconclusive=False)
        case "withdrawal":
            site.registry.suspended_digests.add(digest := record.request.spec.rna_dataset)
            get_unpublished_directory(site.layout).mkdir(exist_ok=True)
            (get_unpublished_directory(site.layout) / digest).touch()
        case "steward_removal":
            write_run_tombstone(site.layout, record.run_id)
        case "researcher_removal":
            tombstone = sites.sign_statement(RunCommand("remove", record.run_id))
            await site.host.merge_records([replace(record, tombstone=tombstone, removed_at=time.time())])
        case "cancellation":
            await origins.parts.merge_part(part.key, part.merge(cancellation))
        case "revocation":
            revoke_node(sites.archive.directory / "authority", "researcher")
            install_crl(site.layout.directory, sites.archive.directory / "authority/crl.pem")
        case "catch_up":
            origins.find_catch_up_rejection.return_value = messages.Rejected("unavailable", "it has not caught up")
        case "cancellation_at_servers":
            origins.parts._fetch_parts.return_value = [part.merge(cancellation)]
        case "atlas_quorum":
            origins.parts._fetch_parts.side_effect = UnavailableError("no quorum")


EXPECTED_REASONS = {
    "policy": "does not allow dataset|catalog has changed",
    "inconclusive": "lacks accept_inconclusive",
    "withdrawal": "has been withdrawn|catalog has changed",
    "steward_removal": "removed the run|has been removed",
    "researcher_removal": "has been removed",
    "cancellation": "cancelled|atlas that has ended",
    "revocation": "is revoked",
    "catch_up": "has not caught up",
    "cancellation_at_servers": "cancelled|atlas that has ended",
    "atlas_quorum": "is not confirmed: no quorum",
}


@pytest.fixture(scope="module")
def shared_sites(tmp_path_factory):
    with closing(SitePair(extract_archive(tmp_path_factory.mktemp("archive"), "0.4.0"))) as sites:
        sites.rna.prepare_dataset("cells")  # The archive's version releases no means.
        yield sites


@pytest.fixture
def sites(shared_sites):
    """Undo the restrictions of a test, except those of its own run and atlas."""
    site, directory = shared_sites.rna, shared_sites.archive.directory
    origins, policy = site.host.outbox.origins, site.layout.policy_path.read_bytes()
    (directory / "key.pem").unlink()
    issue_node(directory / "authority", directory, "researcher", "researcher")
    yield shared_sites
    site.layout.policy_path.write_bytes(policy)
    site.registry.suspended_digests.clear()
    (get_unpublished_directory(site.layout) / find_registration(site.layout, "cells").info.digest).unlink(True)
    vars(site.host.state).pop("_commit_entries", None)
    origins.find_catch_up_rejection.return_value = None
    origins.parts._fetch_parts.return_value, origins.parts._fetch_parts.side_effect = [], None


@pytest.fixture
def case(sites, kind, monkeypatch):
    """A message that may leave. Its arrays are empty, so the schemas are not checked."""
    for target, name in [(egress, "check_message"), (egress, "validate_content"), (atlas_releases, "is_valid_summary")]:
        monkeypatch.setattr(target, name, lambda *_, **__: True)
    monkeypatch.setattr(atlas_releases.populations, "is_valid_content", lambda *_: True)
    monkeypatch.setattr(egress, "view_arrays", lambda _: {"scores": None})  # Rounds audit no empty message.
    monkeypatch.setattr(egress, "describe_arrays", lambda _: {})
    monkeypatch.setattr(RunRecord, "is_inconclusive", True)
    flags = "accept_inconclusive", "atlas_embedding", "atlas_populations", "atlas_profiles", "atlas_metacells"
    lists = "released_labels", "released_genes", "released_gene_profiles"
    sites.rna.edit_policy(**dict.fromkeys(flags, True), **dict.fromkeys(lists, ("*",)))
    record = sites.create_finished_run() if kind.startswith("Plain") else sites.create_run()
    part = create_part(sites, record)
    sites.call(sites.rna.host.outbox.origins.parts.merge_part(part.key, part))
    return SimpleNamespace(record=record, part=part, message=create_message(sites, kind, record, part))


def test_table_has_every_type_with_content():
    expected = {item.__name__ for item, rule in MESSAGE_RULES.items() if rule.may_leave and rule.audit_kind}
    assert {kind.partition("/")[0] for kind in EXEMPTIONS} == expected
    assert all(exemptions.keys() <= set(CHECKS) for exemptions in EXEMPTIONS.values())


@pytest.mark.parametrize("kind", EXEMPTIONS)
def test_message_leaves_without_a_restriction_but_not_as_a_control_message(sites, case):
    assert isinstance(sites.rna.authorize_message(case.message, case.record), messages.SiteToServer)
    with pytest.raises(TypeError, match="as a control message"):
        sites.rna.host.outbox.authorize_control_message(case.message)


@pytest.mark.parametrize(("kind", "check"), CELLS)
def test_check_stops_the_message(sites, case, check):
    state, flushes = sites.rna.host.state, []
    commit_entries = state._commit_entries

    async def restrict_during_flush(*arguments, **options):
        state._commit_entries = commit_entries
        flushes.append(await commit_entries(*arguments, **options))
        await asyncio.create_task(apply_restriction(sites, check, case.record, case.part))

    if check in QUORUM_CHECKS:
        sites.call(apply_restriction(sites, check, case.record, case.part))
    else:
        state._commit_entries = restrict_during_flush
        with pytest.raises(FedmatchError, match=EXPECTED_REASONS[check]):
            sites.rna.authorize_message(case.message, case.record)
        assert flushes
    commit_count = state.commit_count
    with pytest.raises(FedmatchError, match=EXPECTED_REASONS[check]):
        sites.rna.authorize_message(case.message, case.record)
    assert state.commit_count == commit_count  # The first pass has refused it, so it has no audit entry.
