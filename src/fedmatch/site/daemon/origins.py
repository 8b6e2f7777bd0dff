"""Checks what a message derives from: the removals, cancellations and revocations, and the site's catch-up.

`Egress` checks the policy and the withdrawals. The outbox applies both before and after the flush of the audit entry.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from fedmatch.errors import UnavailableError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import AtlasRecord
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord, Signed
from fedmatch.protocol.releases import decode_release_request
from fedmatch.releases.kinds import KINDS
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.daemon.atlas_parts import PartTable
from fedmatch.site.daemon.permissions import Permissions
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.site_state import SiteState
from fedmatch.site.governance.atlas_releases import PlainPopulations, PlainSummary
from fedmatch.site.governance.egress import OutgoingMessage, get_rejection, get_step_output
from fedmatch.site.governance.message_rules import PlainRefusal, PlainRelease, get_message_rule, is_column_refusal

_Release = PlainRelease | PlainSummary | PlainPopulations
Origin = RunRecord | _Release | messages.Catalog
"""What decides whether a message may leave. A record stands for the rounds of its run."""


def get_origin(message: OutgoingMessage, record: RunRecord | None) -> Origin | None:
    """Return None for a message that holds nothing of a dataset."""
    if isinstance(message, PlainRefusal):
        return message.release
    if isinstance(message, _Release | messages.Catalog):
        return message
    if get_step_output(message) is not None or is_column_refusal(get_rejection(message)):
        if record is None:
            raise ValueError(f"{type(message).__name__} needs the record of its run")
        return record
    if get_message_rule(message).audit_kind not in (None, "arrays", "opening", "refusal"):
        raise TypeError(f"{type(message).__name__} has no origin, so it cannot leave a site")
    return None


def get_parties_key(record: RunRecord) -> Hashable:
    """Return the key of the permission that `OriginChecks.check_parties` gives."""
    return "parties", record.run_id, record.has_result


class _Sources(NamedTuple):
    run_ids: list[str]
    statements: list[Signed]
    """The request and the recipient's key, unless the atlas has signed them in advance."""
    has_scores: bool
    """Whether the release holds or derives from the latent scores of the runs."""
    column: str
    annotation_digest: str
    part: AtlasRecord | None


@dataclass(frozen=True)
class OriginChecks:
    """Its coroutines run on the event loop, and its other methods block. They raise an error to refuse."""

    site: str
    state: SiteState
    registry: DatasetRegistry
    verifier: RecordVerifier
    permissions: Permissions
    parts: PartTable
    find_catch_up_rejection: Callable[[], messages.Rejected | None]
    read_catalog: Callable[[], messages.Catalog]

    async def confirm_atlas(self, origin: Origin) -> None:
        """Learn the confirmed commands of the atlas of `origin`. Half of its sites need not have received them."""
        if isinstance(origin, RunRecord):
            if not origin.has_result:
                await self.parts.confirm_run(origin.run_id)
        elif isinstance(origin, _Release):
            key = None  # A read can bring a later version with the same transfer, and with other sites.
            while (part := (await self.state.call_in_thread(self._list_sources, origin)).part) and part.key != key:
                await self.parts.confirm_version(key := part.key)

    async def check_origin(self, origin: Origin) -> None:
        if isinstance(origin, messages.Catalog):  # It has its own rule for the catch-up, which `read_catalog` applies.
            if replace(await self.state.call_disk(self.read_catalog), version=origin.version) != origin:
                raise RejectionError("busy", "the catalog has changed")
            return
        if isinstance(origin, RunRecord):
            await self.permissions.check(get_parties_key(origin), self.check_parties, origin)
            if not origin.has_result:
                self.parts.check_run(origin.run_id)
        else:
            await self.state.call_in_thread(partial(self.check_release, origin, is_computed=True))
        if rejection := self.find_catch_up_rejection():
            raise RejectionError(rejection.kind, rejection.reason)

    def check_parties(self, record: RunRecord) -> None:
        """Check that the steward has not removed the run, and that its researcher is not revoked."""
        if self.state.files.is_removed(record.run_id):
            self.state.files.delete_run_files(record.run_id)  # The steward's command misses a write that overlaps it.
            raise RejectionError("failed", "the site's steward has removed the run")
        if not record.has_result:  # A replay goes on: it restores a site's result from the same messages.
            try:
                self.verifier.verify_researcher(record)
            except SignatureError as error:
                has_started = record.commits or self.state.has_checkpoint(record.run_id)
                raise RejectionError("failed" if has_started else "refused", str(error)) from error

    def _list_sources(self, release: _Release) -> _Sources:
        if isinstance(release, PlainRelease):
            request, statements = decode_release_request(release.signed_release), [release.signed_key]
            has_scores, part = "accept_inconclusive" in KINDS[request.kind].POLICY_KEYS, None
            if request.version:
                statements.append(release.signed_release)
            else:  # Only an atlas signs a request before the run has its final version.
                part = self.parts.find_transfer_part(release.signed_release)
            column = KINDS[request.kind].get_column(request) or ""
            return _Sources([request.run_id], statements, has_scores, column, request.annotation_digest, part)
        part = self.parts.read_active_part(release.dataset.key)
        runs = part.group_dataset_runs(self.site)[release.dataset.name]
        run_ids = [run.run_id for run in runs]
        if isinstance(release, PlainSummary):
            return _Sources(run_ids, [], True, "", "", part)
        annotation_digest = runs[0].get_annotation_digest(self.site)
        return _Sources(run_ids, [release.signed_key], True, release.dataset.label_column, annotation_digest, part)

    def check_release(self, release: _Release, *, is_computed: bool = False) -> None:
        """It reads no content, so it can also precede the computation."""
        sources = self._list_sources(release)
        for statement in sources.statements:
            self.verifier.verify_signed(statement, require_current=True)
        if sources.part and not isinstance(release, PlainPopulations):  # The header covers the transfers.
            self.verifier.check_valid_at(sources.part.signed_header, sources.part.header.submitted_at)
        for run_id in sources.run_ids:
            if (record := self.state.records.read_record(run_id)) is None:
                raise UnavailableError(f"run {run_id} is unknown at this site")
            if record.tombstone is not None or self.state.files.is_removed(run_id):
                remedy = "; run `fedmatch atlas update`" if sources.part else ""
                raise RejectionError("failed", f"run {run_id} has been removed{remedy}")
            needs_consent = sources.has_scores and record.is_inconclusive
            if needs_consent and not self.registry.accepts_inconclusive_run(record.request):
                raise RejectionError(
                    "refused", f"run {run_id} is inconclusive, and the policy lacks accept_inconclusive = true"
                )
            if sources.annotation_digest and run_id == sources.run_ids[0]:  # The runs have one dataset.
                is_equal = self.registry.check_annotations(record.request, sources.column, sources.annotation_digest)
                if is_computed and not is_equal:
                    raise RejectionError("busy", "the annotations were imported again during the computation")
