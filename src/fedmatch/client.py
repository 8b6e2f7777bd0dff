"""The researcher's client. The `fedmatch run` commands are thin wrappers around it."""

import logging
import os
import re
import secrets
import time
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from datetime import datetime
from functools import cached_property
from itertools import chain
from numbers import Integral
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import msgspec

from fedmatch.atlas.label_map import LabelMap, LabelSenders, convert_label_options
from fedmatch.errors import InputError, NotFoundError, PolicyError, UnavailableError
from fedmatch.protocol import api
from fedmatch.protocol.atlas import AtlasSettings
from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.protocol.prefixes import expand_run_id
from fedmatch.protocol.records import (
    MAX_STATEMENT_BYTES,
    RUN_ID_PATTERN,
    RUN_NAME_PATTERN,
    RunCommand,
    RunRecord,
    RunRequest,
    Signed,
    compute_run_id,
)
from fedmatch.protocol.releases import ReleaseKind, ReleaseRequest, create_release_request
from fedmatch.protocol.sizes import check_summary_size
from fedmatch.protocol.spec import (
    DEFAULT_SAMPLE_SIZE,
    MAX_FILTER_VALUE_COUNT,
    MIN_SAMPLE_SIZE,
    CellFilter,
    Parameters,
    Side,
    Spec,
)
from fedmatch.protocol.text import check_utf8
from fedmatch.replication.client import IncompleteListError, QuorumClient
from fedmatch.replication.list_gaps import ListedRuns
from fedmatch.replication.replies import merge_statuses
from fedmatch.replication.search import RunQuery, clamp_time, collect_datasets, list_unknown_catalogs, search_runs
from fedmatch.transport.servers import encode_request

if TYPE_CHECKING:
    import anndata
    import pandas

    from fedmatch.atlas.client import AtlasClient
    from fedmatch.links.resolve import ResolvedLinks
    from fedmatch.report.atlas import AtlasReport

Where = str | tuple[str, Iterable[object]]
_Replies = dict[str, api.StatusReply]
_MAX_INTEGER = 2**63 - 1
_LONG_POLL_SECONDS = 3.0
"""Each reply costs an exchange with both sites. The runs of a hung server take as long to move to another one."""
_MIN_POLL_SECONDS, _MAX_POLL_SECONDS = 0.05, 1.5
_RELAY_SECONDS = 60.0
_RETRY_SECONDS = 0.2
_WARNING_INTERVAL_SECONDS = 15.0
_LOGGER = logging.getLogger(__name__)


class RunPlan(msgspec.Struct, frozen=True):
    """A signed request. Submitting it more than once starts one run."""

    run_id: str
    signed_request: Signed
    links: "ResolvedLinks"


class Client:
    """A thread-safe client for the consortium whose addresses and researcher credentials are in `directory`.

    Every call tries a run's servers in turn. It raises `InputError` if the request is invalid, `NotFoundError` for an
    unknown run or site, `PolicyError` for one that a site's policy hides, and `UnavailableError` if no server can
    answer. A forked process can use the client of its parent.
    """

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self._directory = Path(directory).absolute()
        self._servers = QuorumClient(self._directory)
        self._confirmed_requests: dict[str, list[api.SubmitRun | api.CommandRun]] = {}
        """For each unfinished run that this client submitted: a copy in case all confirming nodes lose their disks."""

    def _query_status(self, request: api.GetStatus | api.ResumeRun) -> api.RunStatus:
        try:
            status = merge_statuses(self._servers.read_statuses(request, request.run_id))
        except (NotFoundError, UnavailableError) as error:
            self._repeat_requests(request.run_id, error)
            status = merge_statuses(self._servers.read_statuses(request, request.run_id))
        if status.is_terminal:
            self._confirmed_requests.pop(request.run_id, None)
        return status

    def _repeat_requests(self, run_id: str, error: NotFoundError | UnavailableError) -> None:
        """Restore a run that is unknown to the servers that answered; otherwise, or without a copy, raise `error`."""
        requests = self._confirmed_requests.get(run_id)
        if requests is None or not isinstance(error.__cause__, NotFoundError):
            raise error
        for request in requests:
            self._servers.write_request(request, run_id)

    def _sign_statement(self, statement: RunRequest | RunCommand | ReleaseRequest) -> Signed:
        from fedmatch.pki.signatures import sign_message  # Slow to import, and `run status` does not need it.

        if len(body := encode_request(statement)) > MAX_STATEMENT_BYTES:
            raise InputError(
                f"the request takes {len(body):,} bytes, but the limit is {MAX_STATEMENT_BYTES:,}; use fewer links, "
                "genes for each link or filter values"
            )
        return Signed(body, *sign_message(self._directory, body))

    def _place_request(self, request: RunRequest, server: str, sites: Iterable[api.SiteInfo]) -> RunRequest:
        """Draw nonces until `server`, which has just answered, is one of the run's. All three could be down."""
        placement = self._servers.members.placement
        while server in placement.live_servers:
            if server in placement.get_holders(compute_run_id(msgspec.msgpack.encode(request))):
                break
            request = msgspec.structs.replace(request, nonce=create_nonce(sites))
        return request

    def plan_run(
        self,
        protein_site: str,
        rna_site: str,
        *,
        name: str | None = None,
        protein_dataset: str | None = None,
        rna_dataset: str | None = None,
        links: str | os.PathLike[str] | Iterable[tuple[str, str]] | None = None,
        seed: int = 0,
        sample_size: int | Literal["all"] = DEFAULT_SAMPLE_SIZE,
        accept_inconclusive: bool = False,
        protein_where: Where | None = None,
        rna_where: Where | None = None,
        protein_region: Where | None = None,
        rna_region: Where | None = None,
        accept_conflicting_links: bool = False,
    ) -> RunPlan:
        """Resolve the datasets and links of a run and sign its request, without submitting it.

        Every method that takes a run id also takes the run's `name`.
        A dataset name is needed only where a site publishes several. `links` is a CSV file or (protein, gene) pairs;
        by default the built-in table links the markers. Links that contradict it need `accept_conflicting_links`.
        `protein_where` and `rna_where` restrict a side's result to some cell types: `"COLUMN=V1,V2"`, or
        `(column, values)` if a name contains `=` or `,`. `protein_region` and `rna_region` restrict it to a part of the
        tissue or of the cohort instead.
        """
        from fedmatch.links.resolve import read_links, resolve_links
        from fedmatch.pki.signatures import read_identity

        parameters = create_parameters(seed, sample_size, accept_inconclusive)
        protein_filter = create_filter("protein", protein_where, protein_region)
        rna_filter = create_filter("rna", rna_where, rna_region)
        if name is not None and not (isinstance(name, str) and re.match(RUN_NAME_PATTERN, name)):
            raise InputError(
                "a run's name has up to 63 letters, digits, dots, hyphens and underscores, starts with a letter or "
                f"digit, and is not 8 or more hexadecimal digits; got {name!r}"
            )
        if protein_site == rna_site:
            raise InputError(f"protein_site and rna_site must differ, but both are {protein_site}")
        server, sites = self._servers.read_sites((protein_site, rna_site))
        protein, rna = (
            _select_dataset(sites[0], "protein", protein_dataset),
            _select_dataset(sites[1], "rna", rna_dataset),
        )
        requested = read_links(Path(links)) if isinstance(links, str | os.PathLike) else links
        resolved = resolve_links(
            protein.linkable_features,
            rna.linkable_features,
            None if requested is None else list(requested),
            protein.marker_genes,
            accept_conflicts=accept_conflicting_links,
        )
        spec = Spec(
            protein.digest, rna.digest, resolved.links, parameters, protein_where=protein_filter, rna_where=rna_filter
        )
        check_summary_size(spec, (protein.metacell_count, rna.metacell_count))
        researcher = read_identity(self._directory).name
        request = _validate_fields(
            RunRequest(
                create_nonce(sites),
                researcher,
                protein_site,
                rna_site,
                spec,
                (protein.name, rna.name),
                name or msgspec.UNSET,
            )
        )
        signed_request = self._sign_statement(self._place_request(request, server, sites))
        return RunPlan(compute_run_id(signed_request.body), signed_request, resolved)

    def submit_plan(self, plan: RunPlan, *, is_new: bool = False) -> api.RunStatus:
        """Return once a server and both sites, or all the run's servers and one site, have stored the request.

        The reply needs the same nodes as `get_status`, unless `is_new` states that nobody has submitted `plan` before.
        """
        request = api.SubmitRun(plan.signed_request)
        try:
            replies = self._servers.write_request(request, plan.run_id)
        except UnavailableError as error:
            raise UnavailableError(f"the submission of run {plan.run_id} is not confirmed: {error}") from error
        self._confirmed_requests.setdefault(plan.run_id, [request])
        return self._confirm_status("submission", plan.run_id, replies, is_new=is_new)

    def _confirm_status(self, action: str, run_id: str, replies: _Replies, *, is_new: bool = False) -> api.RunStatus:
        try:
            return self._servers.confirm_status(run_id, replies, is_new=is_new)
        except UnavailableError as error:
            raise UnavailableError(
                f"the {action} has reached run {run_id}, but the run's state is not confirmed: {error}"
            ) from error

    def submit_run(self, protein_site: str, rna_site: str, **options: Any) -> api.RunStatus:
        """Plan and submit a run; `options` are those of `plan_run`."""
        return self.submit_plan(self.plan_run(protein_site, rna_site, **options), is_new=True)

    def get_status(self, run_id: str) -> api.RunStatus:
        return self._query_status(api.GetStatus(self.expand_run_id(run_id)))

    def wait_for_run(
        self,
        run_id: str,
        *,
        timeout_seconds: float | None = None,
        on_progress: Callable[[api.RunStatus], None] | None = None,
    ) -> api.RunStatus:
        """Return the run's status once it is terminal, or the latest status after `timeout_seconds`.

        Outages of the servers are waited out. `on_progress` gets the status after each round and every few seconds.
        """
        deadline = time.monotonic() + (float("inf") if timeout_seconds is None else timeout_seconds)
        status, interval_seconds, report_time = None, _MIN_POLL_SECONDS, time.monotonic()
        while True:
            start_time, previous = time.monotonic(), status
            wait_seconds = min(max(deadline - start_time, 0.0), _LONG_POLL_SECONDS)
            known_rounds = None if on_progress is None else status.rounds if status else 0
            try:
                run_id = self.expand_run_id(run_id)
                status = self._query_status(api.GetStatus(run_id, wait_seconds, known_rounds))
                report_time = start_time
            except (UnavailableError, NotFoundError) as error:
                if status is None and (time.monotonic() >= deadline or isinstance(error, NotFoundError)):
                    raise
                if start_time - report_time > _WARNING_INTERVAL_SECONDS:
                    _LOGGER.warning("still waiting: %s", error)
                    report_time = start_time
            if status is not None:
                if on_progress is not None:
                    on_progress(status)
                if status.is_terminal or time.monotonic() >= deadline:
                    return status
            if status is not None and (previous is None or status.rounds != previous.rounds):
                interval_seconds = _MIN_POLL_SECONDS
            else:  # A server replies at once unless it drives the run.
                time.sleep(max(min(start_time + interval_seconds, deadline) - time.monotonic(), 0.0))
                interval_seconds = min(2 * interval_seconds, _MAX_POLL_SECONDS)

    def cancel_run(self, run_id: str) -> api.RunStatus:
        """Stop the run's work. Unless the run has ended before, its state becomes `cancelled`.

        That takes a server and both sites, or all the run's servers and one site. After an `UnavailableError` the run
        may still succeed.
        """
        run_id = self.expand_run_id(run_id)
        command = api.CommandRun(self._sign_statement(RunCommand("cancel", run_id)))
        try:
            replies = self._send_command(command, run_id, self._servers.cancel_run)
        except UnavailableError as error:
            raise UnavailableError(
                f"the cancellation is not confirmed, so run {run_id} may still succeed; repeat it: {error}"
            ) from error
        with suppress(UnavailableError):  # The run's owner may have committed a round that no site has heard of.
            if not merge_statuses(replies).is_terminal:
                return self.get_status(run_id)
        return self._confirm_status("cancellation", run_id, replies)

    def remove_run(self, run_id: str) -> api.RunStatus:
        """Remove an ended run from the run list, and its results from both sites."""
        run_id = self.expand_run_id(run_id)
        command = api.CommandRun(self._sign_statement(RunCommand("remove", run_id)))
        try:
            replies = self._send_command(command, run_id, self._servers.write_request)
        except UnavailableError as error:
            if str(error) == api.describe_unfinished_removal(run_id):  # Every server has replied so.
                raise InputError(str(error)) from None
            raise
        return self._confirm_status("removal", run_id, replies)

    def _send_command(
        self, request: api.CommandRun, run_id: str, write_request: Callable[[api.CommandRun, str], _Replies]
    ) -> _Replies:
        try:
            replies = write_request(request, run_id)
        except (NotFoundError, UnavailableError) as error:
            self._repeat_requests(run_id, error)
            replies = write_request(request, run_id)
        self._confirmed_requests.get(run_id, []).append(request)
        return replies

    def resume_run(self, run_id: str) -> api.RunStatus:
        """Retry a paused run now instead of after its backoff."""
        return self._query_status(api.ResumeRun(self.expand_run_id(run_id)))

    def transfer_labels(
        self, run_id: str, column: str, *, sender: Side = "rna", on_progress: Callable[[float], None] | None = None
    ) -> api.ReleaseStatus:
        """Have the `sender` site of a succeeded run release its annotation `column` to the other site.

        Returns once the receiver has stored it. Raises `PolicyError` if the sender refuses. A repetition is harmless.
        """
        return self._request_release(run_id, sender, "labels", (column,), on_progress)

    def impute_genes(
        self, run_id: str, genes: Iterable[str] | None = None, *, on_progress: Callable[[float], None] | None = None
    ) -> api.ReleaseStatus:
        """Have the RNA site release `genes` to the protein site. Otherwise like `transfer_labels`.

        Without `genes`, it releases the population profiles of all genes that its policy allows.
        """
        if genes is None:
            return self._request_release(run_id, "rna", "gene_profiles", (), on_progress)
        names = (genes,) if isinstance(genes, str) else tuple(dict.fromkeys(genes))
        return self._request_release(run_id, "rna", "genes", names, on_progress)

    def impute_proteins(self, run_id: str, *, on_progress: Callable[[float], None] | None = None) -> api.ReleaseStatus:
        """Have the protein site release the population profiles of its markers. Otherwise like `transfer_labels`."""
        return self._request_release(run_id, "protein", "marker_profiles", (), on_progress)

    def _request_release(
        self,
        run_id: str,
        sender: Side,
        kind: ReleaseKind,
        names: tuple[str, ...],
        on_progress: Callable[[float], None] | None,
    ) -> api.ReleaseStatus:
        check_utf8(*names)
        run = self.get_status(run_id)
        if run.state != "succeeded":
            raise (InputError if run.is_terminal else UnavailableError)(f"run {run_id} is {run.state}, not succeeded")
        request = api.RequestRelease(
            self._sign_statement(create_release_request(run.run_id, run.version, sender, kind, tuple(map(str, names))))
        )
        while True:
            server, status = self._servers.query_server(request, api.ReleaseStatus, run.run_id, _RELAY_SECONDS)
            request = msgspec.structs.replace(request, pending_server=server)
            if status.reason is not None:
                raise (PolicyError if status.state == "refused" else InputError)(status.reason)
            if on_progress is not None:
                on_progress(status.progress)
            if status.state == "delivered":
                return status
            time.sleep(_RETRY_SECONDS)

    def get_record(self, run_id: str) -> RunRecord:
        """Return the run's request, and the version and report of each committed round."""
        return self._servers.read_record(self.expand_run_id(run_id))

    def list_runs(
        self,
        count: int = 100,
        *,
        include_unfinished: bool = False,
        name: str | None = None,
        researcher: str | None = None,
        site: str | None = None,
        state: api.RunState | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> ListedRuns:
        """Return the `count` newest runs that the sites' policies let this researcher see, newest first.

        `include_unfinished` adds the older runs that have not ended. The other options select runs before `count`
        applies: `name` may have the wildcards `*` and `?`, and the submit must be at or after `since` and before
        `until`. Without an exact `name`, they search the newest 10,000 runs, and warn if an older one might have been
        listed.

        While the servers have not heard from some sites, the list can lack the runs with them. It then warns, and
        names them in its `unknown_sites`.
        """
        query = RunQuery(name, researcher, site, state, clamp_time(since), clamp_time(until))

        def list_newest_runs(size: int) -> ListedRuns:
            return self._servers.list_runs(size, bool(include_unfinished), None, query.exact_name, query.may_select)

        statuses = search_runs(list_newest_runs, query, count, bool(include_unfinished))
        if statuses.gap:
            warnings.warn(statuses.gap.message, stacklevel=2)
        return statuses

    def list_datasets(self) -> dict[str, DatasetInfo]:
        """Return by "SITE/DATASET" the datasets that this researcher may use, also those of absent sites.

        It omits, with a warning, the sites whose current policy is unknown.
        """
        overviews = self.get_overviews()
        reasons = list_unknown_catalogs(overviews, self._servers.members.placement.live_servers)
        for site, reason in reasons.items():
            warnings.warn(f"the datasets of site {site} are omitted: {reason}", stacklevel=2)
        return {key: info for key, info in collect_datasets(overviews).items() if key.partition("/")[0] not in reasons}

    def _list_all_datasets(self, is_needed: Callable[[str], bool] = lambda _: True) -> dict[str, DatasetInfo]:
        """An atlas that is planned from a partial list would lose the datasets of an omitted site that `is_needed`."""
        reasons = list_unknown_catalogs(overviews := _update_sites(self._servers.read_catalogs()))
        if sites := list(filter(is_needed, reasons)):
            raise UnavailableError("; ".join(reasons[site] for site in sites))
        return collect_datasets(overviews)

    def describe_methods(self, run_id: str) -> str:
        """Return a paragraph for a publication's methods, with the release, the floors and the options of a run."""
        from fedmatch.report.methods import describe_methods

        return describe_methods(self.get_record(run_id), self.list_datasets())

    def expand_run_id(self, text: str) -> str:
        """Return the id of the one listed run with the name `text`, or whose id starts with it.

        A name selects among the researcher's own runs, and among those of others only if none has it.
        """
        return _validate_run_id(
            expand_run_id(text, lambda: self._find_run_ids(text), lambda: self._find_named_run_ids(text))
        )

    def _find_named_run_ids(self, name: str) -> list[str]:
        from fedmatch.pki.signatures import read_identity

        statuses, researcher = self.list_runs(api.MAX_LIST_COUNT, name=name), read_identity(self._directory).name
        if not (own_statuses := [status for status in statuses if status.researcher == researcher]):
            statuses.check_complete()
        return [status.run_id for status in own_statuses or statuses]

    def _find_run_ids(self, prefix: str) -> list[str]:
        try:
            statuses = self._servers.list_runs(api.MAX_LIST_COUNT, True, prefix)
        except IncompleteListError as error:
            if run_ids := [status.run_id for status in error.statuses if status.run_id.startswith(prefix)]:
                return run_ids
            raise
        if not any(status.run_id.startswith(prefix) for status in statuses):
            statuses.check_complete()
        return [status.run_id for status in statuses]

    @cached_property
    def _atlases(self) -> "AtlasClient":
        from fedmatch.atlas.client import AtlasClient

        return AtlasClient(self._directory, self._servers, self._list_all_datasets)

    def submit_atlas(
        self,
        name: str,
        label_column: str,
        *,
        datasets: Iterable[str] = (),
        site_label_columns: Mapping[str, str | None] | None = None,
        labels_from: LabelSenders = "both",
        label_map: LabelMap | None = None,
        embedding: bool = True,
        links: str | os.PathLike[str] | Iterable[tuple[str, str]] | None = None,
        seed: int = 0,
        sample_size: int | Literal["all"] = DEFAULT_SAMPLE_SIZE,
        accept_inconclusive: bool = False,
        accept_conflicting_links: bool = False,
    ) -> AtlasStatus:
        """Match every chosen protein dataset with every chosen RNA dataset, and transfer the labels of each pair.

        Returns once the atlas is stored; it then proceeds without the client. A repetition is harmless.
        Each of `datasets` is "SITE" or "SITE/DATASET"; the default is all that are visible. `site_label_columns`
        replaces `label_column` for a site, with None if it sends no labels. `label_map` is a CSV file, or maps a label
        or (site, label) to the atlas's label. `embedding` also gives all sites common axes. The other
        options are those of `plan_run`.
        """
        settings = AtlasSettings(
            **convert_label_options(label_column or "", site_label_columns, labels_from, label_map),
            selection=tuple(sorted(_list_names(datasets))),
            links=None if links is None else _list_links(links),
            accept_conflicting_links=bool(accept_conflicting_links),
            parameters=create_parameters(seed, sample_size, accept_inconclusive),
            has_embedding=bool(embedding),
        )
        return self._atlases.submit_atlas(name, settings)

    def update_atlas(
        self,
        name: str,
        *,
        add: Iterable[str] = (),
        drop: Iterable[str] = (),
        drop_runs: Iterable[str] = (),
        drop_failed_runs: bool = False,
        label_column: str | None = None,
        site_label_columns: Mapping[str, str | None] | None = None,
        labels_from: LabelSenders | None = None,
        label_map: LabelMap | None = None,
        embedding: bool | None = None,
        links: str | os.PathLike[str] | Iterable[tuple[str, str]] | None = None,
        accept_inconclusive: bool = False,
        accept_conflicting_links: bool = False,
    ) -> AtlasStatus:
        """Start a new version with the sites' current datasets. Only new, changed and failed pairs run again.

        `add` and `drop` take "SITE" or "SITE/DATASET", and `drop_runs` takes run ids. A drop lasts until that site or
        dataset is added again. The other options are those of `submit_atlas`, and by default stay as they are.
        """
        changes = convert_label_options(label_column, site_label_columns, labels_from, label_map)
        changes |= {} if embedding is None else {"has_embedding": bool(embedding)}
        changes |= {} if links is None else {"links": _list_links(links)}
        changes |= {"accept_conflicting_links": True} if accept_conflicting_links else {}
        return self._atlases.update_atlas(
            name,
            changes,
            *map(_list_names, (add, drop, drop_runs)),
            drop_failed_runs=drop_failed_runs,
            accept_inconclusive=accept_inconclusive,
        )

    def get_atlas_status(self, name: str) -> AtlasStatus:
        return self._atlases.get_status(name)

    def wait_for_atlas(
        self,
        name: str,
        *,
        timeout_seconds: float | None = None,
        on_progress: Callable[[AtlasStatus], None] | None = None,
    ) -> AtlasStatus:
        """Like `wait_for_run`, for the newest version of an atlas."""
        return self._atlases.wait_for_atlas(name, timeout_seconds, on_progress)

    def load_atlas_map(
        self,
        name: str,
        *,
        genes: Iterable[str] = (),
        markers: Iterable[str] = (),
        skip: Iterable[str] = (),
        metacells: bool = False,
    ) -> "anndata.AnnData":
        """Return every site's populations in the axes of a succeeded atlas, with their labels and mean features.

        Raises `PolicyError` if a site refuses. `skip` leaves out each "SITE" or "SITE/DATASET". Features that a dataset
        lacks are NaN, and cause a warning. "*" as `genes` or `markers` requests all that each policy allows. With
        `metacells`, each dataset whose policy allows it has a row for each meta-cell.
        """
        data = self._atlases.load_map(
            name, {"protein": _list_names(markers), "rna": _list_names(genes)}, _list_names(skip), bool(metacells)
        )
        if warning := data.uns["atlas_map"].get("warning"):
            warnings.warn(warning, stacklevel=2)
        return data

    def load_atlas_fold_changes(
        self,
        name: str,
        *,
        genes: Iterable[str] = (),
        markers: Iterable[str] = (),
        reference: str | None = None,
        skip: Iterable[str] = (),
    ) -> "pandas.DataFrame":
        """Return `fedmatch.compute_fold_changes` of the atlas's map: each label against `reference`, or all others."""
        from fedmatch.atlas.fold_changes import compute_fold_changes

        genes, markers = _list_names(genes), _list_names(markers)
        if not (genes or markers):
            raise InputError("fold changes need --genes or --markers")
        return compute_fold_changes(self.load_atlas_map(name, genes=genes, markers=markers, skip=skip), reference)

    def load_atlas_report(self, name: str, *, skip: Iterable[str] = ()) -> "AtlasReport":
        """Return the map of a succeeded atlas, and its tables as DataFrames. `write_html` writes them as one page."""
        from fedmatch.report.atlas import create_atlas_report

        status, data = self.get_atlas_status(name), self.load_atlas_map(name, skip=skip)
        if status.version != data.uns["atlas_map"]["version"] or status.state != "succeeded":
            raise UnavailableError(f"atlas {name} has changed during the report; repeat it")
        lineages = self._atlases.read_lineages(status, set(data.obs["dataset"]), self.get_record)
        return create_atlas_report(status, data, lineages)

    def list_atlases(self) -> list[AtlasStatus]:
        """Return the researcher's own atlases, newest first. It warns if an absent site may hold a further one."""
        return self._atlases.list_atlases()

    def cancel_atlas(self, name: str) -> AtlasStatus:
        """Stop an unfinished atlas and cancel its unfinished runs. `update_atlas` continues it."""
        return self._atlases.cancel_atlas(name)

    def remove_atlas(self, name: str) -> AtlasStatus:
        """Remove an ended atlas, and the runs of all its versions. An absent site does so when it returns."""
        return self._atlases.remove_atlas(name)

    def get_overviews(self) -> list[api.Overview]:
        """Return the sites and shards of each server that answers."""
        return _update_sites(self._servers.read_overviews())


def _update_sites(overviews: Mapping[str, api.Overview]) -> list[api.Overview]:
    views = defaultdict[str, list[api.SiteInfo]](list)
    for site in (site for overview in overviews.values() for site in overview.sites):
        views[site.name].append(site)

    def update_site(site: api.SiteInfo) -> api.SiteInfo:
        """A server that `site` does not reach, or has not caught up with, may have an old catalog."""
        if site.is_connected and not site.catch_up_reason:
            return site
        reason = site.catch_up_reason if site.is_connected else None
        newest = max(views[site.name], key=lambda v: (v.is_connected and not v.catch_up_reason, v.catalog_version))
        return msgspec.structs.replace(newest, is_connected=site.is_connected, catch_up_reason=reason)

    return [
        msgspec.structs.replace(overview, sites=tuple(map(update_site, overview.sites)))
        for _, overview in sorted(overviews.items())
    ]


def create_nonce(sites: Iterable[api.SiteInfo]) -> str:
    """The epochs prove to the run's `sites` that they cannot have lost any of its writes."""
    return "-".join([secrets.token_hex(16), *(site.epoch for site in sites)])


def create_parameters(seed: int, sample_size: int | Literal["all"], accept_inconclusive: bool = False) -> Parameters:
    if not (isinstance(seed, Integral) and 0 <= seed <= _MAX_INTEGER):
        raise InputError(f"the seed must be an integer from 0 to {_MAX_INTEGER}, got {seed!r}")
    if sample_size == "all":
        return Parameters(int(seed), None, bool(accept_inconclusive))
    if not (isinstance(sample_size, Integral) and MIN_SAMPLE_SIZE <= sample_size <= _MAX_INTEGER):
        raise InputError(
            f"the sample size must be 'all' or an integer from {MIN_SAMPLE_SIZE} to {_MAX_INTEGER}, got {sample_size!r}"
        )
    return Parameters(int(seed), int(sample_size), bool(accept_inconclusive))


def create_filter(side: Side, types: Where | None, region: Where | None) -> CellFilter | None:
    """Return the filter with sorted values, so that their order does not change the result."""
    if types is not None and region is not None:
        raise InputError(
            f"the {side} side has a filter on cell types and one on a region, but a run takes only one; to select some "
            "types of a region, filter on the types of a column that combines both"
        )
    where, name = (types, f"{side}_where") if region is None else (region, f"{side}_region")
    match where:
        case None:
            return None
        case str():
            column, _, text = (part.strip() for part in where.partition("="))
            values: Iterable[object] = [value.strip() for value in text.split(",")]
        case (str() as column, str() as value):
            values = [value]
        case (str() as column, Iterable() as values):
            pass
        case _:
            raise InputError(f"{name} must be 'COLUMN=V1,V2' or (column, values), got {where!r}")
    texts = sorted(set(map(str, values)))
    fields = {"column": column, "values": texts, "is_region": region is not None}
    check_utf8(column, *texts)
    try:
        return msgspec.convert(fields, CellFilter)
    except msgspec.ValidationError as error:
        raise InputError(
            f"the {side} filter must have the form COLUMN=V1,V2, with 1 to {MAX_FILTER_VALUE_COUNT} non-empty values "
            f"of at most 256 characters, got {where!r}"
        ) from error


def _list_links(links: str | os.PathLike[str] | Iterable[tuple[str, str]]) -> tuple[tuple[str, str], ...]:
    from fedmatch.links.resolve import read_links

    pairs = tuple(read_links(Path(links)) if isinstance(links, str | os.PathLike) else links)
    check_utf8(*chain.from_iterable(pairs))
    return pairs


def _list_names(names: Iterable[str]) -> list[str]:
    check_utf8(*(texts := [names] if isinstance(names, str) else list(dict.fromkeys(map(str, names)))))
    return texts


def _validate_fields(value: RunRequest) -> RunRequest:
    """Check the constraints of a struct's fields, which msgspec otherwise applies only when it decodes."""
    try:
        return msgspec.msgpack.decode(encode_request(value), type=RunRequest)
    except (msgspec.ValidationError, TypeError) as error:
        raise InputError(f"invalid run request: {error}") from error


def _validate_run_id(run_id: str) -> str:
    if not re.match(RUN_ID_PATTERN, run_id):
        raise InputError(f"{run_id!r} is not a run id; `fedmatch run list` shows the ids")
    return run_id


def _select_dataset(site: api.SiteInfo, side: Side, name: str | None) -> DatasetInfo:
    datasets = [dataset for dataset in site.datasets if dataset.side == side]
    names = ", ".join(dataset.name for dataset in datasets)
    if site.is_catalog_outdated:
        raise UnavailableError(api.describe_outdated_catalog(site.name))
    if not site.is_researcher_listed:
        raise PolicyError(f"the policy of site {site.name} does not list this researcher; ask the site's steward")
    if not datasets:
        raise InputError(f"site {site.name} publishes no {side} dataset to this researcher")
    if name is None and len(datasets) > 1:
        raise InputError(f"site {site.name} publishes several {side} datasets; choose one of: {names}")
    for dataset in datasets:
        if name in (None, dataset.name):
            return dataset
    raise InputError(f"site {site.name} publishes no {side} dataset named {name}; it has: {names}")
