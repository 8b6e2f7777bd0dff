"""The dashboard's HTTP server.

It acts with the researcher's key, so it listens on loopback only and serves nothing outside a secret path. The secret
is not kept in a cookie, because browsers send cookies to every port of a host, including those of other local users.
"""

import asyncio
import re
import secrets
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from importlib import resources
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from fedmatch.client import Client, RunPlan
from fedmatch.errors import FedmatchError, InputError, NotFoundError, UnavailableError
from fedmatch.links.resolve import read_links
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.api import RunStatus
from fedmatch.report import page
from fedmatch.report.monitor import RUN_COUNT, Monitor, fetch_atlas_runs, fetch_runs, merge_overviews
from fedmatch.report.summary import fetch_summary
from fedmatch.transport.membership import read_server_names

_HOST = "127.0.0.1"
_REFRESH_SECONDS, _MAX_REFRESH_SECONDS = 0.5, 6.0
_ATLAS_REFRESH_SECONDS = 3.0
"""The status of an atlas lists all its runs, which can be thousands."""
_REPETITION_SECONDS, _UNCONFIRMED_SECONDS = 3.0, 600.0
_ASSET_TYPES = {"base.css": "text/css", "dashboard.css": "text/css", "dashboard.js": "text/javascript"}
_ERROR_STATUSES = {NotFoundError: 404, UnavailableError: 503}
_RESPONSE_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
        "form-action 'none'; base-uri 'none'"
    ),
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
    "X-Frame-Options": "DENY",
}


class _Submission(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    protein_site: str
    protein_dataset: str
    rna_site: str
    rna_dataset: str
    seed: str
    sample_size: str
    """Numbers arrive as they were typed, because JavaScript's cannot hold every seed."""
    name: str = ""
    links_file: bytes | None = None
    links_file_name: str = "the links file"
    accept_conflicting_links: bool = False


class _Dashboard:
    def __init__(self, directory: Path) -> None:
        self.token = secrets.token_urlsafe(24)
        self._client, self._researcher = Client(directory), read_identity(directory).name
        self._list_server_names = list_server_names = partial(read_server_names, directory)
        self._runs = Monitor(lambda: fetch_runs(self._client), _REFRESH_SECONDS)
        self._atlas_runs = Monitor(lambda: fetch_atlas_runs(self._client), _ATLAS_REFRESH_SECONDS)
        # Each server's overview holds every site's catalog, so the interval grows with the number of servers.
        interval_seconds = min(_REFRESH_SECONDS * len(list_server_names()), _MAX_REFRESH_SECONDS)
        self._nodes = Monitor(
            lambda: merge_overviews(list_server_names(), self._client.get_overviews()), interval_seconds
        )
        self._submission_lock = asyncio.Lock()
        self._recent_plans: dict[_Submission, tuple[RunPlan, float]] = {}
        """Each plan with its expiry time. Until then, an equal submission repeats it, unless its run was discarded."""

    def create_application(self) -> web.Application:
        application = web.Application(middlewares=[self._authorize_request, _convert_errors])
        application.add_routes(
            [
                web.get("/{token}/", self._get_page),
                web.get("/{token}/assets/{name}", _get_asset),
                web.get("/{token}/state", self._get_state),
                web.post("/{token}/runs", self._submit_run),
                web.post("/{token}/runs/{run_id}/{action:cancel|resume}", self._command_run),
                web.get("/{token}/runs/{run_id}/report", self._get_report),
            ]
        )
        return application

    @web.middleware
    async def _authorize_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        host, origin = request.headers.get("Host", ""), request.headers.get("Origin")
        # Any port is accepted, because an SSH tunnel may change it. DNS rebinding needs another host name.
        if host.partition(":")[0] not in (_HOST, "localhost"):
            raise web.HTTPForbidden(text=f"the Host header must name {_HOST} or localhost")
        if origin != f"http://{host}" and (origin is not None or request.method not in ("GET", "HEAD")):
            raise web.HTTPForbidden(text="the Origin header must name the dashboard")
        token = request.match_info.get("token", "")
        if not token.isascii() or not secrets.compare_digest(token, self.token):
            raise web.HTTPForbidden(text="open the URL that `fedmatch dashboard` printed; it changes at each start")
        response = await handler(request)
        for name, value in _RESPONSE_HEADERS.items():
            response.headers.setdefault(name, value)
        return response

    async def _get_page(self, request: web.Request) -> web.Response:
        return web.Response(text=page.render_dashboard(self._researcher, RUN_COUNT), content_type="text/html")

    async def _get_state(self, request: web.Request) -> web.Response:
        snapshots = {
            "runs": self._runs.get_snapshot(),
            "nodes": self._nodes.get_snapshot(),
            "atlas_runs": self._atlas_runs.get_snapshot(),
        }
        return _create_json_response({**snapshots, "server_names": self._list_server_names()})

    async def _submit_run(self, request: web.Request) -> web.Response:
        try:
            submission = msgspec.json.decode(await request.read(), type=_Submission)
        except msgspec.DecodeError as error:
            raise InputError(f"invalid run request: {error}") from error
        async with self._submission_lock:
            self._recent_plans = {
                key: entry for key, entry in self._recent_plans.items() if entry[1] > time.monotonic()
            }
            status = None
            if submission in self._recent_plans:
                plan = self._recent_plans[submission][0]
                status = await self._submit_plan(submission, plan)
            if status is None or status.state == "cancelled" or status.is_cancel_requested or status.notice:
                plan = await asyncio.to_thread(self._plan_run, submission)
                status = await self._submit_plan(submission, plan)
        return _create_json_response({"run": status, "links": plan.links})

    async def _submit_plan(self, submission: _Submission, plan: RunPlan) -> RunStatus:
        try:
            status = await asyncio.to_thread(self._client.submit_plan, plan)
        except UnavailableError:
            self._recent_plans[submission] = plan, time.monotonic() + _UNCONFIRMED_SECONDS  # It may have been stored.
            raise
        self._recent_plans[submission] = plan, time.monotonic() + _REPETITION_SECONDS
        return status

    def _plan_run(self, submission: _Submission) -> RunPlan:
        return self._client.plan_run(
            submission.protein_site,
            submission.rna_site,
            name=submission.name.strip() or None,
            protein_dataset=submission.protein_dataset,
            rna_dataset=submission.rna_dataset,
            links=_parse_links(submission),
            accept_conflicting_links=submission.accept_conflicting_links,
            seed=_parse_integer(submission.seed),
            sample_size=_parse_integer(submission.sample_size),
        )

    async def _command_run(self, request: web.Request) -> web.Response:
        command = self._client.cancel_run if request.match_info["action"] == "cancel" else self._client.resume_run
        return _create_json_response({"run": await asyncio.to_thread(command, request.match_info["run_id"])})

    async def _get_report(self, request: web.Request) -> web.Response:
        summary = await asyncio.to_thread(fetch_summary, self._client, request.match_info["run_id"])
        return web.Response(
            text=await asyncio.to_thread(page.render_report, summary),
            content_type="text/html",
            headers={"Content-Security-Policy": page.CONTENT_SECURITY_POLICY},
        )


def _parse_integer(text: str) -> Any:
    """Return any other text unchanged: the client accepts "all", and names the field and its range in its error."""
    return int(text) if re.fullmatch(r"[0-9]{1,100}", text) else text


def _parse_links(submission: _Submission) -> list[tuple[str, str]] | None:
    if submission.links_file is None:
        return None
    with tempfile.TemporaryDirectory(prefix="fedmatch-") as scratch_directory:
        path = Path(scratch_directory) / "links.csv"
        path.write_bytes(submission.links_file)
        try:
            return read_links(path)
        except InputError as error:
            raise InputError(str(error).replace(str(path), submission.links_file_name)) from error


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except FedmatchError as error:
        return web.Response(status=_ERROR_STATUSES.get(type(error), 400), text=str(error))


async def _get_asset(request: web.Request) -> web.Response:
    name = request.match_info["name"]
    if name not in _ASSET_TYPES:
        raise web.HTTPNotFound
    body = resources.files("fedmatch.report").joinpath("assets", name).read_bytes()
    return web.Response(body=body, content_type=_ASSET_TYPES[name], charset="utf-8")


def _create_json_response(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


@asynccontextmanager
async def serve_dashboard(directory: Path, port: int = 0) -> AsyncIterator[str]:
    """Serve the dashboard of the researcher whose credentials are in `directory`, and yield its secret URL."""
    dashboard = _Dashboard(directory)
    runner = web.AppRunner(dashboard.create_application(), access_log=None)  # An access log would hold the token.
    await runner.setup()
    try:
        await web.TCPSite(runner, _HOST, port).start()
        yield f"http://{_HOST}:{runner.addresses[0][1]}/{dashboard.token}/"
    finally:
        await runner.cleanup()
