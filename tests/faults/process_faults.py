"""Runs a recorded node with the faults that no signal or limit can cause from outside.

Each fault lasts while the node directory has a file of its name:

| File | Effect | The file's content |
|---|---|---|
| frozen-volume | Every write below a directory blocks its thread, as under fsfreeze | The directory |
| hung-solver | Every solve blocks its thread; heartbeats continue | `sleep`, or `spin` to use the CPU |
| out-of-memory | Every solve raises MemoryError | |
"""

import functools
import os
import sqlite3
import sys
import time
from pathlib import Path

from fedmatch.transport.connection import Connection
from tests.faults import recorder
from tests.faults.defects import plant_defects

_POLL_SECONDS = 0.02
_WRITE_EVENTS = ("os.mkdir", "os.remove", "os.rename", "os.rmdir", "os.link", "os.truncate", "shutil.rmtree")


def read_flag(path):
    try:
        return path.read_text()
    except FileNotFoundError:
        return None


def watch_file_writes(on_write):
    """Call `on_write(path)` before this process opens a file for writing, flushes one or changes a directory."""

    def handle_audit_event(event, arguments):
        is_write = event in _WRITE_EVENTS or (event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR))
        if is_write and not isinstance(arguments[0], int):
            on_write(os.fsdecode(arguments[0]))

    def flush_file(flush, descriptor):
        on_write(str(Path(f"/proc/self/fd/{descriptor}").readlink()))
        flush(descriptor)

    sys.addaudithook(handle_audit_event)
    os.fsync, os.fdatasync = (functools.partial(flush_file, flush) for flush in (os.fsync, os.fdatasync))


def install_volume_fault(directory, writer):
    def block_write(path):
        frozen_directory = read_flag(directory / "frozen-volume")
        if frozen_directory and frozen_directory in path:
            writer.write_event("blocked", kind="frozen-volume")
            while (directory / "frozen-volume").exists():
                time.sleep(_POLL_SECONDS)

    def connect_database(path, *arguments, **options):
        def trace_statement(statement):
            if statement.lstrip().upper().startswith(("INSERT", "REPLACE", "UPDATE", "DELETE", "CREATE")):
                block_write(str(path))

        database = connect(path, *arguments, **options)
        database.set_trace_callback(trace_statement)
        return database

    connect, sqlite3.connect = sqlite3.connect, connect_database
    watch_file_writes(block_write)


def install_solver_faults(directory, writer):
    from fedmatch.method.shard import lead

    is_serving, serve = False, Connection.serve

    async def serve_connection(connection, handle):
        nonlocal is_serving
        is_serving = True  # The known-answer test at start is not a target.
        await serve(connection, handle)

    def wrap_function(function):
        def call_with_faults(*arguments, **options):
            if is_serving and (directory / "out-of-memory").exists():
                writer.write_event("blocked", kind="out-of-memory")
                raise MemoryError
            if is_serving and (directory / "hung-solver").exists():
                writer.write_event("blocked", kind="hung-solver")
                while mode := read_flag(directory / "hung-solver"):
                    if mode == "sleep":
                        time.sleep(_POLL_SECONDS)
            return function(*arguments, **options)

        return call_with_faults

    Connection.serve = serve_connection
    lead.solve_round = wrap_function(lead.solve_round)


def install_faults(directory, role, writer):
    if role == "shard":
        install_solver_faults(directory, writer)
    else:
        install_volume_fault(directory, writer)
    plant_defects(directory, role)


if __name__ == "__main__":
    recorder.main(install_faults)
