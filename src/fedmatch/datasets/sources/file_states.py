"""Detects a file that is replaced between two reads of one source, which would mix two versions of its cells."""

from pathlib import Path

from fedmatch.errors import UnavailableError


class FileStates:
    def __init__(self) -> None:
        self._states: dict[Path, list[tuple[int, int]]] = {}

    def check_unchanged(self, path: Path) -> None:
        """Raise UnavailableError if the file or directory `path` has changed since the first call for it."""
        files = sorted(filter(Path.is_file, path.rglob("*"))) if path.is_dir() else [path]
        try:
            state = [(status.st_size, status.st_mtime_ns) for status in map(Path.stat, files)]
        except FileNotFoundError:
            state = []
        if self._states.setdefault(path, state) != state:
            raise UnavailableError(f"the source {path} changed while it was being read")

    def check_all_unchanged(self) -> None:
        for path in list(self._states):
            self.check_unchanged(path)
