"""The finished steps of a preparation, from which a repeated one continues after a kill."""

import hashlib
import pickle
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar, cast

from xxhash import xxh3_128

_Result = TypeVar("_Result")


class Checkpoints:
    """The files of the private `directory`, which must belong to one source, one set of options and one release.

    A file's name ends with its checksum, so none has to be durable: a damaged or partial one counts as absent.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def find_file(self, name: str) -> Path | None:
        for path in self.directory.glob(f"{name}.*"):
            with suppress(OSError), path.open("rb") as file:
                if hashlib.file_digest(file, xxh3_128).hexdigest() == path.suffix[1:]:
                    return path
            path.unlink()
        return None

    def get_path(self, name: str) -> Path:
        """Return a file that has been found or written."""
        (path,) = self.directory.glob(f"{name}.*")
        return path

    def delete_file(self, name: str) -> None:
        for path in list(self.directory.glob(f"{name}.*")):
            path.unlink()

    def write_file(self, name: str, parts: Iterable[Any]) -> Path:
        """Write the buffers `parts`."""
        self.delete_file(name)
        checksum, path = xxh3_128(), self.directory / f"{name}.partial"
        with path.open("wb") as file:
            for part in parts:
                file.write(part)
                checksum.update(part)
        return path.replace(path.with_suffix(f".{checksum.hexdigest()}"))

    def load_or_compute(self, name: str, compute: Callable[[], _Result]) -> _Result:
        if path := self.find_file(name):
            with path.open("rb") as file:
                return cast(_Result, pickle.load(file))
        self.write_file(name, [pickle.dumps(result := compute())])
        return result
