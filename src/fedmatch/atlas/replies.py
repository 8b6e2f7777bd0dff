"""Merges the servers' lists of a researcher's atlases, and decides whether the result may be reported."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Set

from msgspec.structs import replace

from fedmatch.protocol.atlas_api import AtlasList, AtlasView
from fedmatch.protocol.placement import Group
from fedmatch.replication.atlas_quorum import describe_atlas_catch_up, is_atlas_write_quorum
from fedmatch.replication.quorum import has_majority


def _rank_view(view: AtlasView) -> tuple[object, ...]:
    """The record only grows, and so does the progress of a version, so the highest rank is the most recent view."""
    status = view.status
    stops = status.state == "removed", status.state == "cancelled", status.is_terminal
    progress = sum(run.is_terminal for run in status.runs), sum(bool(run.notice) for run in status.runs)
    return view.keys[-1], *stops, *progress, -len(status.waiting_for), status.state == "paused", bool(status.reason)


def _merge_views(copies: Collection[AtlasView]) -> AtlasView:
    best = max(copies, key=_rank_view)
    marks = (view.marks for view in copies if view.keys[-1] == best.keys[-1])
    keys = sorted({key for view in copies for key in view.keys})
    return replace(best, keys=tuple(keys), marks=best.marks.union(*marks))


class AtlasReplies:
    def __init__(self, lists: Mapping[str, AtlasList], groups: Iterable[Group]) -> None:
        """`lists` are by server. There are two `groups` of servers during a change, and otherwise one."""
        self._lists, self._groups = lists, list(groups)
        self._servers = Group().union(*self._groups)
        self._retired_sites = frozenset[str]().union(*(reply.retired_sites for reply in lists.values()))
        self._known_sites = {site for reply in lists.values() for site in reply.link_levels} - self._retired_sites
        self._copies = defaultdict[str, dict[str, AtlasView]](dict)
        for server, reply in lists.items():
            for view in reply.views:
                self._copies[view.status.name][server] = view
        self.views = [_merge_views(copies.values()) for copies in self._copies.values()]

    def _describe_catch_up(self, sites: Set[str], *, needs_all_sites: bool = False) -> str | None:
        links = {server: reply.link_levels for server, reply in self._lists.items()}
        return describe_atlas_catch_up(links, sites, self._servers, needs_all_sites=needs_all_sites)

    def describe_omission(self) -> str | None:
        """Return why the replies may lack a whole atlas, of which a single site can have the last copy."""
        if not self._known_sites and not self._retired_sites:
            return "no site has connected to the servers"
        return self._describe_catch_up(self._known_sites, needs_all_sites=True)

    def describe_gap(self) -> str | None:
        """Return why a view may lack a confirmed command or what an earlier status has shown.

        A later version need not have the sites of this one, but a write quorum of these holds the command that ends it.
        """
        views = [view for view in self.views if "remove" not in view.marks]
        for view in views:
            if "supersede" in view.marks and (omission := self.describe_omission()):
                return omission
            if cause := self._describe_catch_up(view.sites - self._retired_sites):
                return cause
            if "end" in view.marks and not view.status.is_terminal:
                sites = ", ".join(view.status.waiting_for) or "its sites"
                return f"atlas {view.status.name} has ended, but its outcome has to be reported again by {sites}"
        return None if views else self._describe_catch_up(self._known_sites)

    def _is_replicated(self, view: AtlasView) -> bool:
        nodes = set[str]()
        for server, copy in self._copies[view.status.name].items():
            if (copy.keys[-1], copy.marks) == (view.keys[-1], view.marks):
                nodes.update([server], copy.copy_sites)
        if "remove" in view.marks:  # Its sites may have left since.
            return all(has_majority(nodes, group) for group in self._groups)
        return all(is_atlas_write_quorum(nodes, view.sites - self._retired_sites, group) for group in self._groups)

    def list_unreplicated_views(self) -> list[AtlasView]:
        """Return those whose version or marks a later status could lack."""
        return [view for view in self.views if not self._is_replicated(view)]
