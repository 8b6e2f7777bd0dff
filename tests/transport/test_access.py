"""Each invalid peer or message is refused, and the listener keeps serving."""

import asyncio
import logging
import shutil
import ssl
import time
from contextlib import asynccontextmanager
from dataclasses import replace
from datetime import timedelta
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest

from fedmatch.errors import UnavailableError
from fedmatch.pki.authority import create_authority, install_crl, issue_node, revoke_node
from fedmatch.pki.tls import create_client_context
from fedmatch.transport.connection import ConnectionClosedError
from fedmatch.transport.framing import CHUNK_BYTES, HEADER, SUBPROTOCOL, FrameKind
from tests.transport.consortium import OPTIONS, SERVER, Echo, Unexpected, run_async, wait_until

MARKER = "private-marker"
EXPIRED = timedelta(hours=-1)


def revoke_at(consortium, name, *node_directories):
    revoke_node(consortium.authority, name)
    for directory in node_directories:
        install_crl(directory, consortium.authority / "crl.pem")


def create_invalid_node(consortium, defect, name, role):
    """Return a node that trusts the consortium's CA but whose own certificate has `defect`."""
    directory = consortium.directory / defect
    if defect == "foreign":
        create_authority(consortium.directory / "foreign-authority")
        issue_node(consortium.directory / "foreign-authority", directory, name, role)
        for file_name in ("ca.pem", "crl.pem"):
            shutil.copy(consortium.authority / file_name, directory)
    elif defect == "expired":
        issue_node(consortium.authority, directory, name, role, EXPIRED)
    else:
        issue_node(consortium.authority, directory, name, role)
        revoke_at(consortium, name, consortium.server, consortium.site, consortium.researcher)
    return directory


@asynccontextmanager
async def open_websocket(consortium, context=None, protocol=SUBPROTOCOL):
    context = context or create_client_context(consortium.site)
    async with aiohttp.ClientSession() as session:
        yield await session.ws_connect(consortium.address.url + "/link", ssl=context, protocols=[protocol])


def create_frame(kind, payload, payload_bytes=None, call_id=1):
    return HEADER.pack(kind, call_id, len(payload) if payload_bytes is None else payload_bytes) + payload


@pytest.mark.parametrize("defect", ["expired", "revoked", "foreign"])
@run_async
async def test_invalid_client_certificate_fails_the_handshake(consortium, defect):
    async with consortium.listen():
        directory = create_invalid_node(consortium, defect, "site-2", "site")
        with pytest.raises(UnavailableError, match="expired, revoked or foreign"):
            await consortium.assert_serving(directory=directory)
        with pytest.raises(UnavailableError, match="expired, revoked or foreign"):
            await consortium.post(context=create_client_context(directory))
        assert consortium.request_count == 0
        await consortium.assert_serving()


@pytest.mark.parametrize("defect", ["no certificate", "TLS 1.2"])
@run_async
async def test_client_without_a_certificate_or_tls_1_3_fails_the_handshake(consortium, defect):
    context = ssl.create_default_context(cafile=consortium.authority / "ca.pem")
    context.check_hostname = False
    if defect == "TLS 1.2":
        context.load_cert_chain(consortium.site / "certificate.pem", consortium.site / "key.pem")
        context.maximum_version = ssl.TLSVersion.TLSv1_2
    async with consortium.listen():
        with pytest.raises(UnavailableError):
            await consortium.post(context=context)
        assert consortium.request_count == 0
        await consortium.assert_serving()


@run_async
async def test_client_with_the_wrong_role_is_forbidden(consortium):
    async with consortium.listen():
        with pytest.raises(UnavailableError, match="403"):
            await consortium.assert_serving(directory=consortium.researcher)
        response = await consortium.post(context=create_client_context(consortium.site))
        assert response == (403, b"site site-1 must have the role researcher")
        await consortium.assert_serving()


@pytest.mark.parametrize(
    ("defect", "expected_cause"),
    [
        ("expired", "certificate has expired"),
        ("revoked", "certificate revoked"),
        ("foreign", "unable to get local issuer"),
        (("server-2", "server"), "identifies server server-2"),
        (("server-1", "shard"), "identifies shard server-1"),
        (("server-1", "site"), "certificate purpose"),
    ],
)
@run_async
async def test_invalid_server_receives_no_request(consortium, defect, expected_cause):
    if isinstance(defect, str):
        directory = create_invalid_node(consortium, defect, *SERVER)
    else:
        directory = consortium.add_node(*defect)
    async with consortium.listen(directory=directory):
        with pytest.raises(UnavailableError, match=expected_cause):
            await consortium.assert_serving()
        with pytest.raises(UnavailableError, match=expected_cause):
            await consortium.post()
    assert consortium.request_count == 0


FIRST_CHUNK = create_frame(FrameKind.CALL, bytes(CHUNK_BYTES), 3 * CHUNK_BYTES)
INVALID_FRAMES = {
    "text": ([MARKER], "not binary"),
    "short header": ([b"\x02"], "shorter than its header"),
    "unknown kind": ([create_frame(9, MARKER.encode())], "unknown frame kind"),
    "oversized frame": ([create_frame(FrameKind.CALL, bytes(CHUNK_BYTES + 1))], "oversized"),
    "oversized message": ([create_frame(FrameKind.CALL, bytes(CHUNK_BYTES), 2**32 - 1)], "max_message_bytes"),
    "truncated": ([create_frame(FrameKind.CALL, MARKER.encode(), 100)], "does not match its header"),
    "short chunk": ([FIRST_CHUNK, FIRST_CHUNK[:100]], "does not match its header"),
    "interleaved": ([FIRST_CHUNK, create_frame(FrameKind.CALL, bytes(CHUNK_BYTES), 2 * CHUNK_BYTES)], "interleave"),
    "not MessagePack": ([create_frame(FrameKind.CALL, b"\xc1" + MARKER.encode())], "malformed"),
    "unknown tag": ([create_frame(FrameKind.CALL, msgspec.msgpack.encode({"type": MARKER}))], "unexpected type"),
    "null message": ([create_frame(FrameKind.NOTIFICATION, b"\xc0")], "unexpected type"),
    "deep nesting": ([create_frame(FrameKind.CALL, b"\x81\xa1x" + b"\x91" * 200_000)], "malformed"),
    "unsolicited reply": ([create_frame(FrameKind.REPLY, b"\xc0")], "never made"),
}


@pytest.mark.parametrize("case", INVALID_FRAMES)
@run_async
async def test_invalid_frame_closes_only_its_connection_and_is_logged_without_content(consortium, caplog, case):
    caplog.set_level(logging.DEBUG)
    frames, expected_reason = INVALID_FRAMES[case]
    async with consortium.listen(), consortium.connect() as bystander, open_websocket(consortium) as websocket:
        for frame in frames:
            await (websocket.send_str if isinstance(frame, str) else websocket.send_bytes)(frame)
        async for _ in websocket:
            pass
        await wait_until(lambda: consortium.connections[1].is_closed)
        assert expected_reason in consortium.connections[1].close_reason
        assert await bystander.call(Echo(0)) == Echo(0)
        await consortium.assert_serving()
    assert expected_reason in caplog.text
    assert MARKER not in caplog.text


@pytest.mark.parametrize("message", [Echo(0, bytes(1001)), Unexpected(MARKER)])
@run_async
async def test_oversized_or_unexpected_call_fails_at_the_caller(consortium, message):
    async with consortium.listen(options=replace(OPTIONS, max_message_bytes=1000)), consortium.connect() as connection:
        with pytest.raises(ConnectionClosedError):
            await connection.call(message)
        await consortium.assert_serving()


@run_async
async def test_other_wire_version_is_refused(consortium):
    async with consortium.listen():
        with pytest.raises(aiohttp.WSServerHandshakeError, match="426"):
            async with open_websocket(consortium, protocol="fedmatch.v0"):
                pass
        await consortium.assert_serving()


@run_async
async def test_malformed_and_oversized_http_requests_are_refused(consortium, caplog):
    caplog.set_level(logging.DEBUG)
    async with consortium.listen():
        context = create_client_context(consortium.researcher)
        reader, writer = await asyncio.open_connection("127.0.0.1", consortium.port, ssl=context)
        writer.write(f"POST /post HTTP/1.1\r\n{MARKER}\0\r\n\r\n".encode())
        assert b" 400 " in await reader.readline()
        writer.close()
        status, _ = await consortium.post(bytes(2 << 20))
        assert status == 413
        await consortium.assert_serving()
    assert "malformed HTTP request" in caplog.text
    assert MARKER not in caplog.text


@run_async
async def test_revocation_closes_open_connections_at_either_end(consortium):
    second_site = consortium.add_node("site-2", "site")
    async with consortium.listen(), consortium.connect() as first, consortium.connect(second_site) as second:
        revoke_at(consortium, "site-1", consortium.server)
        await wait_until(lambda: first.is_closed)
        assert consortium.connections[0].close_reason == "the certificate of site site-1 is revoked"
        assert await second.call(Echo(0)) == Echo(0)
        revoke_at(consortium, "server-1", second_site)
        await wait_until(lambda: second.is_closed)
        assert second.close_reason == "the certificate of server server-1 is revoked"


@run_async
async def test_revocation_applies_to_a_persistent_http_connection(consortium):
    context = create_client_context(consortium.researcher)
    async with consortium.listen(), aiohttp.ClientSession() as session:
        for expected_status in (200, 403):
            async with session.post(consortium.address.url + "/post", ssl=context) as response:
                await response.read()
                assert response.status == expected_status
            revoke_at(consortium, "researcher-1", consortium.server)


@run_async
async def test_expiry_closes_an_open_connection(consortium, monkeypatch):
    directory = consortium.add_node("site-2", "site", validity=timedelta(days=1))
    async with consortium.listen(), consortium.connect(directory) as connection:
        clock = SimpleNamespace(monotonic=time.monotonic, time=lambda: time.time() + 2 * 86400)
        monkeypatch.setattr("fedmatch.pki.credentials.time", clock)
        await wait_until(lambda: connection.is_closed)
        assert consortium.connections[0].close_reason == "the certificate of site site-2 has expired"


@run_async
async def test_renewed_certificates_are_used_without_a_restart(consortium):
    async with consortium.listen():
        for identity in (SERVER, ("site-1", "site")):
            consortium.add_node(*identity, validity=EXPIRED)
            with pytest.raises(UnavailableError, match="expired"):
                await consortium.assert_serving()
            consortium.add_node(*identity)
            await consortium.assert_serving()


@pytest.mark.parametrize("file_name", ["crl.pem", "certificate.pem"])
@run_async
async def test_corrupt_replacement_keeps_the_previous_files(consortium, caplog, file_name):
    directory = create_invalid_node(consortium, "revoked", "site-2", "site")
    async with consortium.listen():
        (consortium.server / file_name).write_text("truncated")
        await consortium.assert_serving()
        with pytest.raises(UnavailableError):
            await consortium.assert_serving(directory=directory)
    assert "keeping the previous certificate files" in caplog.text
