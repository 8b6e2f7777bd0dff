"""No older file undoes a revocation, and a running client follows its certificate files."""

import asyncio
import shutil
from datetime import datetime, timedelta
from types import SimpleNamespace

import pytest

from fedmatch.cli.certs import revoke_certificates
from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki import authority
from fedmatch.pki.authority import create_signing_request, install_bundle, install_crl, revoke_node, sign_request
from fedmatch.pki.certificates import read_certificate
from fedmatch.pki.credentials import load_credentials
from fedmatch.pki.signatures import read_identity
from fedmatch.transport.config import NodeConfig, write_node_config
from fedmatch.transport.servers import ServerPool
from tests.transport.consortium import Consortium, Echo, run_async, wait_until


def install_revocation(consortium, name, directory):
    revoke_node(consortium.authority, name)
    install_crl(directory, consortium.authority / "crl.pem")


def copy_directory(directory):
    """Return a copy, which shares no loaded credentials with `directory`, like a restarted node."""
    return shutil.copytree(directory, directory.with_suffix(".copy"))


def create_pool(consortium, directory):
    write_node_config(directory, NodeConfig(servers=(consortium.address,)))
    return ServerPool(directory)


async def post_request(consortium, pool):
    endpoint = pool._get_endpoint(consortium.address)
    assert await asyncio.to_thread(endpoint.post_request, "/post", b"", timeout_seconds=30) == (200, b"researcher-1")


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_copied", [False, True])
@run_async
async def test_older_list_copied_over_the_installed_one_undoes_nothing(consortium, is_copied, is_restarted):
    if is_copied:
        revoke_node(consortium.authority, "site-1")
        shutil.copy(consortium.authority / "crl.pem", consortium.server)
        load_credentials(consortium.server)
    else:
        install_revocation(consortium, "site-1", consortium.server)
    shutil.copy(consortium.site / "crl.pem", consortium.server)
    async with consortium.listen(directory=copy_directory(consortium.server) if is_restarted else None):
        with pytest.raises(UnavailableError):
            await consortium.assert_serving()
        await consortium.assert_serving(directory=consortium.add_node("site-2", "site"))


@run_async
async def test_revoked_server_gets_no_request_after_an_older_list_was_copied(consortium):
    for directory in (consortium.site, consortium.researcher):
        install_revocation(consortium, "server-1", directory)
        shutil.copy(consortium.server / "crl.pem", directory)
    async with consortium.listen():
        with pytest.raises(UnavailableError, match="revoked"):
            await consortium.assert_serving()
        with pytest.raises(UnavailableError, match="revoked"):
            await post_request(consortium, create_pool(consortium, consortium.researcher))
    assert consortium.request_count == 0


def test_list_of_a_restored_authority_is_refused_until_it_has_the_lost_revocations(consortium):
    restored = copy_directory(consortium.authority)
    install_revocation(consortium, "site-1", consortium.server)
    revoke_node(restored, "researcher-1")
    with pytest.raises(InputError, match="lacks 1 revocation"):
        install_crl(consortium.server, restored / "crl.pem")
    install_crl(restored, consortium.server / "crl.pem")
    install_crl(consortium.server, restored / "crl.pem")
    with pytest.raises(InputError, match="lacks 1 revocation"):
        install_crl(consortium.server, consortium.authority / "crl.pem")


@run_async
async def test_list_of_an_authority_with_a_fast_clock_locks_no_other_node_out(consortium, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(authority, "datetime", SimpleNamespace(now=lambda zone: datetime.now(zone) + timedelta(days=3)))
        install_revocation(consortium, "researcher-1", consortium.server)
    async with consortium.listen():
        await consortium.assert_serving()


def test_revocation_that_adds_nothing_fails(consortium):
    revoke_certificates(consortium.authority, "site-1")
    with pytest.raises(InputError, match=r"nothing was revoked.*issued/site-1/"):
        revoke_certificates(consortium.authority, "site-1")


def test_corrupt_list_is_replaced_only_by_a_complete_one(consortium):
    install_revocation(consortium, "site-1", consortium.server)
    (consortium.server / "crl.pem").write_text("truncated")
    with pytest.raises(InputError, match="is older than"):
        install_crl(consortium.server, consortium.site / "crl.pem")
    install_crl(consortium.server, consortium.authority / "crl.pem")
    assert (consortium.server / "crl.pem").read_bytes() == (consortium.authority / "crl.pem").read_bytes()


@run_async
async def test_restored_authority_revokes_the_renewals_that_followed_its_backup(consortium):
    restored = copy_directory(consortium.authority)
    consortium.add_node("site-1", "site")
    revoke_node(restored, "site-1")
    async with consortium.listen():
        await consortium.assert_serving()
        install_crl(consortium.server, restored / "crl.pem")
        with pytest.raises(UnavailableError):
            await consortium.assert_serving()


@pytest.mark.parametrize("has_new_key", [False, True])
@run_async
async def test_revocation_applies_during_a_key_replacement(consortium, has_new_key):
    async with consortium.listen():
        (consortium.server / "key.pem").unlink()
        if has_new_key:
            create_signing_request(consortium.server, "server-1", "server")
        await consortium.assert_serving()
        install_revocation(consortium, "site-1", consortium.server)
        with pytest.raises(UnavailableError):
            await consortium.assert_serving()


def test_bundle_with_another_name_does_not_rename_a_node(consortium, tmp_path):
    request_path = create_signing_request(consortium.site, "site-1", "site")
    sign_request(consortium.authority, request_path, "site-11", "site", tmp_path / "bundle.pem")
    with pytest.raises(InputError, match="belongs to site site-1;"):
        install_bundle(consortium.site, tmp_path / "bundle.pem")
    assert read_identity(consortium.site).name == "site-1"


@run_async
async def test_running_client_uses_a_renewed_certificate(consortium):
    consortium.add_node("researcher-1", "researcher", validity=timedelta(hours=-1))
    async with consortium.listen():
        pool = create_pool(consortium, consortium.researcher)
        with pytest.raises(UnavailableError, match="expired"):
            await post_request(consortium, pool)
        consortium.add_node("researcher-1", "researcher")
        await post_request(consortium, pool)


@pytest.mark.parametrize("is_key_deleted", [False, True])
@run_async
async def test_running_client_stops_using_a_revoked_server(consortium, is_key_deleted):
    async with consortium.listen():
        pool = create_pool(consortium, consortium.researcher)
        await post_request(consortium, pool)
        if is_key_deleted:
            (consortium.researcher / "key.pem").unlink()
        install_revocation(consortium, "server-1", consortium.researcher)
        with pytest.raises(UnavailableError, match="revoked"):
            await post_request(consortium, pool)
    assert consortium.request_count == 1


@run_async
async def test_server_restored_from_before_a_revocation_learns_it_from_its_sites(consortium):
    restored, other_site = copy_directory(consortium.server), consortium.add_node("site-2", "site")
    for directory in (consortium.server, other_site):
        install_revocation(consortium, "site-1", directory)
    async with consortium.listen(directory=restored):
        await consortium.assert_serving(directory=other_site)
        with pytest.raises(UnavailableError):
            await consortium.assert_serving()


def is_revoked_at(directory, revoked_directory):
    return load_credentials(directory).is_revoked(read_certificate(revoked_directory / "certificate.pem").serial_number)


@run_async
async def test_connected_nodes_store_the_union_of_their_revocations(consortium):
    other_site = consortium.add_node("site-2", "site")
    revoke_node(restored_authority := copy_directory(consortium.authority), "site-2")
    nodes, revoked_nodes = (consortium.server, consortium.site), (other_site, consortium.researcher)
    async with consortium.listen(), consortium.connect() as connection:
        install_crl(consortium.site, restored_authority / "crl.pem")
        install_revocation(consortium, "researcher-1", consortium.server)
        await wait_until(lambda: all(is_revoked_at(node, revoked) for node in nodes for revoked in revoked_nodes))
        assert await connection.call(Echo(1)) == Echo(1)
    assert all(is_revoked_at(node, revoked) for node in map(copy_directory, nodes) for revoked in revoked_nodes)


@pytest.mark.parametrize("is_truncated", [False, True])
@run_async
async def test_malformed_or_foreign_list_of_a_peer_is_not_adopted(consortium, tmp_path, is_truncated):
    foreign = Consortium(tmp_path / "foreign")
    install_revocation(foreign, "site-1", foreign.server)
    (data,) = load_credentials(foreign.server).revocation_lists
    load_credentials(consortium.site).revocation_lists = (data[:-1] if is_truncated else data,)
    async with consortium.listen():
        with pytest.raises(UnavailableError):
            await consortium.assert_serving()
    assert "revocation list" in consortium.connections[0].close_reason
    assert not (load_credentials(consortium.server).revocation_lists or list(consortium.server.glob("crl-*")))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no peer with the list has connected")
@run_async
async def test_restored_server_refuses_a_revoked_site_that_connects_first(consortium):
    restored = copy_directory(consortium.server)
    install_revocation(consortium, "site-1", consortium.server)
    async with consortium.listen(directory=restored):
        with pytest.raises(UnavailableError):
            await consortium.assert_serving()
