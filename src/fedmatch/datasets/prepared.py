"""The stored form of a prepared dataset: a manifest and one .npy file for each array."""

import hashlib
import hmac
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np
from xxhash import xxh3_128

from fedmatch.arrays import Array
from fedmatch.checksums import append_checksum, has_invalid_checksum
from fedmatch.datasets.floors import Floors, LineageFloor, get_max_local_share
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.base import Interpretation, ValueScale
from fedmatch.errors import InputError
from fedmatch.lineages.names import CALL_NAMES
from fedmatch.lineages.stored import DatasetLineages
from fedmatch.lineages.tables import find_partly_marked_lineages
from fedmatch.protocol.spec import Side
from fedmatch.storage.direct import DirectWriter
from fedmatch.storage.files import sync_path, write_file

FORMAT_VERSION = 3
INPUT_ORDER_ARRAYS = ("coordinates",)
STORED_ORDER_ARRAYS = (
    "cell_components",
    "cell_donors",
    "cell_hashes",
    "cell_lineage_masks",
    "is_duplicate",
    "is_withheld",
)
"""With `INPUT_ORDER_ARRAYS` and the cell names, the arrays that hold data of single cells, one in each row."""
MANIFEST_NAME = "manifest.json"
_SHA256_LENGTH, _XXH3_LENGTH = 64, 32


class Description(msgspec.Struct, frozen=True, omit_defaults=True):
    """Everything that the digest covers. Format version 1 has only the fields without a default."""

    side: Side
    value_scale: ValueScale
    empty_cell_count: int
    min_metacell_size: int
    min_metacell_donors: int
    linkable_features: tuple[str, ...]
    checksums: dict[str, str]
    """The SHA-256 of the data type, shape and content of each array; their XXH3-128 in a redacted dataset."""
    floors: Floors | None = None
    shared_metacell_count: int | None = None
    source_hash: bytes | None = None
    feature_names: tuple[str, ...] = ()
    donor_names: tuple[str, ...] = ()
    noise_secret: bytes = b""
    lineages: DatasetLineages | None = None
    has_strict_floors: bool = False
    lineage_floor: LineageFloor | None = None
    has_equal_weights: bool = False

    def compute_digest(self, secret: bytes, format_version: int = FORMAT_VERSION) -> str:
        content = msgspec.json.encode([format_version, self.split_checksums()[0]], order="sorted")
        return hmac.new(secret, content, "sha256").hexdigest()

    def split_checksums(self) -> tuple["Description", dict[str, str]]:
        """Return it without the second word of the checksums that `write_blocks` has returned, and those words."""
        words = {name: checksum.split() for name, checksum in self.checksums.items()}
        description = msgspec.structs.replace(self, checksums={name: items[0] for name, items in words.items()})
        return description, {name: items[1] for name, items in words.items() if len(items) > 1}


class _Header(msgspec.Struct, frozen=True):
    format_version: int


class _Manifest(_Header, frozen=True):
    digest: str
    secret: bytes
    description: Description
    source_path: str
    options: PrepareOptions
    interpretation: Interpretation | None = None
    fast_checksums: dict[str, str] = {}
    """The XXH3-128 of the same bytes as `Description.checksums`, which a reader verifies five times as fast."""


def _create_empty_array() -> Array:
    return np.zeros(0, np.float32)


@dataclass(frozen=True, eq=False)
class PreparedDataset:
    """An immutable dataset. The stored order groups the cells by meta-cell, and ends with the empty ones."""

    directory: Path
    format_version: int
    digest: str
    secret: bytes
    source_path: Path
    options: PrepareOptions
    interpretation: Interpretation | None
    """None in format version 1."""
    side: Side
    value_scale: ValueScale
    empty_cell_count: int
    min_metacell_size: int
    min_metacell_donors: int
    linkable_features: tuple[str, ...]
    checksums: dict[str, str]
    floors: Floors
    shared_metacell_count: int
    """Only the first this many meta-cells may leave the site; their neighbours are among them. The rest are local."""
    source_hash: bytes | None
    """Only releases up to 0.4.0 stored it."""
    feature_names: tuple[str, ...]
    """Every feature of the source; empty in format version 1."""
    donor_names: tuple[str, ...]
    """Sorted; empty without a donor column and in format version 1."""
    lineages: DatasetLineages | None
    """None before format version 3, as are `metacell_lineages` and `metacell_lineage_masks`."""
    noise_secret: bytes
    """Keys the noise of the means; empty without a donor floor and before format version 3."""
    has_strict_floors: bool
    """False without a donor floor, and if a release up to 0.3.0 prepared it. Releases must repeat the links' pools."""
    lineage_floor: LineageFloor | None
    """None without a donor floor, and if a release up to 0.4.0 prepared it."""
    has_equal_weights: bool
    """Whether the donors weigh the same in the means, and their set keys part of the noise. False in the same cases."""
    linkable_values: Array
    """float32[feature, meta-cell]: pool means of the normalised values, or plain means for a local meta-cell."""
    metacell_components: Array
    """float32[meta-cell, component]: the means of the cells' components."""
    neighbors: Array
    """int32[meta-cell, 15]: the nearest first, without the meta-cell itself."""
    metacell_offsets: Array
    """int64[meta-cell + 1]: the boundaries in the stored order."""
    cell_order: Array
    """int32[cell]: the input row of each stored cell."""
    cell_components: Array
    """int16[cell, component] in stored order."""
    component_scales: Array
    """float32[component]: the value of one integer step."""
    size_weights: Array
    """This and the other fields of `Normalization` are the fitted normalisation."""
    feature_factors: Array
    cell_name_offsets: Array
    """int64[cell + 1] in input order: the boundaries of the UTF-8 names in `cell_name_bytes`."""
    cell_name_bytes: Array
    coordinates: Array | None = None
    """float32[cell, 2] in input order."""
    cell_donors: Array | None = None
    """int32[cell] in stored order: an index into `donor_names`."""
    cell_hashes: Array | None = None
    """uint64[cell] in stored order: a hash of the cell's values."""
    is_duplicate: Array | None = None
    """bool[cell] in stored order: the non-empty cells that count towards nothing, as repeated or unsampled ones."""
    is_withheld: Array | None = None
    """Only format version 2 stores it, and nothing uses it."""
    metacell_clusters: Array | None = None
    """int32[shared meta-cell]: the clusters of the noise. None if `noise_secret` is empty."""
    pool_lineages: Array | None = None
    """uint8[shared meta-cell]: the lineage within which it is pooled. `metacell_lineages` is called on the pool means.

    None without a donor floor, and if a release up to 0.5.0 prepared it.
    """
    metacell_lineages: Array | None = None
    """uint8[meta-cell]: an index into `lineages.names.CALL_NAMES`."""
    metacell_lineage_masks: Array | None = None
    """uint16[field of `LineageMasks`, meta-cell]. A further row may hold the masks of `find_admixed_lineages`."""
    cell_lineage_masks: Array | None = None
    """uint16[cell] in stored order: the lineages that its markers permit. Only in a declared protein dataset."""
    feature_backgrounds: Array | None = None
    """float32[source feature]: the 5th percentile of the normalised values."""
    feature_baselines: Array = field(default_factory=_create_empty_array)
    log_parameters: Array = field(default_factory=_create_empty_array)
    linkable_deviations: Array = field(default_factory=_create_empty_array)
    """float32[feature]: the standard deviation over the shared cells, with the background outside valid pools."""
    # The fields of `DerivedArrays`; empty before format version 3.
    metacell_masses: Array = field(default_factory=_create_empty_array)
    metacell_populations: Array = field(default_factory=_create_empty_array)
    smoothed_components: Array = field(default_factory=_create_empty_array)
    denoised_values: Array = field(default_factory=_create_empty_array)
    metacell_variances: Array = field(default_factory=_create_empty_array)
    component_deviations: Array = field(default_factory=_create_empty_array)
    cell_residuals: Array = field(default_factory=_create_empty_array)

    def __repr__(self) -> str:
        return f"PreparedDataset(digest={self.digest!r})"  # The default would put the secret into logs.

    @property
    def cell_count(self) -> int:
        return len(self.cell_order)

    @property
    def metacell_count(self) -> int:
        return len(self.metacell_components)

    @property
    def has_weak_floors(self) -> bool:
        """Whether it has the donor floor of release 0.3.0."""
        return self.format_version >= 3 and self.floors.min_donor_count > 1 and not self.has_strict_floors

    @property
    def has_outdated_pools(self) -> bool:
        """Whether it has the donor floor of a release up to 0.5.0, whose pools join lineages and can show a donor."""
        return self.floors.min_donor_count > 1 and "pool_lineages" not in self.checksums

    @property
    def mixed_lineages(self) -> tuple[str, ...]:
        return self.lineage_floor.mixed if self.lineage_floor else ()

    @cached_property
    def misrepresented_lineages(self) -> tuple[str, ...]:
        """The lineages of which a release up to 0.4.0 shared too few cells. A run would match all others to those."""
        if self.lineage_floor or self.floors.min_donor_count == 1 or not (self.lineages and self.lineages.is_callable):
            return ()
        assert self.metacell_lineages is not None
        assert self.cell_donors is not None
        sizes, shared = np.diff(self.metacell_offsets[:]), slice(self.shared_metacell_count)
        sizes[-1] -= self.empty_cell_count
        totals, shared_counts = (
            np.bincount(self.metacell_lineages[rows], sizes[rows], len(CALL_NAMES)) for rows in (slice(None), shared)
        )
        # The surplus of a donor who has most of all cells is local, but resembles the shared cells.
        totals *= min(1, 2 - 2 * np.bincount(self.cell_donors[:]).max() / self.cell_count)
        return tuple(
            name
            for name, total, shared_count in zip(CALL_NAMES, totals, shared_counts, strict=True)
            if name in self.lineages.shared and total - shared_count > get_max_local_share(self.side, name) * total
        )

    @property
    def shared_cell_count(self) -> int:
        """The cells of the shared meta-cells. Publishing `cell_count` would reveal the number of local cells."""
        return int(self.metacell_offsets[self.shared_metacell_count])

    @property
    def declared_lineages(self) -> tuple[str, ...] | None:
        return self.options.lineages

    @property
    def partly_marked_lineages(self) -> tuple[str, ...]:
        markers = self.feature_names if self.side == "protein" else ()
        return find_partly_marked_lineages(markers, tuple(self.options.source.get_marker_genes().items()))

    def find_contributing_cells(self) -> Array:
        """Return the ascending indices into the stored order of the cells that are not empty, duplicate or local."""
        count = min(self.shared_cell_count, self.cell_count - self.empty_cell_count)
        return np.arange(count) if self.is_duplicate is None else np.flatnonzero(~self.is_duplicate[:count])

    def find_contributing_metacells(self) -> Array:
        """Return the int32 shared meta-cell of each input row; -1 for empty, duplicate and local cells."""
        cells, metacells = self.find_contributing_cells(), np.full(self.cell_count, -1, np.int32)
        sizes = np.diff(np.searchsorted(cells, self.metacell_offsets))
        metacells[self.cell_order[cells]] = np.repeat(np.arange(len(sizes), dtype=np.int32), sizes)
        return metacells

    def restore_input_order(self, values: Array) -> Array:
        """Return `values`, which has one row for each cell in stored order, in the order of the source."""
        restored = np.empty_like(values)
        restored[self.cell_order[:]] = values
        return restored

    def read_cell_names(self, rows: slice = slice(None)) -> Any:
        """Return the names of the input `rows`, as a pyarrow string array. It loads no other name."""
        import pyarrow as pa  # A serving site does not need it.

        start, stop, _ = rows.indices(self.cell_count)
        offsets = vars(self)["cell_name_offsets"][start : stop + 1]
        buffers = offsets - offsets[0], vars(self)["cell_name_bytes"][offsets[0] : offsets[-1]]
        return pa.LargeStringArray.from_buffers(stop - start, *map(pa.py_buffer, buffers)).cast(pa.string())

    def read_coordinates(self) -> Array | None:
        """Return the float32 tissue coordinates in input order, if the source has them."""
        return self.coordinates


def start_checksum(data_type: np.dtype[Any], shape: tuple[int, ...], length: int) -> "hashlib._Hash | xxh3_128":
    """The `length` of the checksum in hexadecimal digits selects the algorithm."""
    header = msgspec.json.encode([data_type.str, shape])
    return hashlib.sha256(header) if length == _SHA256_LENGTH else xxh3_128(header)


def _has_checksum(array: Array, expected: str) -> bool:
    checksum = start_checksum(array.dtype, array.shape, len(expected))
    checksum.update(array.data)
    return checksum.hexdigest() == expected


def write_array_content(
    file: BinaryIO | DirectWriter,
    data_type: np.dtype[Any],
    shape: tuple[int, ...],
    blocks: Iterable[Array],
    *,
    has_digest: bool,
) -> str:
    """Write the array that consists of the consecutive `blocks` in the .npy format.

    Return its SHA-256 if it is part of a dataset that `has_digest`, and then its XXH3-128, as the words of one text.
    """
    lengths = (_SHA256_LENGTH, _XXH3_LENGTH) if has_digest else (_XXH3_LENGTH,)
    checksums = [start_checksum(data_type, shape, length) for length in lengths]
    header = {"descr": np.lib.format.dtype_to_descr(data_type), "fortran_order": False, "shape": shape}
    np.lib.format.write_array_header_1_0(file, header)
    for block in map(np.ascontiguousarray, blocks):
        file.write(block.data)
        for checksum in checksums:
            checksum.update(block.data)
    return " ".join(checksum.hexdigest() for checksum in checksums)


def write_blocks(
    directory: Path, name: str, data_type: np.dtype[Any], shape: tuple[int, ...], blocks: Iterable[Array]
) -> str:
    """Durably write an array of a dataset with a digest; see `write_array_content`."""
    with (path := directory / f"{name}.npy").open("wb") as file:  # `np.save` ignores an error in its last write.
        checksums = write_array_content(file, data_type, shape, blocks, has_digest=True)
    sync_path(path)
    return checksums


def write_array(directory: Path, name: str, array: Array) -> str:
    array = np.ascontiguousarray(array)
    return write_blocks(directory, name, array.dtype, array.shape, [array])


def _store_manifest(directory: Path, manifest: _Manifest) -> None:
    """The checksum also covers what the digest does not: the source's path, the options and the interpretation."""
    write_file(directory / MANIFEST_NAME, append_checksum(msgspec.json.format(msgspec.json.encode(manifest))))


def _read_manifest(directory: Path) -> _Manifest:
    data = (directory / MANIFEST_NAME).read_bytes()
    format_version = msgspec.json.decode(data, type=_Header).format_version
    if not 1 <= format_version <= FORMAT_VERSION:
        raise ValueError(f"its format version is {format_version}, expected 1 to {FORMAT_VERSION}")
    manifest = msgspec.json.decode(data, type=_Manifest)
    if manifest.description.compute_digest(manifest.secret, format_version) != manifest.digest:
        raise ValueError("its manifest does not match its digest")
    if has_invalid_checksum(data):
        raise ValueError("its manifest fails its checksum")
    return manifest


def write_manifest(
    directory: Path,
    description: Description,
    secret: bytes,
    source_path: Path,
    options: PrepareOptions,
    interpretation: Interpretation | None,
) -> None:
    digest, (description, checksums) = description.compute_digest(secret), description.split_checksums()
    manifest = _Manifest(
        FORMAT_VERSION, digest, secret, description, str(source_path), options, interpretation, checksums
    )
    _store_manifest(directory, manifest)


def write_edited_manifest(
    dataset: PreparedDataset, directory: Path, options: PrepareOptions | None = None, **description_fields: Any
) -> None:
    """Write the manifest of `dataset` to `directory`, with `options`, `description_fields` and the resulting digest."""
    manifest = _read_manifest(dataset.directory)
    description = msgspec.structs.replace(manifest.description, **description_fields)
    digest = description.compute_digest(manifest.secret, manifest.format_version)
    manifest = msgspec.structs.replace(
        manifest, description=description, digest=digest, options=options or manifest.options
    )
    if "checksums" in description_fields:
        manifest = msgspec.structs.replace(manifest, fast_checksums={})
    _store_manifest(directory, manifest)


def load_dataset(directory: Path, open_array: Callable[[str, str], Any] | None = None) -> PreparedDataset:
    """Open the dataset in `directory`. This checks the manifest, but does not read the arrays.

    `open_array` receives the name and the checksum of each array; by default the files are mapped read-only.
    """

    def map_array(name: str, checksum: str) -> Array:
        return np.asarray(np.load(directory / f"{name}.npy", mmap_mode="r"))

    try:
        manifest = _read_manifest(directory)
        format_version, description = manifest.format_version, manifest.description
        checksums = {name: manifest.fast_checksums.get(name, item) for name, item in description.checksums.items()}
        arrays = {name: (open_array or map_array)(name, checksum) for name, checksum in checksums.items()}
    except (OSError, EOFError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"cannot load the prepared dataset {directory}: {error}; prepare it again") from error
    fields: dict[str, Any] = msgspec.structs.asdict(description) | arrays
    if format_version == 1:
        fields |= {
            "floors": Floors(description.min_metacell_size, max(description.min_metacell_donors, 1)),
            "shared_metacell_count": len(arrays["metacell_components"]),
            "source_hash": manifest.secret,
        }
    source_path = Path(manifest.source_path)
    return PreparedDataset(
        directory,
        format_version,
        manifest.digest,
        manifest.secret,
        source_path,
        manifest.options,
        manifest.interpretation,
        **fields,
    )


def verify_dataset(dataset: PreparedDataset) -> None:
    """Raise InputError unless every array of `dataset` has the checksum that its digest covers."""
    for name, checksum in dataset.checksums.items():
        if not _has_checksum(getattr(dataset, name), checksum):
            raise InputError(
                f"the prepared dataset {dataset.directory} is corrupt: {name}.npy fails its checksum; prepare it again"
            )
