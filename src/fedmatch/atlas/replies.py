"""Merges the servers' lists of a researcher's atlases, and decides whether the result may be reported."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from typing import NamedTuple

from fedmatch.protocol.atlas import AtlasRecord, get_decisions
from fedmatch.protocol.atlas_api import AtlasList, AtlasView, VersionReport
from fedmatch.protocol.atlas_proposals import START_INDEX, AtlasProposal, Slot
from fedmatch.protocol.placement import Group
from fedmatch.replication.atlas_quorum import describe_atlas_catch_up
from fedmatch.replication.quorum import has_majority, intersects_majorities


class Version(NamedTuple):
    record: AtlasRecord
    """It lacks the runs and their commands."""
    report: VersionReport

    @property
    def is_removed(self) -> bool:
        return "remove" in self.record.actions

    @property
    def next_slot(self) -> Slot:
        """The slot of the next transition, unless the version is superseded or removed."""
        return Slot(self.record.header.version, 1 if get_decisions(self.record).outcome is None else 2)


class AtlasHistory(NamedTuple):
    """What a read quorum holds under one name."""

    name: str
    keys: tuple[str, ...] = ()
    """The versions that have started and have not been removed, in ascending order."""
    records: Mapping[str, AtlasRecord] = {}
    current: Version | None = None
    """The newest version that has started."""
    is_record_replicated: bool = True
    """Whether most servers hold the decisions of `current`, like the next field for its progress."""
    is_progress_replicated: bool = True

    def list_proposals(self, slot: Slot) -> set[AtlasProposal]:
        return {item for record in self.records.values() for item in record.proposals if item.slot == slot}

    def find_open_proposal(self) -> AtlasProposal | None:
        """Return the leader of a decision that a client has begun, and whose result `current` does not show."""
        if (current := self.current) is None or current.is_removed:
            slot = Slot(current.record.header.version + 1 if current else 1, START_INDEX)
        else:
            slot = current.next_slot
        return max(self.list_proposals(slot), default=None)


def _merge_reports(copies: Mapping[str, VersionReport], groups: Sequence[Group]) -> VersionReport:
    """A site is absent, or its runs are lost, only if that is so at every server."""
    first, *_ = reports = list(copies.values())

    def is_pulled(site: str) -> bool:
        servers = {server for server, report in copies.items() if site not in report.unpulled_sites}
        return all(intersects_majorities(servers, group) for group in groups)

    return VersionReport(
        {run_id: pair for report in reports for run_id, pair in report.pairs.items()},
        first.lost_sites.intersection(*(report.lost_sites for report in reports)),
        first.progress.merge(*(report.progress for report in reports)),
        {site: cause for site, cause in first.absences.items() if all(site in item.absences for item in reports)},
        {run_id: delay for report in reports for run_id, delay in report.delays.items()},
        min(filter(None, (report.alignment_delay for report in reports)), default=None),
        frozenset(site for site in first.absences if not is_pulled(site)),
    )


def _merge_views(name: str, views: Mapping[str, AtlasView], groups: Sequence[Group]) -> AtlasHistory:
    records = dict[str, AtlasRecord]()
    for record in (record for view in views.values() for record in view.records):
        records[record.key] = records.get(record.key, record).merge(record)
    reports = {server: view.report for server, view in sorted(views.items()) if view.report}
    if not reports:
        return AtlasHistory(name, (), records)
    record = max((records[report.progress.key] for report in reports.values()), key=lambda item: item.rank)
    reports = {server: report for server, report in reports.items() if report.progress.key == record.key}
    report, decisions = _merge_reports(reports, groups), get_decisions(record)
    record_holders = {
        server
        for server in reports
        if any(item.key == record.key and get_decisions(item) == decisions for item in views[server].records)
    }
    progress_holders = {server for server, item in reports.items() if item.progress == report.progress}
    return AtlasHistory(
        name,
        tuple(sorted({key for view in views.values() for key in view.keys})),
        records,
        Version(record, report),
        *(all(has_majority(holders, group) for group in groups) for holders in (record_holders, progress_holders)),
    )


class AtlasReplies:
    def __init__(self, lists: Mapping[str, AtlasList], groups: Sequence[Group]) -> None:
        """`lists` are by server. There are two `groups` of servers during a change, and otherwise one."""
        self._lists, self._servers = lists, Group().union(*groups)
        self._retired_sites = frozenset[str]().union(*(reply.retired_sites for reply in lists.values()))
        self._known_sites = {site for reply in lists.values() for site in reply.link_levels} - self._retired_sites
        views = defaultdict[str, dict[str, AtlasView]](dict)
        for server, reply in lists.items():
            for view in reply.views:
                views[view.name][server] = view
        self.histories = {name: _merge_views(name, copies, groups) for name, copies in sorted(views.items())}

    def get_history(self, name: str) -> AtlasHistory:
        return self.histories.get(name, AtlasHistory(name))

    def _describe_catch_up(self, sites: Set[str], *, needs_all_sites: bool = False) -> str | None:
        links = {server: reply.link_levels for server, reply in self._lists.items()}
        return describe_atlas_catch_up(links, sites, self._servers, needs_all_sites=needs_all_sites)

    def describe_omission(self) -> str | None:
        """Return why the replies may lack a whole atlas, of which a single site can have the last copy."""
        if not self._known_sites and not self._retired_sites:
            return "no site has connected to the servers"
        return self._describe_catch_up(self._known_sites, needs_all_sites=True)

    def describe_gap(self, history: AtlasHistory, others: Iterable[AtlasRecord] = ()) -> str | None:
        """Return why `history` may lack a confirmed proposal or command of its newest version, or of `others`.

        A later version need not have the sites of this one, but a write quorum of these holds the proposal for it.
        """
        if (current := history.current) is None or current.is_removed:
            version = current.record.header.version if current else 0
            others = [*others, *(item for item in history.records.values() if item.header.version > version)]
            site_sets: list[Set[str]] = [self._known_sites]
        else:
            is_undecided = "supersede" in current.record.actions and not history.find_open_proposal()
            if is_undecided and (omission := self.describe_omission()):  # Release 0.5.0 named no successor.
                return omission
            site_sets = [current.record.header.run_digests.keys()]
        site_sets += [record.header.run_digests.keys() for record in others]
        return next(filter(None, (self._describe_catch_up(sites - self._retired_sites) for sites in site_sets)), None)
