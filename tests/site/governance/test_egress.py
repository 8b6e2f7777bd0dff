from contextlib import closing
from typing import get_args

import pytest

from fedmatch.arrays import encode_arrays
from fedmatch.errors import PolicyError
from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.releases import CONTENT_VERSION, ReleaseContent, create_release_request
from fedmatch.protocol.versions import compute_digest
from fedmatch.releases.kinds import KINDS
from fedmatch.site.governance.atlas_releases import PLAIN_TABLES, PlainSummary
from fedmatch.site.governance.egress import Egress
from fedmatch.site.governance.message_rules import MESSAGE_RULES, PlainRefusal, PlainRelease, get_message_rule
from tests.archives.archive import extract_archive
from tests.site.daemon.serving_site import SitePair

FORBIDDING_VALUES = {"min_metacell_size": 1000, "min_metacell_donors": 1000}
"""Every other key forbids with an empty list."""


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    with closing(SitePair(extract_archive(tmp_path_factory.mktemp("archive"), "0.4.0"))) as sites:
        sites.rna.prepare_dataset("cells")  # The archive's version releases no means.
        yield sites


@pytest.fixture
def site(sites):
    policy = sites.rna.layout.policy_path.read_bytes()
    yield sites.rna
    sites.rna.layout.policy_path.write_bytes(policy)


def forbid_key(site, key):
    site.edit_policy(**{key: FORBIDDING_VALUES.get(key, ())})


def test_table_has_exactly_the_types_of_a_link_to_a_server():
    outgoing, incoming = set(get_args(messages.SiteToServer)), set(get_args(messages.ServerToSite))
    plain_types = {PlainRelease, PlainRefusal, PlainSummary, *PLAIN_TABLES.values()}
    assert set(MESSAGE_RULES) == outgoing | incoming | plain_types
    accepted = {message_type for message_type, rule in MESSAGE_RULES.items() if rule.may_leave}
    wrapped = {messages.Release, messages.AtlasSummary, messages.Populations}
    assert accepted == outgoing - wrapped | plain_types


def test_new_message_type_is_neither_sent_nor_answered(monkeypatch):
    class CellTable(messages.Message, frozen=True):
        values: bytes

    monkeypatch.setattr(messages, "SiteToServer", messages.SiteToServer | CellTable)
    with pytest.raises(TypeError, match="CellTable has no row"):
        Egress(None, "rna", None, None).authorize_message(CellTable(b"1"), "server-1")
    with pytest.raises(TypeError, match="CellTable has no row"):
        get_message_rule(CellTable(b"1"))


def test_release_that_the_egress_function_has_not_encrypted_is_refused():
    with pytest.raises(TypeError, match="Release cannot leave a site"):
        Egress(None, "rna", None, None).authorize_message(messages.Release(None, b"", None), "server-1")


@pytest.mark.parametrize("message_type", [messages.StepOutput, messages.Accepted])
@pytest.mark.parametrize("key", MESSAGE_RULES[messages.StepOutput].policy_keys)
def test_each_policy_key_stops_arrays(sites, site, message_type, key, monkeypatch):
    monkeypatch.setattr("fedmatch.site.governance.egress.check_message", lambda *_, **__: None)
    record, data = sites.create_run(), encode_arrays({})
    position = messages.Position(record.run_id, 0, "0" * 64, 0)
    message = messages.StepOutput(position, data, False, compute_digest(data))
    if message_type is messages.Accepted:
        message = messages.Accepted(position, "0" * 64, message)
    assert site.authorize_message(message, record) == message
    forbid_key(site, key)
    with pytest.raises(RejectionError, match="policy"):
        site.authorize_message(message, record)


# test_egress_table.py covers the key that applies only to an inconclusive run.
@pytest.mark.parametrize("key", [k for k in MESSAGE_RULES[PlainRelease].policy_keys if k != "accept_inconclusive"])
def test_each_policy_key_stops_a_release(sites, site, key):
    record, kind = (
        sites.create_finished_run(),
        next((name for name in KINDS if key in KINDS[name].POLICY_KEYS), "labels"),
    )
    request = create_release_request(record.run_id, record.commits[-1].version, "rna", kind, ("name",))
    site.edit_policy(released_labels=("name",), cell_columns=("name",), released_genes=("name",))
    site.edit_policy(released_gene_profiles=("*",), released_marker_profiles=("*",))
    site.host.outbox.check_release(request, record)
    release = PlainRelease(signed := sites.sign_statement(request), signed, None, is_cell_column=kind == "labels")
    forbid_key(site, key)
    with pytest.raises((PolicyError, RejectionError), match="policy"):
        site.authorize_message(release, record)


def test_profile_that_the_policy_has_forbidden_since_its_computation_does_not_leave(sites, site):
    record, genes = sites.create_finished_run(), site.registry.get_catalog().datasets[0].linkable_features[:2]
    request = create_release_request(record.run_id, record.commits[-1].version, "rna", "gene_profiles", ())
    content = ReleaseContent(b"", version=CONTENT_VERSION, feature_names=genes)
    site.edit_policy(released_gene_profiles=genes[:1])
    with pytest.raises(PolicyError, match="no longer allows 1 of the features"):
        site.authorize_message(PlainRelease(signed := sites.sign_statement(request), signed, content), record)


@pytest.mark.parametrize("key", MESSAGE_RULES[messages.Catalog].policy_keys)
def test_each_policy_key_restricts_the_catalog(site, key):
    catalog = site.registry.get_catalog()
    forbid_key(site, key)
    assert site.registry.get_catalog() != catalog
