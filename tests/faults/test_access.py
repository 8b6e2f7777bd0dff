"""Requests from holders of valid certificates that the application must refuse. tests/transport covers TLS."""

import asyncio
from contextlib import asynccontextmanager, nullcontext

import msgspec
import psutil
import pytest
from aiohttp import web
from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.errors import InputError, NotFoundError, PolicyError, UnavailableError
from fedmatch.pki.authority import create_authority, issue_node
from fedmatch.pki.identity import Identity
from fedmatch.pki.signatures import read_identity, sign_message
from fedmatch.pki.tls import create_client_context
from fedmatch.protocol import api, messages
from fedmatch.protocol.records import Outcome, OutcomeStage, RunCommand, RunRecord, Signed
from fedmatch.transport.config import load_node_config, write_node_config
from fedmatch.transport.connection import LinkOptions
from fedmatch.transport.endpoints import accept, dial, start_listener
from fedmatch.transport.https import ServerEndpoint
from tests.faults.cluster import RecordedCluster, list_site_names
from tests.system.commands import wait_until

SITES = ("protein-1", "rna-1")
ROLES = ("researcher", "site", "shard", "server")
SERVER = Identity("server-1", "server")
SITE_LINK = LinkOptions(messages.ServerToSite, messages.MAX_MESSAGE_BYTES, timeout_seconds=30)
SERVER_LINK = LinkOptions(messages.SiteToServer, messages.MAX_MESSAGE_BYTES, timeout_seconds=30)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with RecordedCluster(tmp_path_factory.mktemp("access"), list_site_names(3), 1, 1, launcher="gate") as cluster:
        cluster.prepare_synthetic_sites(4000)
        directory = cluster.nodes["server-1"].directory
        write_node_config(directory, replace(load_node_config(directory), retired_sites=("other-site",)))
        cluster.start_processes()
        yield cluster


@pytest.fixture(scope="module")
def directories(cluster, tmp_path_factory):
    """Credentials of a further node of each role, and of a researcher of the same name in another consortium."""
    root = tmp_path_factory.mktemp("credentials")
    for role in ROLES:
        issue_node(cluster.directory / "authority", root / role, f"other-{role}", role)
        write_node_config(root / role, load_node_config(cluster.directory))
    create_authority(root / "foreign-authority")
    issue_node(root / "foreign-authority", root / "foreign", "researcher", "researcher")
    return {name: root / name for name in (*ROLES, "foreign")}


@pytest.fixture
def held_run_id(cluster):
    """A run that waits in round 1 during the test, and must end normally after it."""
    pids = [node.process.pid for node in cluster.nodes.values()]
    with cluster.nodes["shard-1"].hold_messages("request", "Solve") as list_held_runs:
        run_id = cluster.client.submit_run(*SITES).run_id
        wait_until(list_held_runs)
        yield run_id
    status = cluster.wait_for_end(run_id)
    assert cluster.client.get_record(run_id).is_complete
    assert not status.is_cancel_requested
    assert [node.process.pid for node in cluster.nodes.values() if node.process.poll() is None] == pids


def get_server_address(cluster):
    return load_node_config(cluster.directory).servers[0]


def post_body(cluster, directory, body):
    context = create_client_context(directory)
    return ServerEndpoint(context, get_server_address(cluster)).post_request(api.API_PATH, body, timeout_seconds=30)


def sign_statement(directory, statement):
    body = msgspec.msgpack.encode(statement)
    return Signed(body, *sign_message(directory, body))


def list_forged_requests(cluster, directories):
    """Return requests in the name of the cluster's researcher that this researcher did not sign."""
    signed = cluster.client.plan_run(*SITES).signed_request
    request = RunRecord(signed, 0.0).request
    forged = [replace(signed, body=msgspec.msgpack.encode(replace(request, nonce="changed")))]
    forged += [replace(signed, signature=bytes(64)), replace(signed, certificate=b"not a certificate")]
    return forged + [sign_statement(directories[name], request) for name in ("foreign", "researcher", "site")]


def test_each_endpoint_refuses_the_other_roles(cluster, directories, held_run_id):
    connections = psutil.Process(cluster.nodes["shard-1"].process.pid).net_connections()
    assert connections and all(connection.raddr for connection in connections), "a shard opens no port"
    server_url = get_server_address(cluster).url
    endpoints = [
        (server_url + messages.SITE_PATH, SERVER, "site"),
        (server_url + messages.SHARD_PATH, SERVER, "shard"),
    ]

    async def open_link(directory, url, identity):
        async with dial(directory, url, identity, SITE_LINK):
            pass

    for role in ROLES:
        status_code, _ = post_body(cluster, directories[role], msgspec.msgpack.encode(api.GetOverview()))
        assert status_code == (200 if role == "researcher" else 403)
        for url, identity, allowed_role in endpoints:
            with nullcontext() if role == allowed_role else pytest.raises(UnavailableError, match="403"):
                asyncio.run(open_link(directories[role], url, identity))


def test_server_refuses_forged_and_foreign_signatures(cluster, directories, held_run_id):
    for signed in list_forged_requests(cluster, directories):
        assert post_body(cluster, cluster.directory, msgspec.msgpack.encode(api.SubmitRun(signed)))[0] == 400
        assert RunRecord(signed, 0.0).run_id not in {status.run_id for status in cluster.client.list_runs()}


def test_researcher_cannot_submit_cancel_or_remove_for_another(cluster, directories, held_run_id):
    client, other_client = cluster.client, Client(directories["researcher"])
    with pytest.raises(InputError, match="names researcher"):
        other_client.submit_plan(client.plan_run(*SITES))
    with pytest.raises(PolicyError, match="is hidden"):
        other_client.cancel_run(held_run_id)
    foreign_command = api.CommandRun(sign_statement(directories["foreign"], RunCommand("cancel", held_run_id)))
    assert post_body(cluster, cluster.directory, msgspec.msgpack.encode(foreign_command))[0] == 400
    other_command = api.CommandRun(sign_statement(directories["researcher"], RunCommand("cancel", held_run_id)))
    status_code, body = post_body(cluster, cluster.directory, msgspec.msgpack.encode(other_command))
    assert status_code == 400 and b"only researcher" in body

    with pytest.raises(PolicyError, match="does not list this researcher"):
        other_client.submit_run(*SITES)
    plan, other_name = client.plan_run(*SITES), read_identity(directories["researcher"]).name
    request = replace(RunRecord(plan.signed_request, 0.0).request, researcher=other_name)
    signed = sign_statement(directories["researcher"], request)
    status = other_client.submit_plan(replace(plan, run_id=RunRecord(signed, 0.0).run_id, signed_request=signed))
    status = other_client.wait_for_run(status.run_id)
    assert (status.state, status.rounds) == ("refused", 0)
    with pytest.raises(InputError, match="only researcher"):
        client.remove_run(status.run_id)


def test_oversized_and_malformed_requests_are_refused(cluster, held_run_id):
    encode, signed = msgspec.msgpack.encode, cluster.client.plan_run(*SITES).signed_request
    request = msgspec.msgpack.decode(signed.body)
    malformed_bodies = [b"", b"\xc1", b"\x91" * 100_000, encode([]), encode(api.SubmitRun(signed))[:-1]]
    malformed_bodies += [encode({"type": "Unknown"}), encode(api.GetStatus("../../x")), encode(api.ListRuns(10**9))]
    malformed_bodies += [encode(api.GetStatus(held_run_id, float("nan"))), encode(api.CommandRun(signed))]
    malformed_bodies += [b"\x82\xa1x" + b"\x91" * 100_000 + b"\x00\xa4type\xabGetOverview"]
    malformed_bodies += [b"\x82\xa4type\xa9GetRecord\xa6run_id\xa2\xff\xfe"]
    for statement in (request | {"rna_site": SITES[0]}, request | {"spec": {}}, "text"):
        malformed_bodies.append(encode(api.SubmitRun(sign_statement(cluster.directory, statement))))
    assert [post_body(cluster, cluster.directory, body)[0] for body in malformed_bodies] == [400] * len(
        malformed_bodies
    )
    assert post_body(cluster, cluster.directory, bytes(api.MAX_REQUEST_BYTES + 1))[0] == 413


def test_site_cannot_speak_for_another_or_read_its_runs(cluster, directories, held_run_id):
    record = cluster.client.get_record(held_run_id)
    forged = replace(record, outcome=Outcome("cancelled", None, 0.0), outcome_stage=OutcomeStage.SETTLED)
    sites = cluster.client.get_overviews()[0].sites

    async def send_forged_messages():
        pulls = asyncio.Queue()

        async def handle_message(_, message):
            if isinstance(message, messages.Pull):
                pulls.put_nowait(message)
                return messages.Page((forged,), messages.Cursor("forged", 1), is_last=True)
            return None

        url = get_server_address(cluster).url + messages.SITE_PATH
        async with dial(directories["site"], url, SERVER, SITE_LINK) as connection:
            serving = asyncio.create_task(connection.serve(handle_message))
            connection.notify(messages.Catalog(()))
            await pulls.get()
            connection.notify(messages.RecordsChanged())
            await pulls.get()  # The server has processed the first page.
            connection.notify(messages.RecordsChanged(forged))
            await pulls.get()  # The server pulls when it cannot use a pushed record.
            assert not (await connection.call(messages.Pull(messages.Cursor()))).records
            position = messages.Position(held_run_id, 1, record.commits[0].version, 0)
            connection.notify(messages.Accepted(position, "0" * 64, None))
            await serving
            assert connection.is_closed

    asyncio.run(asyncio.wait_for(send_forged_messages(), 60))
    assert cluster.client.get_record(held_run_id) == record
    assert all(site in cluster.client.get_overviews()[0].sites for site in sites)


@asynccontextmanager
async def impersonate_server(cluster):
    """Take the place of the cluster's server, as a compromised one would, and yield its connection to each site."""
    server, connections = cluster.nodes["server-1"], {}

    async def handle_message(_, message):
        return messages.Page((), messages.Cursor(), is_last=True) if isinstance(message, messages.Pull) else None

    async def accept_site(request):
        connection = await accept(request, SERVER_LINK, "site")
        connections[connection.peer.name] = connection
        await connection.serve(handle_message)
        return connection.response

    server.kill_process()
    application = web.Application()
    application.router.add_get(messages.SITE_PATH, accept_site)
    port = load_node_config(server.directory).listen_port
    listener = await start_listener(server.directory, application, "127.0.0.1", port)
    try:
        await asyncio.to_thread(wait_until, lambda: len(connections) == len(cluster.list_nodes("site")))
        yield connections
    finally:
        await listener.close()
        await asyncio.to_thread(cluster.start_processes)


def test_sites_verify_requests_themselves(cluster, directories):
    """FLIP 1270: runs reached sites that had not approved them."""
    ended_run_id = cluster.wait_for_end(cluster.client.submit_run(*SITES).run_id).run_id
    assert ended_run_id.encode() not in cluster.nodes["protein-2"].record_path.read_bytes()
    attempts = [("protein-1", signed) for signed in list_forged_requests(cluster, directories)]
    attempts.append(("protein-2", cluster.client.plan_run(*SITES).signed_request))

    async def send_requests():
        async with impersonate_server(cluster) as connections:
            for site, signed in attempts:
                record = RunRecord(signed, 0.0)
                step = messages.Step(messages.Position(record.run_id, 0, record.get_parent_version(0), 0), b"")
                for message in (messages.Open(record), step, messages.Merge(record)):
                    reply = await connections[site].call(message)
                    assert isinstance(reply, messages.Rejected), (site, message, reply)

    asyncio.run(send_requests())
    for _, signed in attempts:
        with pytest.raises(NotFoundError):
            cluster.client.get_status(RunRecord(signed, 0.0).run_id)
