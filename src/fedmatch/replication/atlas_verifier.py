"""Verifies that everything in a received atlas record is its researcher's."""

import math

import msgspec

from fedmatch.pki.identity import Identity
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol.atlas import AtlasRecord, get_decisions
from fedmatch.protocol.records import RunCommand, Signed
from fedmatch.replication.verifier import RecordVerifier


def verify_atlas(verifier: RecordVerifier, record: AtlasRecord, site: str | None = None) -> None:
    """Raise `SignatureError` unless `record` is valid and, if `site` is given, exactly that site's part.

    The header's digests cover the runs. A site verifies their own signatures when it starts them or sends labels.
    """
    header, parts = record.header, record.split_parts()
    researcher = Identity(header.researcher, "researcher")
    statements = (record.signed_header, *record.signed_commands, *record.signed_run_commands, *record.signed_proposals)
    if any(verifier.verify_signed(signed) != researcher for signed in statements):
        raise SignatureError(f"only {researcher} can submit or change atlas {header.name}")
    if any(key != record.key for key in (*(c.key for c in record.commands), *(p.key for p in record.proposals))):
        raise SignatureError(f"the record of atlas {header.name} has a command of another version")
    if any(run.request.researcher != header.researcher for run in record.runs):
        raise SignatureError(f"atlas {header.name} has a run of another researcher")
    if any(parts.keys().isdisjoint(run.request.sites) for run in record.runs):
        raise SignatureError(f"the runs of atlas {header.name} differ from those that its header lists")
    if site is not None and parts.get(site) != record:
        raise SignatureError(f"the record is not the part of site {site} in atlas {header.name}")


def is_removal_in_force(verifier: RecordVerifier, record: AtlasRecord) -> bool:
    """Return whether the runs of the verified `record` are removed, also if their own commands have been lost."""
    return any(
        command.action == "remove" and not verifier.is_signer_revoked(signed, record.removed_at or math.inf)
        for command, signed in zip(record.commands, record.signed_commands, strict=True)
    )


def list_run_commands(verifier: RecordVerifier, record: AtlasRecord) -> dict[RunCommand, Signed]:
    """Return the commands in force for the runs of the verified `record`.

    Those of a revoked certificate count only if a server accepted the removal of the version before the revocation.
    """
    return {
        msgspec.msgpack.decode(signed.body, type=RunCommand): signed
        for signed in get_decisions(record).signed_run_commands
        if not verifier.is_signer_revoked(signed, record.removed_at or math.inf)
    }
