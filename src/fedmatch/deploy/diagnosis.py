"""Checks a node's configuration, certificate, policy and route to each server."""

import os
import pwd
import stat
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile

import msgspec

from fedmatch.client import Client
from fedmatch.deploy.lost_results import list_deleted_stores, list_incomplete_runs
from fedmatch.deploy.policy_copies import OutdatedPolicyError, has_unconfirmed_policy_edit
from fedmatch.errors import FedmatchError, InputError, PolicyError, UnavailableError
from fedmatch.pki.authority import get_certificate_status
from fedmatch.pki.certificates import get_identity, is_issued_by, read_certificate, read_crl
from fedmatch.pki.credentials import load_credentials
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, CRL_FILE
from fedmatch.pki.pairs import create_pair_context
from fedmatch.pki.revocations import read_revocations
from fedmatch.pki.signatures import read_identity
from fedmatch.pki.tls import create_client_context
from fedmatch.protocol import api
from fedmatch.site.daemon.workers.remote.dialer import probe_workers
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.governance.erasure import count_pending_erasures
from fedmatch.site.governance.inventory import list_dataset_statuses
from fedmatch.site.governance.policy import Policy, load_policy
from fedmatch.site.governance.removal import list_runs
from fedmatch.site.governance.verification import repair_cell_files, repair_stored_files
from fedmatch.site.governance.withdrawal import OUTDATED_REGISTRY_MESSAGE
from fedmatch.site.migration.blocks import describe_block
from fedmatch.site.state.identity import check_mirror_owner
from fedmatch.site.storage.catalog import list_all_registrations, list_registrations
from fedmatch.site.storage.cells import get_manifest
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.records import find_ledger_damage
from fedmatch.site.storage.replays import find_replay_obstacle
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.source_check import check_source_is_unchanged
from fedmatch.site.storage.workers import WORKER_FILE, read_worker_config
from fedmatch.storage.files import create_directory
from fedmatch.transport.config import NodeConfig, ServerAddress, load_node_config
from fedmatch.transport.https import ServerEndpoint
from fedmatch.transport.membership import MembershipStore
from fedmatch.transport.proxy import select_proxy

_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.2
_ERASURE_TIMEOUT_SECONDS = 5.0
_DISK_TIMEOUT_SECONDS = 30.0
_PROBE_BYTES = 64 << 10
"""A full disk still accepts an empty file, and some file systems store a small one in its inode."""


class Finding(msgspec.Struct, frozen=True):
    subject: str
    is_ok: bool
    detail: str
    is_warning: bool = False
    """Runs work, but a single fault would lose data, or some releases fail."""


class _UnusableStorageError(Exception):
    """This error ends the diagnosis, because the later checks would block on the same disk or fill a wrong one."""


def _run_check(subject: str, check: Callable[[], str]) -> Finding:
    try:
        return Finding(subject, True, check())
    except (FedmatchError, OSError) as error:
        return Finding(subject, False, str(error))


def _check_certificate(directory: Path) -> str:
    if not (directory / CERTIFICATE_FILE).exists():
        raise InputError("none is installed; have request.pem signed, then run `fedmatch certs install`")
    certificate, ca_certificate = read_certificate(directory / CERTIFICATE_FILE), read_certificate(directory / CA_FILE)
    identity, now = get_identity(certificate), datetime.now(UTC)
    if not is_issued_by(certificate, ca_certificate):
        raise InputError(f"the certificate of {identity} was not issued by the CA in {CA_FILE}")
    revocations = [*read_crl(directory / CRL_FILE, ca_certificate), *read_revocations(directory, ca_certificate)]
    if (status := get_certificate_status(certificate, revocations)) != "valid":
        raise InputError(f"the certificate of {identity} is {status}")
    if now < certificate.not_valid_before_utc:
        raise InputError(f"the certificate of {identity} is not valid yet; check this machine's clock")
    create_client_context(directory)
    return f"{identity}, valid for {(certificate.not_valid_after_utc - now).days} more days"


def _check_policy(directory: Path) -> str:
    layout = load_layout(directory)
    try:
        policy = load_policy(layout.policy_path)
    except PolicyError as error:
        raise PolicyError(f"{error}: {error.__cause__}") from error
    infos = {item.info.name: item.info for item in list_registrations(layout)}
    sides = {name: info.side for name, info in infos.items()}
    names = [name for name in sides if policy.is_published(name)]
    if not names:
        raise PolicyError("it publishes no prepared dataset; see `fedmatch site datasets`")
    for name in names:
        rules, required_fields = policy.get_rules(name), ("researchers", "partners", "linkable_features")
        if empty_fields := [field for field in required_fields if not getattr(rules, field)]:
            raise PolicyError(
                f"every run of {name} is refused, because these lists are empty: {', '.join(empty_fields)}"
            )
        if not rules.select_linkable_features(sides[name], infos[name].linkable_features):
            raise PolicyError(
                f"every run of {name} is refused, because linkable_features allows none of its features"
                + ('; "*" stands for the released_genes, so add "built-in"' if sides[name] == "rna" else "")
            )
    return "; ".join([f"publishes {', '.join(names)}", *policy.list_notices(sides)])


def _check_policy_copies(directory: Path) -> Iterator[Finding]:
    try:
        if has_unconfirmed_policy_edit(load_layout(directory)):
            detail = (
                "most servers have not confirmed the last edit, so restoring an older backup could undo it. A serving "
                "site stores it within seconds at servers of this release"
            )
            yield Finding("policy edit", True, detail, is_warning=True)
    except OutdatedPolicyError as error:
        yield Finding("policy edit", False, str(error))
    except PolicyError:  # An unreadable policy has its own finding.
        return


def _write_probe_file(directory: Path) -> None:
    with TemporaryFile(dir=directory) as file:
        file.write(os.urandom(_PROBE_BYTES))
        file.flush()
        os.fsync(file.fileno())


def _check_writable(directory: Path) -> None:
    probe: Future[None] = Future()

    def run_probe() -> None:
        try:
            _write_probe_file(directory)
            probe.set_result(None)
        except OSError as error:
            probe.set_exception(error)

    threading.Thread(target=run_probe, daemon=True).start()  # An executor's thread would be joined at exit.
    if wait([probe], _DISK_TIMEOUT_SECONDS).not_done:
        raise _UnusableStorageError(f"the disk of {directory} has not responded for {_DISK_TIMEOUT_SECONDS:.0f} s")
    try:
        probe.result()
    except OSError as error:
        raise UnavailableError(f"cannot write to {directory}: {error.strerror}") from error


def _check_server_storage(directory: Path, config: NodeConfig) -> str:
    """The node directory holds the withdrawals. The first start creates the data directory."""
    for path in filter(Path.exists, (directory, directory / config.data_directory)):
        _check_writable(path)
    return "writable"


def _check_storage(directory: Path) -> str:
    layout = load_layout(directory)
    directories = layout.data_directory, layout.mirror_directory
    for path in directories:
        create_directory(path)
        _check_writable(path)
    check_mirror_owner(layout, read_identity(directory).name)
    try:
        layout.check_former_directories()
    except UnavailableError as error:
        raise _UnusableStorageError(str(error)) from error
    return "writable"


def _is_readable_by(path: Path, user_id: int, group_ids: Collection[int]) -> bool:
    status = path.stat()
    shift = 6 if status.st_uid == user_id else 3 if status.st_gid in group_ids else 0
    return bool(status.st_mode >> shift & stat.S_IROTH)


def _check_file_access(directory: Path) -> Iterator[Finding]:
    """Root reads every file, so the other checks pass a configuration that the node's own user cannot read."""
    owner = directory.stat()
    if os.geteuid() or not owner.st_uid:
        return
    group_ids = [owner.st_gid]
    with suppress(KeyError):  # A container need not have an entry for the user.
        group_ids = os.getgrouplist((user := pwd.getpwuid(owner.st_uid)).pw_name, user.pw_gid)
    for path in filter(Path.exists, sorted((*directory.glob("*.toml"), *directory.glob("*.pem")))):
        if not _is_readable_by(path, owner.st_uid, group_ids):
            detail = (
                f"user {owner.st_uid}, who owns the node directory, cannot read it; run `chown {owner.st_uid} {path}`"
            )
            yield Finding(path.name, False, detail)


def _check_mirror_location(directory: Path) -> Iterator[Finding]:
    layout = load_layout(directory)
    if layout.data_directory.stat().st_dev == layout.mirror_directory.stat().st_dev:
        detail = (
            "one disk holds both copies, because the mirror is on the same file system as the data. Its failure would "
            "lose results, releases and the audit log; move the mirror to another disk and set mirror_directory in "
            "node.toml"
        )
        yield Finding("mirror", True, detail, is_warning=True)


def _wait_for_erasures(layout: SiteLayout) -> int:
    """Return the number of erasures that are still pending after a concurrent removal has had time to end."""
    deadline = time.monotonic() + _ERASURE_TIMEOUT_SECONDS
    while (count := count_pending_erasures(layout)) and time.monotonic() < deadline:
        time.sleep(0.1)
    return count


def _check_datasets(directory: Path) -> Iterator[Finding]:
    """Read every stored dataset completely. The steward has to act on each finding that is not ok."""
    layout = load_layout(directory)
    try:
        policy = load_policy(layout.policy_path)
    except PolicyError:  # It has its own finding.
        policy = Policy(min_metacell_size=2, min_metacell_donors=1)
    try:
        for status in list_dataset_statuses(layout, policy, verifies_content=True):
            subject = f"dataset {status.name}" + (f" {status.digest[:12]}" if status.state == "superseded" else "")
            is_ok = status.is_intact and not (status.problem and status.state in ("published", "withdrawn"))
            yield Finding(subject, is_ok, status.problem or f"{status.state}; both copies are intact")
        if count := _wait_for_erasures(layout):
            detail = f"{count} removal(s) or withdrawal(s) are incomplete; start the site, or read its log"
            yield Finding("erasures", False, detail)
    except (FedmatchError, OSError) as error:
        yield Finding("datasets", False, str(error))


def _check_cells(directory: Path) -> str:
    """Verify and repair both copies of the imported cells."""
    layout, details = load_layout(directory), []
    damages = list(repair_cell_files(layout))
    if names := sorted({damage.name.partition("/")[0] for damage in damages if damage.is_lost}):
        details.append(
            f"some cells of {', '.join(names)} have no intact copy. A serving site imports them again from an "
            "unchanged source; otherwise repeat `fedmatch site prepare`, or restore a backup that includes them"
        )
    if paths := [path for damage in damages if not damage.is_lost for path in damage.paths]:
        details.append(f"{len(paths)} file(s), such as {paths[0]}, were missing or damaged and have been repaired")
    if details:
        raise InputError("; ".join(details))
    return "both copies of the imported cells are intact"


def _check_sources(directory: Path) -> Iterator[Finding]:
    """Runs need no source, so these are warnings."""
    layout = load_layout(directory)
    with suppress(FedmatchError, OSError):  # An unreadable catalog has its own finding.
        for registration in list_registrations(layout):
            try:
                get_manifest(registration)
                check_source_is_unchanged(layout, registration)
            except InputError as error:
                yield Finding(f"source of {registration.info.name}", True, str(error), is_warning=True)


def _check_worker(directory: Path) -> str:
    config = read_worker_config(directory)
    create_pair_context(directory, is_server=True)
    return f"{config.name} has its keys; `fedmatch check` at its site tests the route to {config.host}:{config.port}"


def _check_persons(directory: Path) -> str:
    from fedmatch.site.governance.person_checks import list_excluded_cells  # The readers take a second to import.

    layout = load_layout(directory)
    if (registry := read_registry(layout)).is_outdated:
        raise InputError(OUTDATED_REGISTRY_MESSAGE)
    reasons = (describe_block(layout, version.info.digest) for version in list_all_registrations(layout))
    if details := [*dict.fromkeys(filter(None, reasons)), *list_excluded_cells(layout)]:
        raise InputError("; ".join(details))
    return f"{len(registry.person_ids):,} registered, of whom {len(registry.withdrawn_persons):,} have withdrawn"


def _review_imports(directory: Path) -> Iterator[Finding]:
    from fedmatch.site.governance.person_checks import list_doubts

    with suppress(FedmatchError, OSError):  # An unreadable catalog or registry has its own finding.
        for doubt in list_doubts(load_layout(directory)):
            yield Finding("imports", True, doubt, is_warning=True)


def _check_copies(directory: Path) -> str:
    """Verify and repair the mirrored files other than datasets. A repair is a problem too: a disk may be failing."""
    layout = load_layout(directory)
    damages, details = list(repair_stored_files(layout)), []
    if paths := [damage.paths[0] for damage in damages if damage.is_lost]:
        details.append(f"{len(paths)} file(s), such as {paths[0]}, have no intact copy; restore them from a backup")
    if paths := [path for damage in damages if not damage.is_lost for path in damage.paths]:
        details.append(f"{len(paths)} file(s), such as {paths[0]}, were missing or damaged and have been repaired")
    if error := find_ledger_damage(layout):
        details.append(f"{error}; if it is corrupt, a serving or starting site rebuilds it from the mirror")
    details += (f"every copy of {name} is deleted; restore it from a backup" for name in list_deleted_stores(layout))
    if details:
        raise InputError("; ".join(details))
    return "every copy of the records, results, releases, columns, secret, persons, tombstones and audit log is intact"


def _check_results(directory: Path) -> str:
    layout = load_layout(directory)
    if run_ids := list_incomplete_runs(layout):
        storage = RunStorage(layout)
        for record in (record for record in list_runs(layout) if record.run_id in run_ids):
            if not (storage.has_result(record.run_id) or find_replay_obstacle(record)):
                with suppress(OSError):  # No scrubber lists such a run, and a withdrawal would make its loss final.
                    storage.request_replay(record.run_id)
        raise InputError(
            f"{len(run_ids)} run(s), such as {run_ids[0]}, have lost their result or a received release; "
            "`fedmatch site export` names the remedy, and `fedmatch site remove-run` discards a run"
        )
    run_count = sum(record.has_result for record in list_runs(layout))
    return f"{run_count} succeeded run(s), each with its result and all received releases"


def _check_server(directory: Path, config: NodeConfig, server: ServerAddress) -> str:
    """Post to the researcher API, because dialling as a site or shard would displace the running process."""
    proxy = select_proxy(server.url, config.proxy)
    route = f"through the proxy {proxy.address}" if proxy else "without a proxy"
    find_rejection = load_credentials(directory).find_rejection
    endpoint = ServerEndpoint(create_client_context(directory), server, config.proxy, find_rejection)
    body = msgspec.msgpack.encode(api.GetSites(()))
    try:
        status, data = endpoint.post_request(api.API_PATH, body, timeout_seconds=_TIMEOUT_SECONDS)
    except UnavailableError as error:
        raise UnavailableError(f"{error}; tried {route}") from error
    # A refusal of the role comes after both certificates have been accepted.
    if status != 200 and not (status == 403 and data.endswith(b"must have the role researcher")):
        raise UnavailableError(f"status {status}: {data.decode(errors='replace')}")
    if read_identity(directory).role in ("site", "researcher"):
        status, data = endpoint.post_request(api.SERVERS_PATH, b"", timeout_seconds=_TIMEOUT_SECONDS)
        expected = msgspec.msgpack.decode(data, type=frozenset[str]) if status == 200 else frozenset()
        if expected and expected != {address.name for address in config.servers}:
            raise InputError(api.describe_other_servers(expected))
    return f"reached {server.url} {route}; both certificates were accepted"


def _wait_for_sites(directory: Path, sites: Sequence[str], timeout_seconds: float) -> str:
    client, deadline, pending_sites = Client(directory), time.monotonic() + timeout_seconds, set(sites)
    while True:
        with suppress(UnavailableError):
            infos = (info for overview in client.get_overviews() for info in overview.sites)
            pending_sites -= {info.name for info in infos if info.is_serving}
        if not pending_sites:
            return f"connected and publishing: {', '.join(sites)}"
        if time.monotonic() >= deadline:
            raise UnavailableError(f"not connected or without a published dataset: {', '.join(sorted(pending_sites))}")
        time.sleep(_POLL_SECONDS)


def diagnose_node(directory: Path, awaited_sites: Sequence[str], timeout_seconds: float) -> Iterator[Finding]:
    """Yield the result of each check that the earlier ones make possible."""
    try:
        yield from _run_checks(directory, awaited_sites, timeout_seconds)
    except _UnusableStorageError as error:
        yield Finding("storage", False, str(error))


def _run_checks(directory: Path, awaited_sites: Sequence[str], timeout_seconds: float) -> Iterator[Finding]:
    if (directory / WORKER_FILE).exists():
        yield _run_check("worker", partial(_check_worker, directory))
        return
    config = load_node_config(directory)
    yield (certificate := _run_check("certificate", partial(_check_certificate, directory)))
    if not certificate.is_ok:
        return
    yield from _check_file_access(directory)
    role = read_identity(directory).role
    if awaited_sites:
        yield _run_check("sites", partial(_wait_for_sites, directory, awaited_sites, timeout_seconds))
    if role == "site":
        yield _run_check("policy", partial(_check_policy, directory))
        if config.servers:
            yield from _check_policy_copies(directory)
        yield (storage := _run_check("storage", partial(_check_storage, directory)))
        if storage.is_ok:
            yield from _check_mirror_location(directory)
        yield from _check_datasets(directory)
        yield _run_check("cells", partial(_check_cells, directory))
        yield from _check_sources(directory)
        yield _run_check("copies", partial(_check_copies, directory))
        yield _run_check("persons", partial(_check_persons, directory))
        yield from _review_imports(directory)
        yield _run_check("results", partial(_check_results, directory))
        for name, cause in probe_workers(directory).items():
            yield Finding(f"worker {name}", cause is None, cause or "it answers")
    if role == "server":
        yield _run_check("storage", partial(_check_server_storage, directory, config))
    if role != "server" and not config.servers:
        yield Finding("servers", False, "node.toml lists none")
    for server in MembershipStore(directory, config).addresses.values():
        yield _run_check(f"server {server.name}", partial(_check_server, directory, config, server))
