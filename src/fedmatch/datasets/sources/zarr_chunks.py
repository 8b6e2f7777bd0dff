"""Zarr defines a missing chunk as the fill value and writes no such chunk, so an incomplete copy is a valid store."""

from collections.abc import Collection
from itertools import product
from pathlib import Path
from typing import Any

from fedmatch.errors import InputError


class MissingChunkError(InputError):
    """A chunk is absent, and the user has not declared the store complete."""


def check_chunks(
    store_path: Path, array: Any, column_indices: Collection[int] | None = None, *, may_be_constant: bool = False
) -> None:
    """Raise MissingChunkError if `array` lacks a chunk or shard, or one with any of `column_indices` if they are given.

    With `may_be_constant`, an array without any chunk is accepted.
    """
    shape = [max(step, 1) for step in getattr(array, "shards", None) or array.chunks]
    axes: list[Any] = [range(-(-size // step)) for size, step in zip(array.shape, shape, strict=True)]
    if column_indices is not None:
        axes[-1] = sorted({index // shape[-1] for index in column_indices})
    positions, missing_keys = list(product(*axes)), []
    for position in positions:
        if hasattr(array, "metadata"):
            keys = [array.metadata.encode_chunk_key(position)]
        else:  # Version 2 of the library does not expose the separator.
            keys = [separator.join(map(str, position)) for separator in "./"]
        if not any((store_path / array.path / key).exists() for key in keys):
            missing_keys.append(keys[0])
    if missing_keys and not (may_be_constant and len(missing_keys) == len(positions)):
        raise MissingChunkError(
            f"it lacks the chunk {array.path}/{missing_keys[0]}, as after an interrupted copy. Zarr also omits a chunk "
            "whose values are all zero, empty or the first category. Copy the store again, or pass "
            "--accept-missing-chunks if it is complete"
        )
