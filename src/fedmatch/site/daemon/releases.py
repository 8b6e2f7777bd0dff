"""Sends and receives releases at a serving site. No state has to survive a restart: the researcher's client repeats."""

import asyncio
import logging
import threading
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError, PolicyError, UnavailableError
from fedmatch.pki.encryption import StaleKeyError, decrypt_message, sign_recipient_key, verify_recipient_key
from fedmatch.pki.identity import Identity
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import MAX_DELIVERY_COUNT, RunRecord, Signed
from fedmatch.protocol.releases import MAX_GENE_COUNT, ReleaseContent, ReleaseRequest, decode_release_request
from fedmatch.releases.kinds import KINDS, validate_content, validate_request
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.release_jobs import JobQueues, QueueKey
from fedmatch.site.daemon.workers.jobs import ReleaseJob
from fedmatch.site.governance.atlas_releases import PlainPopulations
from fedmatch.site.governance.egress import OutgoingMessage
from fedmatch.site.governance.message_rules import PlainRefusal, PlainRelease, is_column_refusal
from fedmatch.site.storage.deliveries import add_deliveries, get_last_received_at
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.releases import find_releases, list_release_digests, write_release

_LOGGER = logging.getLogger(__name__)
_MAX_KEY_COUNT = 1024
_WAIT_SECONDS = 5.0
"""The time to wait for a job, before the reply is that it is pending.

Each repetition costs the server four calls to the sites.
"""
EMPTY_CONTENT = ReleaseContent(b"")


async def complete_release(
    release: PlainRelease | PlainPopulations, poll: Awaitable[ReleaseContent | messages.ReleasePending | None]
) -> OutgoingMessage:
    """Return `release` with the content of its job, or what replaces it. Raise any rejection that holds no data."""
    try:
        result = await poll
    except RejectionError as error:
        if not is_column_refusal(rejection := messages.Rejected(error.kind, str(error))):
            raise
        return PlainRefusal(rejection, release)
    if isinstance(result, ReleaseContent) and len(result.arrays) > messages.MAX_ARRAY_BYTES:
        raise RejectionError(
            "failed",
            f"the release exceeds the message limit of {messages.MAX_ARRAY_BYTES >> 20} MiB; name fewer genes or "
            "markers in each request",
        )
    return release._replace(content=result) if isinstance(result, ReleaseContent) else messages.ReleasePending(0.0)


def _check_delivery_count(record: RunRecord, request: ReleaseRequest) -> None:
    digests = {
        item.digest for item in record.deliveries if item.kind == request.kind and item.receiver != request.sender
    }
    if len(digests) >= MAX_DELIVERY_COUNT and request.digest not in digests:
        raise RejectionError(
            "failed",
            f"run {record.run_id} has delivered {len(digests):,} different requests for {request.kind}, which is the "
            f"limit; submit a new run, and name up to {MAX_GENE_COUNT} genes in each request",
        )


class ReleaseHandler:
    def __init__(
        self,
        layout: SiteLayout,
        host: SiteHost,
        jobs: JobQueues,
        get_superseded_datasets: Callable[[], frozenset[tuple[str, str]]] = frozenset,
        read_clock: Callable[[], float] = time.time,
    ) -> None:
        self._layout, self._host, self._jobs = layout, host, jobs
        self._get_superseded_datasets, self._read_clock = get_superseded_datasets, read_clock
        self._private_keys: OrderedDict[ReleaseRequest, X25519PrivateKey] = OrderedDict()
        """Each decrypts one delivery, so a server cannot replace labels by replaying those from before an edit."""
        self._write_lock = threading.Lock()
        self._recover_releases()

    async def handle_message(self, message: messages.ReleaseMessage, server: str) -> messages.SiteToServer:
        reply: messages.SiteToServer
        try:
            match message:
                case messages.GetReleaseKey():
                    reply = await self._create_key(message.signed_release)
                case messages.ComputeRelease(signed_release, signed_key):
                    return await self._send_release(signed_release, signed_key, server)
                case messages.Release(signed_release, ciphertext, signature):
                    reply = await self._receive_release(signed_release, ciphertext, signature)
        except RejectionError as error:
            reply = messages.Rejected(error.kind, str(error))
        except StaleKeyError as error:
            reply = messages.Rejected("busy", str(error))
        except (PolicyError, SignatureError) as error:
            reply = messages.Rejected("refused", str(error))
        except (msgspec.DecodeError, ValueError):
            reply = messages.Rejected("failed", "the release is malformed")
        except (OSError, InputError, DamagedDatasetError) as error:  # Their messages have paths.
            _LOGGER.error("cannot handle a release: %s", error)
            reply = messages.Rejected("unavailable", "a disk operation failed")
        except UnavailableError as error:
            reply = messages.Rejected("unavailable", str(error))
        return self._host.outbox.authorize_control_message(reply)

    def _verify_request(self, signed_release: Signed, *, is_sender: bool) -> tuple[ReleaseRequest, RunRecord]:
        signer = self._host.verifier.verify_signed(signed_release)
        validate_request(request := decode_release_request(signed_release))
        # The sender's egress compares the certificate of an atlas's transfer with the time of its submission.
        self._host.verifier.check_valid_at(signed_release, time.time() if request.version else 0.0)
        record = self._host.ledger.read_record(request.run_id)
        if record is None:
            raise UnavailableError(f"run {request.run_id} is unknown at this site")
        if signer != Identity(record.request.researcher, "researcher"):
            raise PolicyError(f"only researcher {record.request.researcher} can request releases of this run")
        if record.tombstone is not None or self._host.storage.is_removed(record.run_id):
            raise RejectionError("failed", f"run {record.run_id} has been removed")
        if not record.has_result:
            raise UnavailableError(f"run {record.run_id} has not succeeded at this site")
        if (request := request.bind_version(record)).version != record.commits[-1].version:
            raise RejectionError("failed", f"{request.version} is not the final version of run {record.run_id}")
        if is_sender != (record.request.get_site(request.sender) == self._host.site):
            raise RejectionError("failed", f"this site is not the release's {'sender' if is_sender else 'receiver'}")
        if not is_sender:
            self._host.registry.check_parties(record.request)
            _check_delivery_count(record, request)
        return request, record

    def _get_partner(self, record: RunRecord) -> Identity:
        return Identity(record.request.get_partner(self._host.site), "site")

    def _authorize_request(self, signed_release: Signed, signed_key: Signed) -> tuple[ReleaseJob, RunRecord]:
        request, record = self._verify_request(signed_release, is_sender=True)
        allowed = self._host.outbox.check_release(request, record)
        verify_recipient_key(self._layout.directory, signed_key, self._get_partner(record), request.digest)
        self._host.outbox.origins.check_release(PlainRelease(signed_release, signed_key, EMPTY_CONTENT))
        registry = self._host.registry
        info, rules = registry.find_registration(record.request).info, registry.get_rules(record.request)
        if (info.name, info.digest) in self._get_superseded_datasets():  # Its source may have outdated annotations.
            raise UnavailableError(
                f"dataset {info.name} was superseded after the site's backup; its steward has to prepare it again"
            )
        is_cell_column = rules.is_cell_column(KINDS[request.kind].get_column(request))
        encoded_record = msgspec.msgpack.encode(msgspec.structs.replace(record, deliveries=()))
        job = ReleaseJob(info.name, info.digest, allowed, rules.min_metacell_donors, encoded_record, is_cell_column)
        return job, record

    async def _send_release(self, signed_release: Signed, signed_key: Signed, server: str) -> messages.SiteToServer:
        job, record = await asyncio.to_thread(self._authorize_request, signed_release, signed_key)
        kind = job.request.kind
        poll = self._jobs.poll_job(job, QueueKey(kind, KINDS[kind].is_large(job.request)), _WAIT_SECONDS)
        reply = await complete_release(
            PlainRelease(signed_release, signed_key, EMPTY_CONTENT, job.is_cell_column), poll
        )
        if isinstance(reply, PlainRelease):
            await asyncio.to_thread(self._host.storage.renew_result, record.run_id, self._read_clock())
        return await self._host.outbox.authorize_message(reply, server, record)

    async def _create_key(self, signed_release: Signed) -> messages.ReleaseKey:
        request, _ = await asyncio.to_thread(self._verify_request, signed_release, is_sender=False)
        key = self._private_keys.setdefault(request, X25519PrivateKey.generate())
        if len(self._private_keys) > _MAX_KEY_COUNT:
            self._private_keys.popitem(last=False)
        return messages.ReleaseKey(
            await asyncio.to_thread(sign_recipient_key, self._layout.directory, key, request.digest)
        )

    async def _receive_release(
        self, signed_release: Signed, ciphertext: bytes, signature: Signed
    ) -> messages.ReleaseStored:
        request, record = await asyncio.to_thread(self._verify_request, signed_release, is_sender=False)
        key, sender = self._private_keys.get(request), self._get_partner(record)
        plaintext = await asyncio.to_thread(
            decrypt_message, self._layout.directory, ciphertext, signature, key, sender, request.digest
        )
        # Only a ciphertext for this key consumes it. A stale one would otherwise invalidate the next delivery too.
        if self._private_keys.get(request) is not key:
            raise StaleKeyError("an equal release has used the key")
        del self._private_keys[request]
        await self._deliver_release(request, record, plaintext)
        return messages.ReleaseStored()

    async def _deliver_release(self, request: ReleaseRequest, record: RunRecord, plaintext: bytes) -> None:
        record = await asyncio.to_thread(self._store_release, request, record, plaintext)
        self._host.on_announcement(record.run_id, messages.RecordsChanged(record))

    def _store_release(self, request: ReleaseRequest, record: RunRecord, plaintext: bytes) -> RunRecord:
        content = msgspec.msgpack.decode(plaintext, type=ReleaseContent)
        validate_content(request, content, record)
        self._host.storage.renew_result(record.run_id, self._read_clock())
        with self._write_lock:
            header = write_release(self._layout, request, content, get_last_received_at(record, request))
        (record,) = self._host.store_records([add_deliveries(record, [header])])
        # A removal that overlapped the write has missed the new files.
        self._host.storage.discard_obsolete_files(record)
        return record

    def _recover_releases(self) -> None:
        """List in their records the releases that a kill or an earlier release of fedmatch left without a time."""
        for run_id, digests in list_release_digests(self._layout).items():
            self._host.queue_repair(partial(self._recover_run_releases, run_id, digests))

    def _recover_run_releases(self, run_id: str, digests: set[str]) -> None:
        if (record := self._host.ledger.read_record(run_id)) is None:
            return
        self._host.storage.discard_obsolete_files(record)  # A removal may have overlapped the copy.
        if record.has_result and digests - {item.digest for item in record.deliveries if item.received_at}:
            headers = find_releases(self._layout, run_id, record.commits[-1].version)
            self._host.store_records([add_deliveries(record, headers)])
