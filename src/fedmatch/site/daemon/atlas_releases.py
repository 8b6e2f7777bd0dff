"""Sends a dataset's summary for the alignment, and its populations to the researcher. The caller polls for both."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec

from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import FedmatchError, InputError, PolicyError, UnavailableError
from fedmatch.pki.encryption import verify_recipient_key
from fedmatch.pki.identity import Identity
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import AtlasRecord, AtlasRun, PopulationRequest, get_run_progress
from fedmatch.protocol.atlas_state import classify_run
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.release_jobs import JobQueues, QueueKey
from fedmatch.site.daemon.releases import EMPTY_CONTENT, complete_release
from fedmatch.site.daemon.workers.jobs import ColumnJob, PopulationJob, SummaryJob
from fedmatch.site.governance.atlas_releases import (
    PLAIN_TABLES,
    AtlasDataset,
    PlainPopulations,
    PlainSummary,
    authorize_populations,
    authorize_summary,
)
from fedmatch.site.storage.atlases import create_alignment_store
from fedmatch.site.storage.layout import SiteLayout

_LOGGER = logging.getLogger(__name__)
_Request = messages.ComputeAtlasSummary | messages.ComputePopulations


class AtlasSender:
    def __init__(
        self,
        layout: SiteLayout,
        host: SiteHost,
        jobs: JobQueues,
        get_superseded_datasets: Callable[[], frozenset[tuple[str, str]]],
    ) -> None:
        self._layout, self._host, self._jobs = layout, host, jobs
        self._get_superseded_datasets, self._origins = get_superseded_datasets, host.outbox.origins

    async def handle_message(self, message: _Request, server: str) -> messages.SiteToServer:
        try:
            if isinstance(message, messages.ComputeAtlasSummary):
                return await self._send_summary(message, server)
            return await self._send_populations(message, server)
        except RejectionError as error:
            rejection = messages.Rejected(error.kind, str(error))
        except (PolicyError, SignatureError) as error:
            rejection = messages.Rejected("refused", str(error))
        except msgspec.DecodeError:
            rejection = messages.Rejected("failed", "the request is malformed")
        except (OSError, InputError, DamagedDatasetError) as error:  # Their messages have paths.
            _LOGGER.error("cannot handle a release of an atlas: %s", error)
            rejection = messages.Rejected("unavailable", "a disk operation failed")
        except UnavailableError as error:
            rejection = messages.Rejected("unavailable", str(error))
        return self._host.outbox.authorize_control_message(rejection)

    async def cache_labels(self, atlas: AtlasRecord) -> None:
        """Label each dataset's meta-cells during its runs, so that no transfer waits for that. Nothing is sent."""
        for runs in atlas.group_dataset_runs(self._host.site).values():
            with suppress(FedmatchError, RejectionError, OSError):  # The first transfer reports it.
                job = await asyncio.to_thread(self._authorize_column, atlas, runs)
                while job and await self._jobs.poll_job(job, QueueKey("labels")):
                    pass

    def _authorize_column(self, atlas: AtlasRecord, runs: Sequence[AtlasRun]) -> ColumnJob | None:
        """Return None if the dataset sends no labels, or if its runs have ended."""
        request, registry, site = runs[0].request, self._host.registry, self._host.site
        column = atlas.header.settings.get_label_column(site, request.get_side(site))
        records = (self._host.ledger.read_record(run.run_id) for run in runs)
        if not column or all(record and record.outcome for record in records):
            return None
        registry.authorize_run(request)
        (rules := registry.get_rules(request)).check_column(column)
        info = registry.find_registration(request).info
        return ColumnJob(info.name, info.digest, column, rules.is_cell_column(column))

    def _find_dataset(self, key: str, name: str) -> tuple[AtlasRecord, AtlasDataset, str]:
        """Return the site's part, and the dataset `name` in it with its digest."""
        site, atlas = self._host.site, self._origins.parts.read_active_part(key)
        if not atlas.header.settings.has_embedding or not (runs := atlas.group_dataset_runs(site).get(name)):
            raise RejectionError("failed", f"the atlas has no embedding of dataset {name}")
        requests, side = tuple(run.request for run in runs), runs[0].request.get_side(site)
        column = atlas.header.settings.get_label_column(site, side)
        dataset = AtlasDataset(atlas.header.name, name, requests, column, key)
        return atlas, dataset, requests[0].spec.get_dataset(side)

    def _authorize_summary(self, key: str, name: str) -> tuple[SummaryJob, PlainSummary] | None:
        """Return the job and the release without its content, or None while a run of the dataset lacks its result."""
        atlas, dataset, digest = self._find_dataset(key, name)
        has_inconclusive_run = False
        for run in atlas.group_dataset_runs(self._host.site)[name]:
            record = self._host.ledger.read_record(run.run_id)
            progress = get_run_progress(run, record)
            if record is None or progress.state is None:
                return None
            if progress.state != "succeeded":  # The egress refuses a run with a notice, and names its cause.
                raise RejectionError("failed", f"run {run.run_id} {classify_run(progress).cause}")
            has_inconclusive_run |= record.is_inconclusive
        alignment = create_alignment_store(self._layout).read_file(key)
        release = PlainSummary(dataset, EMPTY_CONTENT, alignment.digest if alignment else None, has_inconclusive_run)
        self._origins.check_release(release)
        authorize_summary(self._host.registry, dataset)
        return SummaryJob(name, digest, key), release

    async def _send_summary(self, message: messages.ComputeAtlasSummary, server: str) -> messages.SiteToServer:
        outbox, pending = self._host.outbox, messages.ReleasePending(0.0)
        if (plan := await asyncio.to_thread(self._authorize_summary, message.key, message.dataset)) is None:
            return outbox.authorize_control_message(pending)
        job, release = plan
        if message.is_confirmation:
            await self._origins.confirm_atlas(release)
            await self._origins.check_origin(release)
            await asyncio.to_thread(authorize_summary, self._host.registry, release.dataset)
            return outbox.authorize_control_message(messages.SummaryConfirmed(release.alignment_digest))
        # The summary is due together with the last labels, so a queue of its own would start a second worker.
        if not isinstance(content := await self._jobs.poll_job(job, QueueKey("labels")), ReleaseContent):
            return outbox.authorize_control_message(pending)
        return await outbox.authorize_message(release._replace(content=content), server)

    async def _send_populations(self, message: messages.ComputePopulations, server: str) -> messages.SiteToServer:
        job, release = await asyncio.to_thread(self._authorize_populations, message)
        record = await asyncio.to_thread(self._host.ledger.read_record, job.run_id)  # For the audit of a refusal.
        poll = self._jobs.poll_job(job, QueueKey("populations", bool(job.query.features)))
        return await self._host.outbox.authorize_message(await complete_release(release, poll), server, record)

    def _authorize_populations(self, message: messages.ComputePopulations) -> tuple[PopulationJob, PlainPopulations]:
        """Return the job, and the release without its content."""
        signer = self._host.verifier.verify_signed(message.signed_request, require_current=True)
        request = msgspec.msgpack.decode(message.signed_request.body, type=PopulationRequest)
        atlas, dataset, digest = self._find_dataset(request.key, request.dataset)
        if signer != Identity(atlas.header.researcher, "researcher"):
            raise PolicyError(f"only researcher {atlas.header.researcher} can request the populations of this atlas")
        verify_recipient_key(self._layout.directory, message.signed_key, signer, request.digest)
        _, query = authorize_populations(self._host.registry, dataset, request)
        if (dataset.name, digest) in self._get_superseded_datasets():  # Its source may have outdated annotations.
            raise UnavailableError(f"dataset {dataset.name} was superseded after the site's backup")
        is_cell_column = self._host.registry.get_rules(dataset.requests[0]).is_cell_column(dataset.label_column)
        run_id = atlas.group_dataset_runs(self._host.site)[dataset.name][0].run_id
        release = PLAIN_TABLES[query.table](dataset, EMPTY_CONTENT, request, message.signed_key, is_cell_column)
        self._origins.check_release(release)
        return PopulationJob(dataset.name, digest, request, run_id, query, is_cell_column), release
