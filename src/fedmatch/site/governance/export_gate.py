"""The gate of every export: it compares the site's directory with read quorums of servers that have caught up.

A volume snapshot, or a site that is stopped, can lack a withdrawal, a removal, a release or a version of an atlas.
"""

import logging
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cached_property
from typing import NamedTuple, TypeVar

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.signatures import SignatureError, read_identity
from fedmatch.protocol import api, messages
from fedmatch.protocol.atlas import AtlasRecord, get_decisions, get_researcher_key
from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.records import RunRecord
from fedmatch.replication.atlas_quorum import describe_part_gap
from fedmatch.replication.atlas_verifier import is_removal_in_force, verify_atlas
from fedmatch.replication.quorum import intersects_majorities, is_read_quorum
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.governance.staleness import check_keys, check_not_restored, check_record
from fedmatch.site.storage.atlases import read_atlas_parts
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import read_site_record
from fedmatch.storage.continuity import has_valid_ctime_marker
from fedmatch.storage.files import LOCK_FILE_NAME, is_serving
from fedmatch.transport.membership import MembershipStore
from fedmatch.transport.servers import ServerPool

_LOGGER = logging.getLogger(__name__)
_Reply = TypeVar("_Reply")


class CurrentAtlas(NamedTuple):
    part: AtlasRecord
    """The site's part, with the commands that the servers hold."""
    has_withdrawal: bool


def _needs_quorums(layout: SiteLayout) -> bool:
    if not layout.config.servers or has_valid_ctime_marker(layout.directory):  # That is the steward's confirmation.
        return False
    servers = MembershipStore(layout.directory, layout.config).placement.live_servers
    # The nodes of a stopped local cluster share one directory, so its snapshot reverts the servers too.
    directories = [layout.directory.resolve().parent / name for name in servers]
    return not all((path / LOCK_FILE_NAME).exists() and not is_serving(path) for path in directories)


class ExportGate:
    """Create one for each export. With `is_offline` it needs no quorum, but still applies every reply that it gets.

    The private methods raise an error for what the site lacks, and return why the replies are no quorum. So a finding
    takes priority over the advice to pass `--offline`.
    """

    def __init__(self, layout: SiteLayout, *, is_offline: bool) -> None:
        self._layout, self._needs_quorums = layout, not is_offline and _needs_quorums(layout)
        self._site = read_identity(layout.directory).name
        try:
            self._servers: ServerPool | None = ServerPool(layout.directory)
        except InputError:  # The site has no servers or no credentials.
            self._servers = None

    @cached_property
    def _verifier(self) -> RecordVerifier:
        """Only the servers' parts and the commands of an atlas need the credentials, which may be lost."""
        return RecordVerifier(self._layout.directory)

    def _ask_holders(
        self,
        key: str,
        request: messages.Message,
        reply_type: type[_Reply],
        path: str,
        describe_gap: Callable[[ServerPool, Mapping[str, _Reply]], str | None],
    ) -> tuple[list[_Reply], str | None]:
        """Return the replies, and why they are no read quorum if the export needs one."""
        if (servers := self._servers) is None:
            return [], "the site's credentials cannot be read" if self._needs_quorums else None

        def find_gap(replies: Mapping[str, _Reply]) -> str | None:
            return describe_gap(servers, replies) if self._needs_quorums else None

        replies = servers.broadcast_to_holders(key, request, reply_type, path, is_sufficient=lambda r: not find_gap(r))
        return list(replies.values()), find_gap(replies)

    def _check_withdrawals(self, run_ids: Sequence[str]) -> str | None:
        key = get_site_key(self._site)

        def describe_gap(servers: ServerPool, replies: Mapping[str, messages.Withdrawals]) -> str | None:
            placement, complete = servers.members.placement, {name for name, r in replies.items() if r.is_complete}
            absent = placement.get_holders(key) - replies.keys()
            if not absent or all(intersects_majorities(complete, group) for group in placement.get_groups(key)):
                return None
            return f"the site's withdrawals need an answer from {' or '.join(sorted(absent))}"

        request = messages.Withdrawals()
        replies, gap = self._ask_holders(key, request, messages.Withdrawals, messages.WITHDRAWALS_PATH, describe_gap)
        check_keys(self._layout, run_ids, replies)
        return gap

    def _check_record(self, run_id: str) -> str | None:
        """A run without a result here needs no quorum, because nothing is exported."""

        def describe_gap(servers: ServerPool, copies: Mapping[str, api.RecordCopy]) -> str | None:
            holders = servers.members.placement.get_holders(run_id)
            levels = dict(sorted(item for copy in copies.values() for item in (copy.levels or {}).items()))
            sites = next((copy.request.sites for copy in copies.values()), ())
            if sites and is_read_quorum(levels, sites, holders):
                return None
            names = sorted(name for name in (*holders, *sites) if levels.get(name) != messages.Level.TRANSITIVE)
            cause = f"these nodes of run {run_id} are absent or have not caught up: {', '.join(names)}"
            absent_partners = set(sites) - levels.keys() - {self._site}
            return cause + "".join(
                f"; if {name} has left, add it to the servers' retired_sites" for name in absent_partners
            )

        request = api.GetRecord(run_id, needs_levels=True)
        replies, gap = self._ask_holders(run_id, request, api.RecordCopy, messages.RECORD_PATH, describe_gap)
        copies = list[RunRecord](replies)
        if gap and any(
            copy.levels is None for copy in replies
        ):  # A server of 0.5.0 replies to this only with a quorum.
            request = api.GetRecord(run_id, needs_quorum=True)
            confirmed, _ = self._ask_holders(run_id, request, RunRecord, messages.RECORD_PATH, lambda *_: None)
            copies, gap = copies + confirmed, None if confirmed else gap
        check_record(self._layout, run_id, copies)
        record = read_site_record(self._layout, run_id)
        if record is None and copies:
            raise UnavailableError(
                f"this site has yet to copy run {run_id} from its servers; run `fedmatch site serve`"
            )
        return gap if record and record.has_result else None

    def _read_parts(
        self,
        researcher: str,
        name: str | None,
        select_part: Callable[[list[AtlasRecord]], AtlasRecord | None],
    ) -> tuple[CurrentAtlas | None, str | None]:
        """Return what `select_part` chooses among the started parts of the site and the servers, the newest last."""
        stored = {part.key: part for part in read_atlas_parts(self._layout, f"{researcher}.{name or '*'}.*")}
        key = get_researcher_key(researcher)

        def select_started_part(parts: Iterable[AtlasRecord]) -> AtlasRecord | None:
            return select_part(sorted((p for p in parts if get_decisions(p).is_started), key=lambda part: part.rank))

        def merge_replies(replies: Sequence[messages.AtlasParts]) -> AtlasRecord | None:
            parts = dict(stored)
            for part in (part for reply in replies for part in reply.parts):
                try:
                    verify_atlas(self._verifier, part, self._site)
                    parts[part.key] = parts.get(part.key, part).merge(part)
                except SignatureError as error:
                    _LOGGER.warning("a server has sent an invalid part of an atlas: %s", error)
            return select_started_part(parts.values())

        def describe_gap(servers: ServerPool, replies: Mapping[str, messages.AtlasParts]) -> str | None:
            if (part := merge_replies(list(replies.values()))) is None:
                return None
            groups = servers.members.placement.get_quorum_groups(key)
            cause = describe_part_gap(replies, part.header.run_digests.keys(), groups)
            return cause and f"the state of atlas {part.header.name} is not confirmed: {cause}"

        exported = select_started_part(stored.values()) if name else None
        digests = frozenset(part.digest for part in stored.values())
        request = messages.GetAtlasParts(researcher, name, digests, exported.key if exported else None)
        replies, gap = self._ask_holders(key, request, messages.AtlasParts, messages.ATLAS_PARTS_PATH, describe_gap)
        if (part := merge_replies(replies)) is None:
            return None, None
        if name and part.key not in stored:
            raise UnavailableError(
                f"this site has yet to copy version {part.header.version} of atlas {name} from its servers; run "
                "`fedmatch site serve`, or export an earlier version with --atlas-version"
            )
        return CurrentAtlas(part, any(reply.has_withdrawal for reply in replies)), gap

    def _check_atlas_of_run(self, record: RunRecord) -> str | None:
        """The sites of a run add its removal by `atlas remove` to its record only once they serve."""

        def select_part(parts: list[AtlasRecord]) -> AtlasRecord | None:
            parts = [part for part in parts if any(run.run_id == record.run_id for run in part.runs)]
            if any(is_removal_in_force(self._verifier, part) for part in parts if part.actions):
                raise InputError(f"run {record.run_id} has been removed with atlas {parts[-1].header.name}")
            return parts[-1] if parts else None

        return self._read_parts(record.request.researcher, None, select_part)[1]

    def _check_runs(self, run_ids: Sequence[str]) -> list[str | None]:
        for run_id in run_ids:
            check_not_restored(self._layout, run_id)
        return [self._check_withdrawals(run_ids), *map(self._check_record, run_ids)]

    def check_run(self, run_id: str) -> None:
        """Raise an error if the site may lack a withdrawal, or a removal or a release of `run_id`."""
        gaps, record = self._check_runs([run_id]), read_site_record(self._layout, run_id)
        _check_gaps(*gaps, self._check_atlas_of_run(record) if record else None)

    def read_atlas(self, researcher: str, name: str, version: int | None) -> CurrentAtlas | None:
        """Return `version` or the newest one; None if it is unknown or removed. `check_atlas_runs` has to follow."""

        def select_part(parts: list[AtlasRecord]) -> AtlasRecord | None:
            kept = (part for part in reversed(parts) if "remove" not in get_decisions(part).actions)
            return next((part for part in kept if version in (None, part.header.version)), None)

        atlas, gap = self._read_parts(researcher, name, select_part)
        _check_gaps(gap)
        return atlas

    def check_atlas_runs(self, run_ids: Sequence[str]) -> None:
        """Like `check_run`, for runs of a result of `read_atlas`."""
        _check_gaps(*self._check_runs(run_ids))


def _check_gaps(*gaps: str | None) -> None:
    if gap := next(filter(None, gaps), None):
        raise UnavailableError(
            "too few servers have answered to rule out that this directory is a snapshot from before a withdrawal or a "
            f"removal ({gap}); repeat this when they answer, or pass --offline (in Python, offline=True) if it is the "
            "current one"
        )
