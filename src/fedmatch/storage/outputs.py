"""An output replaces only a file that fedmatch has written and that nobody has changed since."""

from collections.abc import Callable
from pathlib import Path

from xxhash import xxh3_128

from fedmatch.errors import InputError
from fedmatch.storage.direct import read_direct_blocks


def compute_output_digest(path: Path) -> str:
    checksum = xxh3_128()
    with path.open("rb") as file:
        for block in read_direct_blocks(file.fileno()):
            checksum.update(block)
    return checksum.hexdigest()


def check_replaceable(path: Path, is_own_digest: Callable[[str], bool]) -> None:
    """Raise `InputError` unless `path` is missing, empty, or has a digest that `is_own_digest` accepts."""
    if path.exists() and path.stat().st_size and not (path.is_file() and is_own_digest(compute_output_digest(path))):
        raise InputError(
            f"the output would overwrite {path}, which is not an unchanged earlier output; choose another output, or "
            "pass --force"
        )
