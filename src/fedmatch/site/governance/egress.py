"""Checks each message that leaves a site against its policy and schema, and describes it for the audit log."""

from pathlib import Path
from typing import Any, Protocol, assert_never

import msgspec
from prometheus_client import Counter

from fedmatch.arrays import describe_arrays, view_arrays
from fedmatch.errors import InputError, PolicyError
from fedmatch.method.schema import check_message
from fedmatch.pki.encryption import encrypt_message
from fedmatch.pki.identity import Identity
from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest, decode_release_request
from fedmatch.protocol.versions import compute_digest
from fedmatch.releases.kinds import KINDS, validate_content
from fedmatch.site.governance.atlas_releases import (
    PlainPopulations,
    PlainSummary,
    authorize_populations,
    check_populations,
    check_summary,
    get_table,
)
from fedmatch.site.governance.audit import AuditEntry
from fedmatch.site.governance.message_rules import PlainRefusal, PlainRelease, get_message_rule, is_column_refusal
from fedmatch.site.governance.policy import RunAuthority

_SENT_BYTES = Counter("fedmatch_released_bytes", "Bytes that have left this site, by kind.", ["kind"])


OutgoingMessage = messages.SiteToServer | PlainRelease | PlainRefusal | PlainSummary | PlainPopulations


def get_step_output(message: OutgoingMessage) -> messages.StepOutput | None:
    """Return the arrays of a round that `message` is or carries."""
    return message if isinstance(message, messages.StepOutput) else getattr(message, "next_output", None)


def get_rejection(message: OutgoingMessage) -> messages.Rejected | None:
    """Return the rejection that `message` is or carries."""
    return message if isinstance(message, messages.Rejected) else getattr(message, "rejection", None)


def check_control_message(message: messages.SiteToServer) -> None:
    """Raise `TypeError` unless `message` may leave without a check of the policy and without an audit entry."""
    rule = get_message_rule(message)
    is_plain_rejection = isinstance(message, messages.Rejected) and not is_column_refusal(message)
    if not (rule.may_leave and (rule.audit_kind is None or is_plain_rejection)):
        raise TypeError(f"{type(message).__name__} cannot leave a site as a control message")


class AuditSink(Protocol):
    def append_entry(self, entry: AuditEntry) -> None: ...


class Egress:
    def __init__(self, directory: Path, site: str, registry: RunAuthority, audit_log: AuditSink) -> None:
        self._directory, self._site, self._registry, self._audit_log = directory, site, registry, audit_log

    def authorize_message(
        self,
        message: OutgoingMessage,
        server: str,
        record: RunRecord | None = None,
        metacell_count: int | None = None,
    ) -> messages.SiteToServer:
        """Return `message` for sending to `server`, after the policy has allowed it and the audit log has stored it.

        The row of its type in `MESSAGE_RULES` selects the check. Raise `TypeError` if no row lets it leave.
        `metacell_count` is a current result of `authorize_arrays`, with which the arrays of a round need no file.
        """
        rule = get_message_rule(message)
        if not rule.may_leave:
            raise TypeError(f"{type(message).__name__} cannot leave a site")
        outgoing: Any = message
        match rule.audit_kind:
            case "arrays":
                self._audit_arrays(outgoing, server, record, metacell_count)
            case "opening":
                self._audit_refusal(outgoing, server, record)
                self._audit_arrays(outgoing, server, record, metacell_count)
            case "release":
                outgoing = self._encrypt_release(outgoing, server, record)
            case "refusal":
                self._audit_refusal(outgoing, server, record)
                outgoing = get_rejection(outgoing)
            case "catalog":
                content = {dataset.name: dataset.digest for dataset in outgoing.datasets}
                self._append_entry("catalog", msgspec.msgpack.encode(outgoing), content, server, "researchers")
            case "alignment":
                check_summary(self._registry, outgoing)
                self._audit_atlas_release(outgoing, server)
                outgoing = messages.AtlasSummary(
                    outgoing.content.arrays, outgoing.alignment_digest, outgoing.has_inconclusive_run
                )
            case "populations":
                outgoing = self._encrypt_populations(outgoing, server)
            case None:
                pass
            case _:
                assert_never(rule.audit_kind)
        return outgoing

    def authorize_arrays(self, record: RunRecord) -> int:
        """Return the number of shared meta-cells; raise `RejectionError` unless the run's arrays may leave."""
        return self._registry.authorize_run(record.request).shared_metacell_count

    def authorize_release(self, request: ReleaseRequest, record: RunRecord) -> ReleaseRequest:
        """Return the request with the names that may leave, or raise `PolicyError` or `RejectionError`."""
        dataset = self._registry.authorize_run(record.request, is_finished=True)
        return KINDS[request.kind].authorize_release(request, self._registry.get_rules(record.request), dataset)

    def audit_release(self, request: ReleaseRequest, content: ReleaseContent, server: str, record: RunRecord) -> bytes:
        """Check a release against the policy and its schema, write its audit entry, and return its plaintext."""
        allowed_names = self.authorize_release(request, record).names
        if forbidden_names := set(content.feature_names).difference(allowed_names):
            raise PolicyError(f"the policy no longer allows {len(forbidden_names)} of the features; repeat the request")
        validate_content(request, content, record)
        plaintext = msgspec.msgpack.encode(content)
        self._append_entry(
            request.kind,
            plaintext,
            describe_arrays(view_arrays(content.arrays)),
            server,
            record.request.get_partner(self._site),
            run_id=record.run_id,
            researcher=record.request.researcher,
            round_index=len(record.commits) - 1,
            names=request.names + content.label_names + content.feature_names,
        )
        return plaintext

    def _encrypt_release(self, release: PlainRelease, server: str, record: RunRecord | None) -> messages.Release:
        signed_release, signed_key, content, is_cell_column = release
        request = decode_release_request(signed_release)
        if record is None or record.run_id != request.run_id:
            raise ValueError(f"a release of run {request.run_id} needs that run's record")
        column = KINDS[request.kind].get_column(request)
        if is_cell_column and not self._registry.get_rules(record.request).is_cell_column(column):
            raise PolicyError(f"the policy no longer lists column {column} in cell_columns")
        request = request.bind_version(record)
        plaintext = self.audit_release(request, content, server, record)
        recipient = Identity(record.request.get_partner(self._site), "site")
        return messages.Release(
            signed_release, *encrypt_message(self._directory, plaintext, signed_key, recipient, request.digest)
        )

    def audit_populations(self, release: PlainPopulations, server: str) -> None:
        check_populations(self._registry, release)
        self._audit_atlas_release(release, server)

    def _encrypt_populations(self, release: PlainPopulations, server: str) -> messages.Populations:
        self.audit_populations(release, server)
        plaintext, recipient = msgspec.msgpack.encode(release.content), release.dataset.requests[0].researcher
        return messages.Populations(
            *encrypt_message(
                self._directory,
                plaintext,
                release.signed_key,
                Identity(recipient, "researcher"),
                release.request.digest,
            )
        )

    def _audit_atlas_release(self, release: PlainSummary | PlainPopulations, server: str) -> None:
        dataset, content, researcher = release.dataset, release.content, release.dataset.requests[0].researcher
        kind, recipient, names = "alignment", "shards", tuple[str, ...]()
        if isinstance(release, PlainPopulations):
            kind, recipient, column = get_table(release), researcher, filter(None, [dataset.label_column])
            names = (*release.request.features, *column, *content.label_names, *content.feature_names)
        origin = {"atlas": dataset.atlas_name, "dataset": dataset.name}
        arrays = describe_arrays(view_arrays(content.arrays))
        data = msgspec.msgpack.encode(content)
        self._append_entry(kind, data, origin | arrays, server, recipient, researcher=researcher, names=names)

    def _audit_refusal(self, message: OutgoingMessage, server: str, record: RunRecord | None) -> None:
        if (rejection := get_rejection(message)) is None or not is_column_refusal(rejection):
            return
        if record is None:
            raise ValueError("the refusal of a column needs the record of a run")
        if not isinstance(message, PlainRefusal):
            self.authorize_arrays(record)  # The column is that of the run's filter.
        elif isinstance(release := message.release, PlainRelease):
            self.authorize_release(decode_release_request(release.signed_release), record)
        else:
            authorize_populations(self._registry, release.dataset, release.request)
        request, reason = record.request, rejection.reason
        content = {"reason": reason, "partner": request.get_partner(self._site)}
        if cell_filter := request.spec.get_filter(request.get_side(self._site)):
            content["filter"] = repr(str(cell_filter))
        fields = {"run_id": record.run_id, "researcher": request.researcher}
        self._append_entry("refusal", reason.encode(), content, server, "researchers", **fields)

    def _audit_arrays(
        self, message: OutgoingMessage, server: str, record: RunRecord | None, metacell_count: int | None
    ) -> None:
        if (output := get_step_output(message)) is None:
            return
        if record is None or record.run_id != output.position.run_id:
            raise ValueError(f"arrays of run {output.position.run_id} need that run's record")
        metacell_count = metacell_count or self.authorize_arrays(record)
        arrays = view_arrays(output.arrays)
        try:
            check_message(
                arrays,
                output.position.round_index,
                output.position.step_index,
                output.is_summary,
                metacell_count=metacell_count,
                link_count=len(record.request.spec.links),
            )
        except InputError as error:
            raise RejectionError("failed", f"the site's message does not fit its schema: {error}") from error
        if arrays:
            self._append_entry(
                "summary" if output.is_summary else "scores",
                output.arrays,
                describe_arrays(arrays),
                server,
                "shards" if output.is_summary else record.request.get_partner(self._site),
                run_id=record.run_id,
                researcher=record.request.researcher,
                round_index=output.position.round_index,
                step_index=output.position.step_index,
                digest=output.digest,
            )

    def _append_entry(
        self, kind: str, data: bytes, content: dict[str, str], server: str, recipient: str, **fields: Any
    ) -> None:
        fields["digest"] = fields.get("digest") or compute_digest(data)
        self._audit_log.append_entry(
            AuditEntry(
                kind=kind,
                server=server,
                recipient=recipient,
                content=content,
                byte_count=len(data),
                **fields,
            )
        )
        _SENT_BYTES.labels(kind).inc(len(data))
