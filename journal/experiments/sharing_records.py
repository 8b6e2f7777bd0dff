"""The record of which cells a dataset shares. It holds hashes but no value or name, and outlives the dataset."""

import hashlib
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, decode_arrays, encode_arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.kernels import compile_kernel

LOCAL_REGION, WITHHELD_REGION = -1, -2
_FORMAT_VERSION = 1
_METACELLS_PER_REGION = 32
_MAX_REGION_COUNT = 256


class SharingRecord(NamedTuple):
    """One element for each distinct non-empty cell. An array is empty if the dataset does not store its content."""

    value_hashes: Array
    name_hashes: Array
    donor_hashes: Array
    regions: Array
    """int16: a group of similar shared meta-cells, `LOCAL_REGION` or `WITHHELD_REGION`."""


@compile_kernel
def hash_cell_names(offsets: Array, name_bytes: Array) -> Array:
    """Return the 64-bit FNV-1a hash of each name."""
    hashes = np.full(len(offsets) - 1, np.uint64(0xCBF29CE484222325))
    for row in range(len(hashes)):
        for byte in name_bytes[offsets[row] : offsets[row + 1]]:
            hashes[row] = (hashes[row] ^ np.uint64(byte)) * np.uint64(0x100000001B3)
    return hashes


def hash_donor_names(names: tuple[str, ...]) -> Array:
    return np.frombuffer(b"".join(hashlib.sha256(name.encode()).digest()[:4] for name in names), "<u4")


def create_record(dataset: PreparedDataset) -> SharingRecord:
    shared_count = dataset.shared_metacell_count
    region_count = min(-(-shared_count // _METACELLS_PER_REGION), _MAX_REGION_COUNT)
    # Meta-cells are stored in the order of the partition's tree, so consecutive ones are similar.
    metacells = np.repeat(np.arange(dataset.metacell_count), np.diff(dataset.metacell_offsets))
    regions = np.where(metacells < shared_count, metacells * region_count // shared_count, LOCAL_REGION)
    if dataset.is_withheld is not None:
        regions[dataset.is_withheld] = WITHHELD_REGION
    cells = np.arange(dataset.cell_count - dataset.empty_cell_count)
    if dataset.is_duplicate is not None:
        cells = cells[~dataset.is_duplicate[cells]]
    donor_hashes = hash_donor_names(dataset.donor_names)
    return SharingRecord(
        np.zeros(0, np.uint64) if dataset.cell_hashes is None else dataset.cell_hashes[cells],
        hash_cell_names(dataset.cell_name_offsets, dataset.cell_name_bytes)[dataset.cell_order[cells]],
        donor_hashes if dataset.cell_donors is None else donor_hashes[dataset.cell_donors[cells]],
        regions[cells].astype(np.int16),
    )


def encode_record(record: SharingRecord) -> bytes:
    signed = record._replace(value_hashes=record.value_hashes.view("<i8"), name_hashes=record.name_hashes.view("<i8"))
    content = encode_arrays(signed._asdict() | {"format_version": np.array([_FORMAT_VERSION], np.int32)})
    return hashlib.sha256(content).digest() + content


def decode_record(data: bytes) -> SharingRecord:
    """Raise ValueError if `data` is damaged or has another format version."""
    checksum, content = data[:32], data[32:]
    if hashlib.sha256(content).digest() != checksum:
        raise ValueError("it fails its checksum")
    arrays = decode_arrays(content)
    if (format_version := arrays.pop("format_version")[0]) != _FORMAT_VERSION:
        raise ValueError(f"its format version is {format_version}, expected {_FORMAT_VERSION}")
    record = SharingRecord(**arrays)
    return record._replace(value_hashes=record.value_hashes.view("<u8"), name_hashes=record.name_hashes.view("<u8"))
