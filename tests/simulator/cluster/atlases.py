"""Atlases as the load of a random schedule. Digests stand in for their labels, summaries and alignments."""

import asyncio
import time
import zlib
from collections import Counter
from contextlib import ExitStack, contextmanager
from functools import cache, partial
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import msgspec
import numpy as np

from fedmatch.arrays import encode_arrays
from fedmatch.atlas import plan
from fedmatch.atlas.alignment.schema import AXIS_SHAPES, CLUSTER_COUNT, SHIFT_COUNT
from fedmatch.client import Client
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import UnavailableError
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import get_decisions
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import Signed
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.server.atlases import api
from fedmatch.shard import service as shard
from fedmatch.site import atlas_export
from fedmatch.site.daemon import releases
from fedmatch.site.daemon import service as site
from fedmatch.site.daemon.atlas_releases import AtlasSender
from fedmatch.site.governance.atlas_releases import AtlasDataset, PlainSummary
from fedmatch.site.governance.message_rules import PlainRelease
from fedmatch.site.storage.atlases import create_alignment_store, list_atlas_parts, read_atlas_parts
from fedmatch.site.storage.layout import load_layout
from tests.atlas.load import AtlasLoad, find_atlas_violations
from tests.atlas.rivals import RivalLoad, find_rival_violations
from tests.simulator.cluster.consortium import SITES, simulate_consortium
from tests.simulator.cluster.network import Network
from tests.simulator.cluster.scenario import STEP_SECONDS, Scenario
from tests.simulator.cluster.schedule import Schedule, draw_server_count
from tests.simulator.method import create_spec, require

_LOAD_SECONDS, _DRAIN_SECONDS = 50.0, 250.0
_RIVALRY_SECONDS = 25.0
"""How long the competing clients use one name."""
_LABELS = msgspec.msgpack.encode(ReleaseContent(b"labels"))


async def _check_origin(host, release):
    await host.outbox.origins.confirm_atlas(release)
    await host.outbox.origins.check_origin(release)


class _LabelHandler(releases.ReleaseHandler):
    """The receiver verifies and stores a release as in production. Its content is constant and not encrypted."""

    async def _create_key(self, signed_release):
        await asyncio.to_thread(self._verify_request, signed_release, is_sender=False)
        return messages.ReleaseKey(Signed(b"key", *sign_message(self._layout.directory, b"key")))

    async def _send_release(self, signed_release, signed_key, server):
        await asyncio.to_thread(self._verify_request, signed_release, is_sender=True)
        await _check_origin(self._host, PlainRelease(signed_release, signed_key, None))
        return messages.Release(signed_release, b"", signed_release)

    async def _receive_release(self, signed_release, ciphertext, signature):
        request, record = await asyncio.to_thread(self._verify_request, signed_release, is_sender=False)
        await self._deliver_release(request, record, _LABELS)
        return messages.ReleaseStored()


class _SummarySender(AtlasSender):
    """A summary is the final version of each run of the site."""

    cache_labels = AsyncMock()

    async def handle_message(self, message, server):
        try:
            reply = await asyncio.to_thread(self._create_summary, message.key, message.dataset)
            if isinstance(reply, messages.AtlasSummary):
                dataset = AtlasDataset("", message.dataset, (), "", message.key)
                await _check_origin(self._host, PlainSummary(dataset, None, None))
                return messages.SummaryConfirmed(reply.alignment_digest) if message.is_confirmation else reply
        except (UnavailableError, RejectionError) as error:
            return messages.Rejected("unavailable", str(error))
        return reply

    def _create_summary(self, key, name):
        runs = self._find_dataset(key, name)[0].group_dataset_runs(self._host.site)[name]
        records = [self._host.ledger.read_record(run.run_id) for run in runs]
        if not all(record and record.has_result for record in records):
            return messages.ReleasePending(0.0)
        alignment = create_alignment_store(self._layout).read_file(key)
        versions = "".join(record.commits[-1].version for record in records)
        return messages.AtlasSummary(versions.encode(), alignment and alignment.digest)


def _align_summaries(message):
    value = zlib.crc32(msgspec.msgpack.encode(message.summaries)) % 2**20

    def create_alignment(run_count):
        shapes = {
            "rotations": (run_count, DIMENSION_COUNT, DIMENSION_COUNT),
            "offsets": (run_count, DIMENSION_COUNT),
            "centroids": (CLUSTER_COUNT, DIMENSION_COUNT),
            "shifts": (SHIFT_COUNT, CLUSTER_COUNT, DIMENSION_COUNT),
            **AXIS_SHAPES,
        }
        return encode_arrays({name: np.full(shape, value, np.float32) for name, shape in shapes.items()})

    return messages.Aligned({n: create_alignment(sum(n in pair for pair in message.pairs)) for n in message.summaries})


def _list_datasets(*_):
    spec = create_spec(0)
    sides = {name: name.partition("-")[0] for name in SITES}
    return {
        f"{name}/cells": messages.DatasetInfo("cells", spec.get_dataset(side), side, 1000, 100, ())
        for name, side in sides.items()
    }


@contextmanager
def patch_atlas_environment():
    """Enter it after `patch_environment`, and before a node starts."""

    def create_registry(*arguments, create_registry=site.DatasetRegistry):
        (registry := create_registry(*arguments)).check_parties = lambda request: None
        return registry

    replacements = {
        site: {"DatasetRegistry": create_registry, "ReleaseHandler": _LabelHandler, "AtlasSender": _SummarySender},
        releases: {"validate_content": lambda *_: None},
        shard: {"_align": _align_summaries},
        api: {"get_request_identity": Network.get_request_identity},
        Client: {"_list_all_datasets": _list_datasets},
        plan: {"resolve_links": lambda *_, **__: SimpleNamespace(links=())},
    }
    with ExitStack() as stack:
        for target, attributes in replacements.items():
            stack.enter_context(patch.multiple(target, **attributes))
        yield


def simulate_without_shards(schedule, server_count):
    """The atlases of `schedule(scenario)` stay unfinished until it starts a shard."""

    async def execute_schedule(consortium):
        with patch_atlas_environment():
            await asyncio.sleep(STEP_SECONDS)
            (scenario := Scenario(consortium)).kill_nodes("shard-1")
            await schedule(scenario)

    simulate_consortium(execute_schedule, 0, server_count, shard_count=1)


def _export_site(consortium, site_name, name):
    """Apply an export's checks of the site's own files, and return the version and the digests that it would have."""
    layout = load_layout(get_node_directory(consortium.directory, site_name))
    if not consortium.processes[site_name].is_running:
        raise UnavailableError("the site is down")
    gate = SimpleNamespace(read_atlas=lambda *_: list_atlas_parts(layout, f"*.{name}.*")[-1])
    atlas = atlas_export._find_part(layout, gate, name, None)
    for run in atlas.runs:
        atlas_export._check_run_is_complete(layout, atlas, site_name, run)
    digest = atlas_export.read_alignment(layout, atlas).digest
    return atlas.header.version, digest, str(atlas.header.reference_key is not None)


class AtlasSchedule(Schedule):
    """The faults and the changes of servers of `Schedule`. The researchers submit atlases instead of runs."""

    def __init__(self, consortium, seed):
        super().__init__(consortium, seed)
        self.events = []

    def _write_event(self, event, **fields):
        self._consortium.log_event(f"{event} {fields}")
        self.events.append({"event": event, **fields})

    def create_load(self, client_name, load_type=AtlasLoad):
        deadline = time.monotonic() + _DRAIN_SECONDS
        create_client, export_site = (
            partial(self._consortium.create_client, client_name),
            partial(_export_site, self._consortium),
        )
        return load_type(create_client, export_site, self._write_event, SITES, lambda: time.monotonic() > deadline)

    def _send_requests(self, name):
        """An atlas may need the operator's last steps, which follow these requests."""

    async def execute_steps(self):
        consortium, loads = self._consortium, []
        await asyncio.sleep(3)
        for name in ("client-1", "client-2"):
            arguments = name, Random(f"{self._seed}/{name}"), lambda: time.monotonic() > _LOAD_SECONDS
            loads.append(consortium.start_researcher(name, self.create_load(name).execute_plans, *arguments))
        totals = await super().execute_steps()
        await asyncio.gather(*loads)
        await consortium.start_researcher("client-3", self.create_load("client-3").record_list)
        return totals + Counter(event.get("method", event["event"]) for event in self.events)


class RivalSchedule(AtlasSchedule):
    """Both researchers send random commands to the same atlas."""

    def _list_started_versions(self):
        """Yield the name, the number and the key of each version that a site has started."""
        for site_name in SITES:
            for part in read_atlas_parts(load_layout(get_node_directory(self._consortium.directory, site_name))):
                if get_decisions(part).is_started:
                    yield part.header.name, part.header.version, part.key

    async def execute_steps(self):
        consortium, loads = self._consortium, []
        await asyncio.sleep(3)
        for name in ("client-1", "client-2"):
            send_commands = partial(
                self.create_load(name, RivalLoad).send_commands,
                name,
                lambda: f"atlas-{time.monotonic() // _RIVALRY_SECONDS:.0f}",
                Random(f"{self._seed}/{name}"),
                lambda: time.monotonic() > _LOAD_SECONDS + _RIVALRY_SECONDS / 2,
            )
            loads.append(consortium.start_researcher(name, send_commands))
        totals = await Schedule.execute_steps(self)
        await asyncio.gather(*loads)
        for name in sorted({event["atlas"] for event in self.events}):
            await consortium.start_researcher("client-3", self.create_load("client-3", RivalLoad).complete_atlas, name)
        versions = Counter(version[:2] for version in set(self._list_started_versions()))
        require(max(versions.values(), default=1) == 1, "forked version: the sites have started %s", versions)
        for event in (event for event in self.events if event["event"] == "rival-end"):
            require(len({export[1] for export in event["exports"].values()}) <= 1, "the axes differ: %s", event)
        return totals + Counter(f"rival {event['method']}" for event in self.events if "state" in event)


def simulate_rival_seed(seed, trace=None):
    """Like `simulate_atlas_seed`, for competing clients."""

    async def execute_schedule(consortium):
        with patch_atlas_environment():
            totals = await (schedule := RivalSchedule(consortium, seed)).execute_steps()
        violations = list(find_rival_violations(schedule.events))
        require(not violations, "%s", "; ".join(violations))
        return totals

    return simulate_consortium(execute_schedule, seed, draw_server_count(seed), trace)


@cache
def _simulate_references():
    async def execute_references(consortium):
        schedule = AtlasSchedule(consortium, 0)
        with patch_atlas_environment():
            await asyncio.sleep(3)
            await consortium.start_researcher("client", schedule.create_load("client").execute_references)
        return schedule.events

    return simulate_consortium(execute_references, 0, 1)


def simulate_atlas_seed(seed, trace=None):
    """Return the counts of what has happened, or raise `ViolationError`."""

    async def execute_schedule(consortium):
        with patch_atlas_environment():
            totals = await (schedule := AtlasSchedule(consortium, seed)).execute_steps()
        violations = list(find_atlas_violations(references + schedule.events))
        require(not violations, "%s", "; ".join(violations))
        return totals

    references = _simulate_references()
    return simulate_consortium(execute_schedule, seed, draw_server_count(seed), trace)
