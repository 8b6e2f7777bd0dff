"""The researcher's client. The `fedmatch run` commands are thin wrappers around it."""

import itertools
import math
import os
import re
import secrets
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from numbers import Integral
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeVar

import msgspec

from fedmatch.errors import FedmatchError, InputError, NotFoundError, PolicyError, UnavailableError
from fedmatch.pki.tls import create_client_context
from fedmatch.protocol import api
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.prefixes import expand_run_id
from fedmatch.protocol.records import RUN_ID_PATTERN, RunCommand, RunRecord, RunRequest, Signed, compute_run_id
from fedmatch.protocol.releases import ReleaseKind, ReleaseRequest, create_release_request
from fedmatch.protocol.spec import (
    DEFAULT_SAMPLE_SIZE,
    MAX_FILTER_VALUE_COUNT,
    MIN_SAMPLE_SIZE,
    CellFilter,
    Parameters,
    Side,
    Spec,
)
from fedmatch.transport.config import load_node_config
from fedmatch.transport.https import ServerEndpoint

if TYPE_CHECKING:
    from fedmatch.links.resolve import ResolvedLinks

Where = str | tuple[str, Iterable[object]]
_Reply = TypeVar("_Reply")
_MAX_INTEGER = 2**63 - 1
_TIMEOUT_SECONDS = 4.0
_LONG_POLL_SECONDS = 1.5
_RELAY_SECONDS = 60.0
_RETRY_SECONDS = 0.2
_AVOIDANCE_SECONDS = 30.0
"""How long a server that gave no response is asked last."""
_ERROR_TYPES: dict[int, type[FedmatchError]] = {404: NotFoundError, api.HIDDEN_STATUS_CODE: PolicyError}


class RunPlan(msgspec.Struct, frozen=True):
    """A signed request. Submitting it more than once starts one run."""

    run_id: str
    signed_request: Signed
    links: "ResolvedLinks"


class Client:
    """A thread-safe client for the consortium whose addresses and researcher credentials are in `directory`.

    Every call tries the servers in turn. It raises `InputError` if the request is invalid, `NotFoundError` for an
    unknown run or site, `PolicyError` for one that a site's policy hides, and `UnavailableError` if no server can
    answer.
    """

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self._directory = Path(directory)
        config = load_node_config(self._directory)
        if not config.servers:
            raise InputError(f"the configuration in {directory} lists no servers")
        context = create_client_context(self._directory)
        self._servers = {server.name: ServerEndpoint(context, server, config.proxy) for server in config.servers}
        self._server_cycle = itertools.cycle(rank_servers(secrets.token_hex(16), self._servers))
        self._failure_times: dict[str, float] = {}
        self._confirmed_requests: dict[str, list[api.SubmitRun | api.CommandRun]] = {}
        """For each unfinished run that this client submitted: a copy in case both confirming nodes lose their disks."""

    def _is_avoided(self, server: str) -> bool:
        return time.monotonic() < self._failure_times.get(server, -math.inf) + _AVOIDANCE_SECONDS

    def _post_request(
        self, server: str, request: api.Request, reply_type: type[_Reply], wait_seconds: float = 0.0
    ) -> _Reply:
        try:
            status, data = self._servers[server].post_request(
                api.API_PATH, msgspec.msgpack.encode(request), timeout_seconds=_TIMEOUT_SECONDS + wait_seconds
            )
        except UnavailableError:
            self._failure_times[server] = time.monotonic()
            raise
        if status != 200:
            error_type = _ERROR_TYPES.get(status, UnavailableError if status >= 500 else InputError)
            raise error_type(data.decode(errors="replace"))
        self._failure_times.pop(server, None)
        return msgspec.msgpack.decode(data, type=reply_type)

    def _query_servers(
        self, request: api.Request, reply_type: type[_Reply], key: str, wait_seconds: float = 0.0
    ) -> Iterator[tuple[str, _Reply]]:
        """Yield the name and reply of each server that answers, in the rendezvous order of `key`; at least one."""
        errors = list[UnavailableError | NotFoundError]()
        for name in sorted(rank_servers(key, self._servers), key=self._is_avoided):
            try:
                reply = self._post_request(name, request, reply_type, wait_seconds)
            except (UnavailableError, NotFoundError) as error:
                errors.append(error)
            else:
                yield name, reply
        if len(errors) == len(self._servers):
            missing = [error for error in errors if isinstance(error, NotFoundError)]
            error_type = NotFoundError if len(missing) == len(errors) else UnavailableError
            raise error_type("; ".join(dict.fromkeys(map(str, errors)))) from next(iter(missing), None)

    def _query_server(self, request: api.Request, reply_type: type[_Reply], key: str | None = None) -> _Reply:
        return next(self._query_servers(request, reply_type, key or secrets.token_hex(4)))[1]

    def _query_owner(self, request: api.Request, run_id: str, wait_seconds: float = 0.0) -> api.RunStatus:
        """Return the status from the server that drives the run, or else the most advanced one."""
        statuses = []
        try:
            for name, status in self._query_servers(request, api.RunStatus, _validate_run_id(run_id), wait_seconds):
                if status.is_terminal:
                    self._confirmed_requests.pop(run_id, None)
                if status.is_terminal or status.server == name:
                    return status
                statuses.append(status)
        except (NotFoundError, UnavailableError) as error:
            return self._repeat_requests(run_id, error)
        return max(statuses, key=lambda status: (status.rounds, -len(status.waiting_for)))

    def _repeat_requests(self, run_id: str, error: NotFoundError | UnavailableError) -> api.RunStatus:
        """Restore a run that is unknown to the servers that answered; otherwise, or without a copy, raise `error`."""
        requests = self._confirmed_requests.get(run_id)
        if requests is None or not isinstance(error.__cause__, NotFoundError):
            raise error
        return [self._query_server(request, api.RunStatus, run_id) for request in requests][-1]

    def _sign_statement(self, statement: RunRequest | RunCommand | ReleaseRequest) -> Signed:
        from fedmatch.pki.signatures import sign_message  # Slow to import, and `run status` does not need it.

        body = msgspec.msgpack.encode(statement)
        return Signed(body, *sign_message(self._directory, body))

    def _balance_request(self, request: RunRequest) -> RunRequest:
        """Draw nonces until the first server of the run is the next in turn. Random ids load servers unevenly."""
        server = next(self._server_cycle)
        while rank_servers(compute_run_id(msgspec.msgpack.encode(request)), self._servers)[0] != server:
            request = msgspec.structs.replace(request, nonce=secrets.token_hex(16))
        return request

    def plan_run(
        self,
        protein_site: str,
        rna_site: str,
        *,
        protein_dataset: str | None = None,
        rna_dataset: str | None = None,
        links: str | os.PathLike[str] | Iterable[tuple[str, str]] | None = None,
        seed: int = 0,
        sample_size: int | Literal["all"] = DEFAULT_SAMPLE_SIZE,
        accept_inconclusive: bool = False,
        protein_where: Where | None = None,
        rna_where: Where | None = None,
    ) -> RunPlan:
        """Resolve the datasets and links of a run and sign its request, without submitting it.

        A dataset name is needed only where a site publishes several. `links` is a CSV file or (protein, gene) pairs;
        by default the built-in table links the markers. `protein_where` and `rna_where` restrict a side's result to
        some cells: `"COLUMN=V1,V2"`, or `(column, values)` if a name contains `=` or `,`.
        """
        from fedmatch.links.resolve import read_links, resolve_links
        from fedmatch.pki.signatures import read_identity

        parameters = create_parameters(seed, sample_size, accept_inconclusive)
        protein_filter, rna_filter = create_filter(protein_where, "protein"), create_filter(rna_where, "rna")
        if protein_site == rna_site:
            raise InputError(f"protein_site and rna_site must differ, but both are {protein_site}")
        sites = self._query_server(api.GetSites((protein_site, rna_site)), list[api.SiteInfo])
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
        )
        spec = Spec(
            protein.digest, rna.digest, resolved.links, parameters, protein_where=protein_filter, rna_where=rna_filter
        )
        researcher = read_identity(self._directory).name
        request = _validate_fields(
            RunRequest(secrets.token_hex(16), researcher, protein_site, rna_site, spec, (protein.name, rna.name))
        )
        signed_request = self._sign_statement(self._balance_request(request))
        return RunPlan(compute_run_id(signed_request.body), signed_request, resolved)

    def submit_plan(self, plan: RunPlan) -> api.RunStatus:
        """Return once a server and one of the run's sites have stored the request durably."""
        request = api.SubmitRun(plan.signed_request)
        try:
            status = self._query_server(request, api.RunStatus, plan.run_id)
        except UnavailableError as error:
            raise UnavailableError(f"the submission of run {plan.run_id} is not confirmed: {error}") from error
        self._confirmed_requests.setdefault(plan.run_id, [request])
        return status

    def submit_run(self, protein_site: str, rna_site: str, **options: Any) -> api.RunStatus:
        """Plan and submit a run; `options` are those of `plan_run`."""
        return self.submit_plan(self.plan_run(protein_site, rna_site, **options))

    def get_status(self, run_id: str) -> api.RunStatus:
        return self._query_owner(api.GetStatus(run_id), run_id)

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
        status = None
        while True:
            start_time, previous = time.monotonic(), status
            wait_seconds = min(max(deadline - start_time, 0.0), _LONG_POLL_SECONDS)
            known_rounds = None if on_progress is None else status.rounds if status else 0
            try:
                status = self._query_owner(api.GetStatus(run_id, wait_seconds, known_rounds), run_id, wait_seconds)
            except (UnavailableError, NotFoundError) as error:
                if status is None and (time.monotonic() >= deadline or isinstance(error, NotFoundError)):
                    raise
            if status is not None:
                if on_progress is not None:
                    on_progress(status)
                if status.is_terminal or time.monotonic() >= deadline:
                    return status
            if status is None or (previous is not None and status.rounds == previous.rounds):
                time.sleep(max(start_time + _RETRY_SECONDS - time.monotonic(), 0.0))

    def cancel_run(self, run_id: str) -> api.RunStatus:
        """Stop the run's work. Unless the run has ended before, its state becomes `cancelled`.

        That takes the agreement of both sites or, if one is unreachable, of all servers.
        """
        command = api.CommandRun(self._sign_statement(RunCommand("cancel", _validate_run_id(run_id))))
        try:
            status = self._send_command(command, run_id)
        except UnavailableError:
            if stored_status := self._cancel_without_sites(command, run_id):
                return stored_status
            raise
        return (status.waiting_for and self._cancel_without_sites(command, run_id)) or status

    def _cancel_without_sites(self, command: api.CommandRun, run_id: str) -> api.RunStatus | None:
        """Return the status if all servers, or at least two, have stored the cancellation."""
        replies = self._broadcast_cancellation(api.CancelWithoutSites(command.signed_command))
        if len(replies) < min(len(self._servers), 2):
            return None
        self._confirmed_requests.get(run_id, []).append(command)
        if len(replies) == len(self._servers) and all(reply.is_success_excluded for reply in replies):
            request = api.CancelWithoutSites(command.signed_command, (*self._servers,), replies[0].status.run_seconds)
            replies += self._broadcast_cancellation(request)
        return max((reply.status for reply in replies), key=lambda status: status.is_terminal)

    def _broadcast_cancellation(self, request: api.CancelWithoutSites) -> list[api.CancellationStored]:
        replies = []
        for server in self._servers:
            with suppress(FedmatchError):
                replies.append(self._post_request(server, request, api.CancellationStored))
        return replies

    def remove_run(self, run_id: str) -> api.RunStatus:
        """Remove an ended run from the run list, and its results from both sites."""
        command = api.CommandRun(self._sign_statement(RunCommand("remove", _validate_run_id(run_id))))
        try:
            return self._send_command(command, run_id)
        except UnavailableError as error:
            if str(error) == api.describe_unfinished_removal(run_id):  # Every server has replied so.
                raise InputError(str(error)) from None
            raise

    def _send_command(self, request: api.CommandRun, run_id: str) -> api.RunStatus:
        try:
            status = self._query_server(request, api.RunStatus, run_id)
        except (NotFoundError, UnavailableError) as error:
            self._repeat_requests(run_id, error)
            status = self._query_server(request, api.RunStatus, run_id)
        self._confirmed_requests.get(run_id, []).append(request)
        return status

    def resume_run(self, run_id: str) -> api.RunStatus:
        """Retry a paused run now instead of after its backoff."""
        return self._query_owner(api.ResumeRun(run_id), run_id)

    def transfer_labels(
        self, run_id: str, column: str, *, sender: Side = "rna", on_progress: Callable[[float], None] | None = None
    ) -> api.ReleaseStatus:
        """Have the `sender` site of a succeeded run release its annotation `column` to the other site.

        Returns once the receiver has stored it. Raises `PolicyError` if the sender refuses. A repetition is harmless.
        """
        return self._request_release(run_id, sender, "labels", (column,), on_progress)

    def impute_genes(
        self, run_id: str, genes: Iterable[str], *, on_progress: Callable[[float], None] | None = None
    ) -> api.ReleaseStatus:
        """Have the RNA site release `genes` to the protein site. Otherwise like `transfer_labels`."""
        names = (genes,) if isinstance(genes, str) else tuple(dict.fromkeys(genes))
        return self._request_release(run_id, "rna", "genes", names, on_progress)

    def _request_release(
        self,
        run_id: str,
        sender: Side,
        kind: ReleaseKind,
        names: tuple[str, ...],
        on_progress: Callable[[float], None] | None,
    ) -> api.ReleaseStatus:
        run = self.get_status(run_id)
        if run.state != "succeeded":
            raise (InputError if run.is_terminal else UnavailableError)(f"run {run_id} is {run.state}, not succeeded")
        request = api.RequestRelease(
            self._sign_statement(create_release_request(run_id, run.version, sender, kind, names))
        )
        while True:
            status = next(self._query_servers(request, api.ReleaseStatus, run_id, _RELAY_SECONDS))[1]
            if status.reason is not None:
                raise (PolicyError if status.state == "refused" else InputError)(status.reason)
            if on_progress is not None:
                on_progress(status.progress)
            if status.state == "delivered":
                return status
            time.sleep(_RETRY_SECONDS)

    def get_record(self, run_id: str) -> RunRecord:
        """Return the run's request, and the version and report of each committed round."""
        records = []
        for _, record in self._query_servers(api.GetRecord(run_id), RunRecord, _validate_run_id(run_id)):
            if record.is_settled:
                return record
            records.append(record)
        return max(records, key=lambda record: len(record.commits))

    def list_runs(self, count: int = 100, *, include_unfinished: bool = False) -> list[api.RunStatus]:
        """Return the `count` newest runs that the sites' policies let this researcher see, newest first.

        `include_unfinished` adds the older runs that have not ended.
        """
        request = api.ListRuns(count, include_unfinished)
        server, listed = next(self._query_servers(request, list[api.RunStatus], secrets.token_hex(4)))
        statuses = {status.run_id: status for status in listed}
        # Only the server that drives a run knows what it waits for.
        for owner in self._servers.keys() & {status.server for status in listed} - {server}:
            with suppress(FedmatchError):
                if not self._is_avoided(owner):
                    owned = self._post_request(owner, api.ListRuns(1, True), list[api.RunStatus])
                    statuses |= {s.run_id: s for s in owned if s.server == owner and s.run_id in statuses}
        return list(statuses.values())

    def expand_run_id(self, prefix: str) -> str:
        """Return the id of the one listed run that starts with `prefix`. The other methods take full ids."""
        return expand_run_id(
            prefix, lambda: (status.run_id for status in self.list_runs(api.MAX_LIST_COUNT, include_unfinished=True))
        )

    def get_overviews(self) -> list[api.Overview]:
        """Return the sites and shards of each server that answers."""
        overviews = [overview for _, overview in self._query_servers(api.GetOverview(), api.Overview, "")]
        return sorted(overviews, key=lambda overview: overview.server)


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


def create_filter(where: Where | None, side: Side) -> CellFilter | None:
    """Return the filter with sorted values, so that their order does not change the result."""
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
            raise InputError(f"{side}_where must be 'COLUMN=V1,V2' or (column, values), got {where!r}")
    try:
        return msgspec.convert({"column": column, "values": sorted(set(map(str, values)))}, CellFilter)
    except msgspec.ValidationError as error:
        raise InputError(
            f"the {side} filter must have the form COLUMN=V1,V2, with 1 to {MAX_FILTER_VALUE_COUNT} non-empty values "
            f"of at most 256 characters, got {where!r}"
        ) from error


def _validate_fields(value: _Reply) -> _Reply:
    """Check the constraints of a struct's fields, which msgspec otherwise applies only when it decodes."""
    try:
        return msgspec.convert(msgspec.to_builtins(value), type(value))
    except (msgspec.ValidationError, TypeError) as error:
        raise InputError(f"invalid run request: {error}") from error


def _validate_run_id(run_id: str) -> str:
    if not re.match(RUN_ID_PATTERN, run_id):
        raise InputError(f"{run_id!r} is not a run id; `fedmatch run list` shows the ids")
    return run_id


def _select_dataset(site: api.SiteInfo, side: Side, name: str | None) -> DatasetInfo:
    datasets = [dataset for dataset in site.datasets if dataset.side == side]
    names = ", ".join(dataset.name for dataset in datasets)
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
