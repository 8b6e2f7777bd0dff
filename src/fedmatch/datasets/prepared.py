"""The stored form of a prepared dataset: a manifest and one .npy file for each array."""

import hashlib
import hmac
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.scale import ValueScale
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side
from fedmatch.storage.files import sync_path, write_file

FORMAT_VERSION = 1
_MANIFEST_NAME = "manifest.json"


class Description(msgspec.Struct, frozen=True):
    """Everything that the digest covers."""

    side: Side
    value_scale: ValueScale
    empty_cell_count: int
    min_metacell_size: int
    min_metacell_donors: int
    linkable_features: tuple[str, ...]
    checksums: dict[str, str]
    """The SHA-256 of the data type, shape and content of each array."""

    def compute_digest(self, secret: bytes) -> str:
        return hmac.new(secret, msgspec.json.encode([FORMAT_VERSION, self], order="sorted"), "sha256").hexdigest()


class _Header(msgspec.Struct, frozen=True):
    format_version: int


class _Manifest(_Header, frozen=True):
    digest: str
    secret: bytes
    description: Description
    source_path: str
    options: PrepareOptions


@dataclass(frozen=True, eq=False)
class PreparedDataset:
    """An immutable dataset whose arrays are read-only memory maps. docs/preparation.md describes each field."""

    directory: Path
    digest: str
    secret: bytes
    source_path: Path
    options: PrepareOptions
    side: Side
    value_scale: ValueScale
    empty_cell_count: int
    min_metacell_size: int
    min_metacell_donors: int
    linkable_features: tuple[str, ...]
    checksums: dict[str, str]
    linkable_values: Array
    metacell_components: Array
    neighbors: Array
    metacell_offsets: Array
    cell_order: Array
    cell_components: Array
    component_scales: Array
    size_weights: Array
    feature_factors: Array
    cell_name_offsets: Array
    cell_name_bytes: Array
    coordinates: Array | None = None

    def __repr__(self) -> str:
        return f"PreparedDataset(digest={self.digest!r})"  # The default would put the secret into logs.

    @property
    def cell_count(self) -> int:
        return len(self.cell_order)

    @property
    def metacell_count(self) -> int:
        return len(self.metacell_components)

    def read_cell_names(self) -> Any:
        """Return the cell names in input order, as a pyarrow string array."""
        import pyarrow as pa  # A serving site does not need it.

        buffers = pa.py_buffer(self.cell_name_offsets), pa.py_buffer(self.cell_name_bytes)
        return pa.LargeStringArray.from_buffers(self.cell_count, *buffers).cast(pa.string())

    def read_coordinates(self) -> Array | None:
        """Return the float32 tissue coordinates in input order, if the source has them."""
        return self.coordinates


def _compute_checksum(array: Array) -> str:
    checksum = hashlib.sha256(msgspec.json.encode([array.dtype.str, array.shape]))
    checksum.update(array.data)
    return checksum.hexdigest()


def write_array(directory: Path, name: str, array: Array) -> str:
    """Write `array` durably and return its checksum."""
    path, array = directory / f"{name}.npy", np.ascontiguousarray(array)
    np.save(path, array)
    sync_path(path)
    return _compute_checksum(array)


def write_manifest(
    directory: Path, description: Description, secret: bytes, source_path: Path, options: PrepareOptions
) -> None:
    digest = description.compute_digest(secret)
    manifest = _Manifest(FORMAT_VERSION, digest, secret, description, str(source_path.absolute()), options)
    write_file(directory / _MANIFEST_NAME, msgspec.json.format(msgspec.json.encode(manifest)))


def load_dataset(directory: Path) -> PreparedDataset:
    """Open the dataset in `directory`. This checks the manifest, but does not read the arrays."""
    try:
        data = (directory / _MANIFEST_NAME).read_bytes()
        format_version = msgspec.json.decode(data, type=_Header).format_version
        if format_version != FORMAT_VERSION:
            raise ValueError(f"its format version is {format_version}, expected {FORMAT_VERSION}")
        manifest = msgspec.json.decode(data, type=_Manifest)
        description = manifest.description
        if description.compute_digest(manifest.secret) != manifest.digest:
            raise ValueError("its manifest does not match its digest")
        arrays = {name: np.asarray(np.load(directory / f"{name}.npy", mmap_mode="r")) for name in description.checksums}
    except (OSError, EOFError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"cannot load the prepared dataset {directory}: {error}; prepare it again") from error
    fields: dict[str, Any] = msgspec.structs.asdict(description) | arrays
    return PreparedDataset(
        directory, manifest.digest, manifest.secret, Path(manifest.source_path), manifest.options, **fields
    )


def verify_dataset(dataset: PreparedDataset) -> None:
    """Raise InputError unless every array of `dataset` has the checksum that its digest covers."""
    for name, checksum in dataset.checksums.items():
        if _compute_checksum(getattr(dataset, name)) != checksum:
            raise InputError(
                f"the prepared dataset {dataset.directory} is corrupt: {name}.npy fails its checksum; prepare it again"
            )
