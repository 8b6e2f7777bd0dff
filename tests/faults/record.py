"""The record: JSON lines that nodes, clients, the fault injector and the collector write, and the checker reads.

Each process writes a `start` event and then its other events in program order, so order within a process is exact.
Times are wall-clock times of different hosts and are compared only with a tolerance.
"""

import gzip
import hashlib
import lzma
import os
import threading
import time
import uuid
from dataclasses import dataclass, field

import msgspec

DIGEST_LENGTH = 12
_MIN_CLOCK_STEP_SECONDS = 0.5


def shorten_digest(digest):
    return digest and digest[:DIGEST_LENGTH]


def compute_short_digest(data):
    return shorten_digest(hashlib.sha256(data).hexdigest())


class RecordWriter:
    """Writes each event with one unbuffered system call, so that SIGKILL loses none."""

    def __init__(self, node, role, descriptor=1, **fields):
        self.process_id = uuid.uuid4().hex[:DIGEST_LENGTH]
        self._descriptor, self._lock = descriptor, threading.Lock()
        self._clock_offset = time.time() - time.monotonic()
        os.write(descriptor, b"\n")  # Ends the torn last line of a killed predecessor.
        self.write_event("start", node=node, role=role, process_id=self.process_id, **fields)

    def write_event(self, event, **fields):
        with self._lock:
            now = time.time()
            events = [{"event": event, "time": round(now, 3), **fields}]
            # The wall clock steps when it is corrected, or when a suspended virtual machine resumes.
            previous_offset, self._clock_offset = self._clock_offset, now - time.monotonic()
            if (step_seconds := self._clock_offset - previous_offset) > _MIN_CLOCK_STEP_SECONDS and event != "start":
                events.append({"event": "clock-step", "time": now, "seconds": step_seconds})
            line = b"".join(msgspec.json.encode(item) + b"\n" for item in events)
            while line:
                line = line[os.write(self._descriptor, line) :]


@dataclass
class Process:
    """The events of one process, from its start to its end."""

    start: dict
    events: list = field(default_factory=list)

    @property
    def node(self):
        return self.start["node"]

    @property
    def role(self):
        return self.start["role"]


def load_record(directory):
    """Return the processes of all .jsonl, .jsonl.gz and .jsonl.xz files under `directory`, by start time.

    A file may have been copied more than once; the longest copy of each process is used.
    """
    copies = []
    for path in sorted([*directory.rglob("*.jsonl"), *directory.rglob("*.jsonl.[gx]z")]):
        data = {".jsonl": bytes, ".gz": gzip.decompress, ".xz": lzma.decompress}[path.suffix](path.read_bytes())
        process = None
        for line in data.splitlines():
            try:
                event = msgspec.json.decode(line)
            except msgspec.DecodeError:
                process = None
                continue
            if event["event"] == "start":
                copies.append(process := Process(event))
            elif process is None:
                raise ValueError(f"{path} has an event that follows neither a start event nor an intact line")
            else:
                process.events.append(event | {"node": process.node})
    processes = {copy.start["process_id"]: copy for copy in sorted(copies, key=lambda copy: len(copy.events))}
    return sorted(processes.values(), key=lambda process: process.start["time"])
