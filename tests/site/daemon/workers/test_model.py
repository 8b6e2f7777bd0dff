"""Runs on workers whose channels are socket pairs in this process, with a method that hashes its inputs."""

import asyncio
import copy
import hashlib
import socket
import threading
import weakref
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedmatch.protocol.calls import CallOutput, ComputeResult, ContinueRound, FinishRound, StartRound
from fedmatch.protocol.instructions import RejectionError
from fedmatch.site.daemon.workers import messages, selection, service, threads
from fedmatch.site.daemon.workers.base import RunInputs
from fedmatch.site.daemon.workers.channel import open_socket_channel
from fedmatch.site.daemon.workers.connection import ConnectedWorker
from fedmatch.site.daemon.workers.model import PooledModel
from fedmatch.site.daemon.workers.selection import WorkerSelector
from tests.simulator.simulation import create_record

CALLS = [StartRound(0, None), ContinueRound(b"a"), FinishRound(b"b", False), ContinueRound(b"c")]
CALLS += [ContinueRound(b"d"), FinishRound(b"e", False), FinishRound(b"f", True), ComputeResult(b"g")]


LIVE_MODELS = weakref.WeakSet()


class HashingModel:
    def __init__(self, *_):
        LIVE_MODELS.add(self)

    def execute_call(self, call):
        if isinstance(call, ComputeResult):
            if call.state == b"rejected":
                raise RejectionError("failed", "the state is rejected")
            return CallOutput(call.state)
        if isinstance(call, StartRound):
            self._round_index, self._digest = call.round_index, b""
        self._digest = hashlib.sha256(self._digest + repr(call).encode()).digest()
        if isinstance(call, FinishRound):
            return replace(self.execute_call(StartRound(self._round_index + 1, state := self._digest)), state=state)
        return CallOutput(self._digest)


@pytest.fixture(autouse=True)
def replace_method(monkeypatch):
    monkeypatch.setattr(threads, "EncodedModel", HashingModel)
    monkeypatch.setattr(service.gc, "freeze", bool)


@asynccontextmanager
async def connect_workers(count):
    """Yield a model, and each worker with the transport of its own end."""
    transports, tasks = {}, []
    for index in range(count):
        site_socket, worker_socket = socket.socketpair()
        site_channel = await open_socket_channel(site_socket, messages.WorkerToSite)
        worker = ConnectedWorker(f"worker {index}", site_channel, None, None)
        worker_channel = await open_socket_channel(worker_socket, messages.SiteToWorker)
        worker_service = service.WorkerService(worker_channel, 1)
        tasks.append(asyncio.create_task(worker_service.serve_site(messages.Initialize(()), str)))
        tasks.append(asyncio.create_task(worker.serve_channel([], (is_initialized := asyncio.Event()).set)))
        await is_initialized.wait()
        transports[worker] = worker_channel.transport
    record, own_threads = create_record(0), threads.ThreadWorker(1, 1)
    inputs = RunInputs(SimpleNamespace(digest="digest"), record.request.spec, None)
    selector = WorkerSelector(lambda: [worker for worker in transports if worker.is_ready], own_threads)
    try:
        yield PooledModel(record, inputs, selector), transports
    finally:
        for task in tasks:
            task.cancel()
        for transport in transports.values():
            transport.abort()
        await asyncio.gather(*tasks, return_exceptions=True)


def compute_expected_outputs():
    return list(map(HashingModel().execute_call, CALLS))


@pytest.mark.parametrize("worker_count", [1, 2])
@pytest.mark.parametrize("fault_index", range(len(CALLS)))
def test_run_continues_with_equal_outputs_when_its_worker_ends(worker_count, fault_index):
    async def execute_calls():
        async with connect_workers(worker_count) as (model, transports):
            outputs = [await model.compute_output(call) for call in CALLS[:fault_index]]
            next(iter(transports.values())).abort()
            return outputs + [await model.compute_output(call) for call in CALLS[fault_index:]]

    assert asyncio.run(execute_calls()) == compute_expected_outputs()


def test_run_leaves_a_silent_worker_which_is_ready_again_when_it_resumes():
    async def execute_calls():
        async with connect_workers(2) as (model, transports):
            (worker, transport), _ = transports.items()
            outputs = [await model.compute_output(call) for call in CALLS[:4]]
            worker._channel.transport.pause_reading()
            outputs += [await model.compute_output(call) for call in CALLS[4:]]
            while worker.is_ready:
                await asyncio.sleep(0.01)
            worker._channel.transport.resume_reading()
            while not worker.is_ready:
                await asyncio.sleep(0.01)
            assert not transport.is_closing()
            return outputs

    assert asyncio.run(execute_calls()) == compute_expected_outputs()


@pytest.mark.parametrize("worker_count", [1, 2])
@pytest.mark.parametrize("hang_index", [4, len(CALLS) - 1])
def test_run_overtakes_a_call_that_hangs_in_a_responsive_worker(monkeypatch, worker_count, hang_index):
    expected, execute_call, is_released = compute_expected_outputs(), HashingModel.execute_call, threading.Event()
    hanging_calls = [CALLS[hang_index]]

    def hang_once(model, call):
        if call in hanging_calls:
            hanging_calls.clear()
            is_released.wait()
        return execute_call(model, call)

    async def execute_calls():
        async with connect_workers(worker_count) as (model, transports):
            outputs, worker = [await model.compute_output(call) for call in CALLS], next(iter(transports))
            assert worker.steps.call_count + worker.results.call_count == 1
            assert worker not in model._selector.list_usable_workers()
            is_released.set()
            async with asyncio.timeout(60):
                while worker not in model._selector.list_usable_workers():
                    await asyncio.sleep(0.01)
            return outputs

    monkeypatch.setattr(HashingModel, "execute_call", hang_once)
    monkeypatch.setattr(selection, "_AVOIDANCE_FACTOR", 0.1)
    try:
        assert asyncio.run(execute_calls()) == expected
    finally:
        is_released.set()


def test_worker_frees_its_models_when_the_site_frees_the_run():
    async def execute_calls():
        async with connect_workers(1) as (template, _):
            model = copy.copy(template)
            for call in CALLS:
                await model.compute_output(call)
            assert LIVE_MODELS
            del model
            async with asyncio.timeout(30):
                while LIVE_MODELS:
                    await asyncio.sleep(0.01)

    LIVE_MODELS.clear()
    asyncio.run(execute_calls())


@pytest.mark.parametrize(("worker_count", "failing_count"), [(1, 1), (2, 1), (5, 5)])
def test_run_leaves_the_workers_whose_calls_fail(monkeypatch, worker_count, failing_count):
    expected, execute_call, errors = (
        compute_expected_outputs(),
        HashingModel.execute_call,
        [MemoryError] * failing_count,
    )

    def fail_first_calls(model, call):
        if call == CALLS[3] and errors:
            raise errors.pop()
        return execute_call(model, call)

    async def execute_calls():
        async with connect_workers(worker_count) as (model, transports):
            outputs = [await model.compute_output(call) for call in CALLS]
            assert len(transports.keys() - model._selector.list_usable_workers()) == failing_count
            return outputs

    monkeypatch.setattr(HashingModel, "execute_call", fail_first_calls)
    assert asyncio.run(execute_calls()) == expected


def test_rejection_reaches_the_site():
    async def execute_call():
        async with connect_workers(1) as (model, _):
            await model.compute_output(ComputeResult(b"rejected"))

    with pytest.raises(RejectionError, match="the state is rejected"):
        asyncio.run(execute_call())


def test_run_on_an_erased_dataset_moves_to_no_other_worker():
    async def execute_calls():
        async with connect_workers(2) as (model, transports):
            await model.compute_output(CALLS[0])
            first, second = transports
            model.is_erased = True
            first.close()
            with pytest.raises(RejectionError, match="has been removed"):
                await model.compute_output(CALLS[1])
            assert not second.dataset_digests

    asyncio.run(execute_calls())


@pytest.mark.parametrize("request_kind", ["same state", "other state", "erased"])
def test_result_starts_with_the_final_state_and_serves_only_a_call_for_that_state(monkeypatch, request_kind):
    execute_call, result_states = HashingModel.execute_call, []

    def record_result(model, call):
        if isinstance(call, ComputeResult):
            result_states.append(call.state)
        return execute_call(model, call)

    async def execute_calls():
        async with connect_workers(1) as (model, _), asyncio.timeout(60):
            await model.compute_output(StartRound(0, None))
            state = (await model.compute_output(FinishRound(b"a", True, precedes_result=True))).state
            while not result_states:
                await asyncio.sleep(0.01)
            if request_kind == "erased":
                await model._started_result[1]
                model.is_erased = True
                with pytest.raises(RejectionError, match="withdrawn"):
                    await model.compute_output(ComputeResult(state))
            else:
                requested_state = state if request_kind == "same state" else b"other"
                assert (await model.compute_output(ComputeResult(requested_state))).arrays == requested_state
                assert result_states == list(dict.fromkeys([state, requested_state]))

    monkeypatch.setattr(HashingModel, "execute_call", record_result)
    asyncio.run(execute_calls())
