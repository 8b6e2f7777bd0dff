"""Reads and writes large files sequentially with `O_DIRECT`, where the file system supports it.

Filling the page cache takes several times the CPU time, and evicts the data of runs. See journal/large-results.md.
"""

import errno
import fcntl
import mmap
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any

_BUFFER_BYTES, _ALIGNMENT = 4 << 20, 4096


def _set_direct(descriptor: int, is_direct: bool) -> None:
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    with suppress(OSError):  # The file system has no direct I/O.
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT if is_direct else flags & ~os.O_DIRECT)


def _transfer_bytes(operation: Callable[[int, list[memoryview]], int], descriptor: int, buffer: memoryview) -> int:
    """Call `os.readv` or `os.writev`. A transfer that is unaligned for this file system goes through the page cache."""
    try:
        return operation(descriptor, [buffer])
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    _set_direct(descriptor, False)
    return operation(descriptor, [buffer])


def _write_all(descriptor: int, buffer: memoryview) -> None:
    while buffer:
        buffer = buffer[_transfer_bytes(os.writev, descriptor, buffer) :]


class DirectWriter:
    """Writes the same bytes to each of the files `descriptors`, from their equal positions on.

    Call `finish` before any other use of the files. Less than `_BUFFER_BYTES` in total go through the page cache.
    """

    def __init__(self, descriptors: Sequence[int]) -> None:
        self._descriptors, self._buffer = descriptors, memoryview(mmap.mmap(-1, _BUFFER_BYTES))
        self._start = self._stop = 0
        """The pending range of the buffer. It has the same alignment as in the files."""
        self._is_large = False

    def write(self, data: Any, /) -> None:
        view = memoryview(data)
        remaining = view.cast("B") if view.nbytes else memoryview(b"")
        if not self._stop:
            self._start = self._stop = os.lseek(self._descriptors[0], 0, os.SEEK_CUR) % _ALIGNMENT
        while count := min(len(remaining), _BUFFER_BYTES - self._stop):
            self._buffer[self._stop : self._stop + count] = remaining[:count]
            remaining, self._stop = remaining[count:], self._stop + count
            if self._stop == _BUFFER_BYTES:
                self._is_large = True
                self.finish()

    def finish(self) -> None:
        start, stop, self._start, self._stop = self._start, self._stop, 0, 0
        direct_start = min(start + -start % _ALIGNMENT, stop) if self._is_large else stop
        direct_stop = max(stop - stop % _ALIGNMENT, direct_start)
        for descriptor in self._descriptors:
            _write_all(descriptor, self._buffer[start:direct_start])
            if direct_stop > direct_start:
                _set_direct(descriptor, True)
                try:
                    _write_all(descriptor, self._buffer[direct_start:direct_stop])
                finally:
                    _set_direct(descriptor, False)
            _write_all(descriptor, self._buffer[direct_stop:stop])


def read_direct_blocks(descriptor: int) -> Iterator[memoryview]:
    """Yield what the disk holds of a newly opened file, and not a cached copy. Each block overwrites the previous."""
    buffer, byte_count = memoryview(mmap.mmap(-1, _BUFFER_BYTES)), _BUFFER_BYTES
    _set_direct(descriptor, True)
    while byte_count == _BUFFER_BYTES:
        byte_count = 0
        while byte_count < _BUFFER_BYTES and (count := _transfer_bytes(os.readv, descriptor, buffer[byte_count:])):
            byte_count += count
        yield buffer[:byte_count]
