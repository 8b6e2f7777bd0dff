"""The shard process. It stores nothing: slots exist here only in memory, during a solve."""

from functools import partial
from pathlib import Path

from prometheus_client import Summary

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.assignment.self_test import check_solver
from fedmatch.assignment.threads import SCAN_THREADS
from fedmatch.atlas.alignment.shard import align_datasets
from fedmatch.errors import InputError
from fedmatch.method.self_test import check_kernels
from fedmatch.method.shard.lead import solve_round
from fedmatch.protocol import messages
from fedmatch.protocol.spec import ALGORITHM_VERSION, SIDES
from fedmatch.shard.links import ServerLinks
from fedmatch.shard.worker import Worker
from fedmatch.system import count_idle_cores, get_default_thread_count, populate_heap
from fedmatch.transport.config import NodeConfig, load_node_config

_HEAP_BYTES = 30 << 20
"""About what a final solve of 60,000 meta-cells needs. Its page faults would take a tenth of the first one."""
_SOLVE_SECONDS = Summary("fedmatch_solve_seconds", "Duration of the solves that this shard has led.")


class _Shard:
    def __init__(self, directory: Path, config: NodeConfig) -> None:
        self._directory, self._config = directory, config
        self._solve_worker, self._alignment_worker = Worker(), Worker()

    async def serve(self) -> None:
        await ServerLinks(self._directory, self._config, self._solve_round, self._align_atlas).serve_continuously()

    async def _solve_round(self, message: messages.Solve) -> messages.Solved:
        return await self._solve_worker.execute_call(partial(_solve, message), message.timeout_seconds)

    async def _align_atlas(self, message: messages.Align) -> messages.Aligned:
        return await self._alignment_worker.execute_call(partial(_align, message), message.timeout_seconds)


def _align(message: messages.Align) -> messages.Aligned:
    alignments = align_datasets({name: decode_arrays(data) for name, data in message.summaries.items()}, message.pairs)
    return messages.Aligned({name: encode_arrays(arrays) for name, arrays in alignments.items()})


def _solve(message: messages.Solve) -> messages.Solved:
    if message.algorithm_version != ALGORITHM_VERSION:
        raise InputError(f"the run has algorithm version {message.algorithm_version}, expected {ALGORITHM_VERSION}")
    with _SOLVE_SECONDS.time():
        protein, rna = (decode_arrays(message.summaries[side]) for side in SIDES)
        solution = solve_round(message.parameters, message.previous_reports, protein, rna)
    return messages.create_solved(
        message,
        {"protein": encode_arrays(solution.protein_assignment), "rna": encode_arrays(solution.rna_assignment)},
        solution.report,
    )


async def serve_shard(directory: Path) -> None:
    config = load_node_config(directory)
    if not config.servers:
        raise InputError(f"the configuration in {directory} lists no servers")
    SCAN_THREADS.set_thread_count(config.thread_count or get_default_thread_count(), count_idle_cores)
    check_kernels()
    check_solver()
    populate_heap(_HEAP_BYTES)
    await _Shard(directory, config).serve()
