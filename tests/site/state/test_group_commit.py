"""The log with several concurrent requests, on the simulator's disk."""

import asyncio
import itertools
from random import Random
from types import SimpleNamespace

import pytest

from fedmatch.site.state.log import WriteAheadLog
from fedmatch.site.state.log_segments import AuditLineEntry, LogSegments
from tests.simulator.disk import Inode, MemoryPath
from tests.simulator.inline_loop import InlineLoop
from tests.simulator.node import CrashError
from tests.simulator.simulation import patch_environment

REQUEST_COUNT, SEED_COUNT = 6, 12


class Machine:
    def __init__(self, seed, crash_point=None):
        self.random, self.crash_point, self.passed_count = Random(seed), crash_point, 0
        self.files, self.is_disk_full = Inode({"data": Inode({}), "mirror": Inode({})}), False
        data, mirror = (MemoryPath(self, (name,)) for name in ("data", "mirror"))
        self.segments = LogSegments(SimpleNamespace(data_directory=data, mirror_directory=mirror))
        self.committed, self.acknowledged = [], []

    def reach_crash_point(self, operation, target):
        self.passed_count += 1
        if self.crash_point is not None and self.passed_count > self.crash_point:
            raise CrashError

    async def commit_entries(self, log, index):
        """Requests arrive while earlier groups are in flight, and the second one of each follows its first."""
        for _ in range(index // 2):
            await asyncio.get_running_loop().run_in_executor(None, bool)
        for part in range(2):
            entries = [AuditLineEntry("", b"%d %d %d" % (index, part, number) * 20) for number in range(2)]
            await log.commit_entries(entries)
            self.acknowledged += entries

    def serve_requests(self):
        async def start_requests():
            log = WriteAheadLog(self.segments, self.committed.extend)
            tasks = [asyncio.create_task(self.commit_entries(log, index)) for index in range(REQUEST_COUNT)]
            for task in tasks:
                await task

        InlineLoop(self.random).run_until_complete(start_requests())

    def recover_entries(self):
        self.crash_point = None
        return WriteAheadLog(self.segments, None).recover_segments()

    def lose_power(self, write_back_probability):
        self.files.lose_power(lambda: self.random.random() < write_back_probability)


@pytest.fixture(autouse=True)
def memory_disk():
    with patch_environment():
        yield


@pytest.mark.parametrize("lost_disk", [None, "data", "mirror"])
@pytest.mark.parametrize("write_back_probability", [0.0, 0.5, 1.0], ids=["power loss", "torn writes", "kill"])
def test_committed_entries_survive_a_crash_at_every_point(write_back_probability, lost_disk):
    for seed in range(SEED_COUNT):
        for crash_point in itertools.count():
            try:
                (machine := Machine(seed, crash_point)).serve_requests()
            except CrashError:
                machine.lose_power(write_back_probability)
                if lost_disk:
                    machine.files.content[lost_disk] = Inode({})
                assert machine.recover_entries()[: len(machine.committed)] == machine.committed
                assert set(machine.acknowledged) <= set(machine.committed)
            else:
                break
        assert crash_point > 30
        assert len(machine.acknowledged) == 4 * REQUEST_COUNT


def test_entries_that_a_start_has_found_survive_a_later_power_loss():
    unflushed_count = 0
    for crash_point in range(30):
        with pytest.raises(CrashError):
            (machine := Machine(0, crash_point)).serve_requests()
        found = machine.recover_entries()
        machine.lose_power(0.0)
        assert machine.recover_entries() == found
        unflushed_count += len(found) - len(machine.committed)
    assert unflushed_count > 0
