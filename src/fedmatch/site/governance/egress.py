"""The one function through which every message leaves a site."""

from typing import Any, Protocol, get_args

import msgspec
from prometheus_client import Counter

from fedmatch.arrays import Arrays, decode_arrays
from fedmatch.errors import InputError, PolicyError
from fedmatch.method.schema import check_message
from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.releases import ReleaseRequest, decode_release_request
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.governance.audit import AuditEntry
from fedmatch.site.governance.policy import check_allowed

_RELEASED_BYTES = Counter("fedmatch_released_bytes", "Bytes that have left this site, by kind.", ["kind"])


class AuditSink(Protocol):
    def append_entry(self, entry: AuditEntry) -> None: ...


def check_release_shape(
    request: ReleaseRequest, record: RunRecord, arrays: Arrays, label_names: tuple[str, ...]
) -> None:
    """Raise `RejectionError` unless `arrays` have exactly the form of the requested release, a row for each pair."""
    pair_count = record.commits[-1].report.pair_count
    if request.kind == "labels":
        expected = {"labels": f"int32[{pair_count}]", "shares": f"uint8[{pair_count}]"}
        is_valid = _describe_arrays(arrays) == expected and len(set(label_names)) == len(label_names)
        is_valid = is_valid and set(arrays["labels"].tolist()) - {-1} == set(range(len(label_names)))
    else:
        is_valid = _describe_arrays(arrays) == {"values": f"float16{[pair_count, len(request.names)]}"}
        is_valid = is_valid and not label_names
    if not is_valid:
        raise RejectionError("failed", f"the release does not hold {request.kind} for the run's {pair_count} pairs")


def _describe_arrays(arrays: Arrays) -> dict[str, str]:
    return {name: f"{array.dtype}{list(array.shape)}" for name, array in arrays.items()}


class Egress:
    def __init__(self, site: str, registry: DatasetRegistry, audit_log: AuditSink) -> None:
        self._site, self._registry, self._audit_log = site, registry, audit_log

    def release_message(
        self, message: messages.SiteToServer, server: str, record: RunRecord | None = None
    ) -> messages.SiteToServer:
        """Return `message` for sending to `server`, after the policy has allowed it and the audit log has stored it.

        Only `StepOutput`, `Release` and `Catalog` derive from a dataset. The other messages hold run records, digests
        and reasons; they are not audited and do not block.
        """
        match message:
            case (messages.StepOutput() as output) | messages.Accepted(next_output=messages.StepOutput() as output):
                if record is None or record.run_id != output.position.run_id:
                    raise ValueError(f"arrays of run {output.position.run_id} need that run's record")
                self._release_arrays(output, server, record)
            case messages.Release():
                self._release_content(message, server, record)
            case messages.Catalog():
                content = {dataset.name: dataset.digest for dataset in message.datasets}
                self._audit_release("catalog", msgspec.msgpack.encode(message), content, server, "researchers")
            case _ if not isinstance(message, get_args(messages.SiteToServer)):
                raise TypeError(f"{type(message).__name__} cannot leave a site")
        return message

    def authorize_release(self, request: ReleaseRequest, record: RunRecord) -> None:
        """Raise `PolicyError` or `RejectionError` unless the current policy allows both the run and the release."""
        dataset = self._registry.authorize_run(record.request)
        rules = self._registry.get_rules(record.request)
        for name in request.names:
            if request.kind == "labels":
                check_allowed(rules.released_labels, name, "the release of column")
            else:
                check_allowed(rules.released_genes, name, "the release of gene")
        if request.kind == "labels" and request.names[0] == dataset.options.donor_column:
            raise PolicyError("the donor column is never released")

    def _release_content(self, release: messages.Release, server: str, record: RunRecord | None) -> None:
        request, content = decode_release_request(release.signed_release), release.content
        if record is None or record.run_id != request.run_id:
            raise ValueError(f"a release of run {request.run_id} needs that run's record")
        self.authorize_release(request, record)
        arrays = decode_arrays(content.arrays)
        check_release_shape(request, record, arrays, content.label_names)
        self._audit_release(
            request.kind,
            msgspec.msgpack.encode(content),
            _describe_arrays(arrays),
            server,
            record.request.get_partner(self._site),
            run_id=record.run_id,
            researcher=record.request.researcher,
            round_index=len(record.commits) - 1,
            names=request.names + content.label_names,
        )

    def _release_arrays(self, output: messages.StepOutput, server: str, record: RunRecord) -> None:
        dataset = self._registry.authorize_run(record.request)
        arrays = decode_arrays(output.arrays)
        try:
            check_message(
                arrays,
                output.position.round_index,
                output.position.step_index,
                output.is_summary,
                metacell_count=dataset.shared_metacell_count,
                link_count=len(record.request.spec.links),
            )
        except InputError as error:
            raise RejectionError("failed", f"the site's message does not fit its schema: {error}") from error
        if arrays:
            self._audit_release(
                "summary" if output.is_summary else "scores",
                output.arrays,
                _describe_arrays(arrays),
                server,
                "shards" if output.is_summary else record.request.get_partner(self._site),
                run_id=record.run_id,
                researcher=record.request.researcher,
                round_index=output.position.round_index,
                step_index=output.position.step_index,
            )

    def _audit_release(
        self, kind: str, data: bytes, content: dict[str, str], server: str, recipient: str, **run_fields: Any
    ) -> None:
        self._audit_log.append_entry(
            AuditEntry(
                kind=kind,
                server=server,
                recipient=recipient,
                content=content,
                byte_count=len(data),
                digest=compute_digest(data),
                **run_fields,
            )
        )
        _RELEASED_BYTES.labels(kind).inc(len(data))
