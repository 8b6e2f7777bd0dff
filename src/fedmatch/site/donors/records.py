"""The stored records of persons and withdrawals. Like tombstones, they never change, and one copy of each suffices."""

import shlex
import zlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Self

import msgspec
import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, encode_arrays
from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.storage.tombstones import Tombstone

DEFAULT_COHORT = "default"


@dataclass(frozen=True, order=True)
class DonorId:
    """An id in a cohort, which is a namespace of ids. The spellings of an id are equal."""

    cohort: str
    normal_form: str
    text: str = field(compare=False)

    @classmethod
    def create(cls, cohort: str, text: str) -> Self:
        return cls(cohort, normalize_id(text), text)

    def __str__(self) -> str:
        return f"{self.text!r} of cohort {self.cohort}"


def describe_persons(persons: Iterable[DonorId]) -> str:
    return " and ".join(map(str, sorted(persons)))


def format_person_options(persons: Iterable[DonorId]) -> str:
    """Return the options of `fedmatch site withdraw` that name each of `persons`."""
    return " or ".join(f"--cohort {item.cohort} --donor {shlex.quote(item.text)}" for item in sorted(persons))


class Alias(msgspec.Struct, frozen=True):
    """`id` is a pseudonym of the one person in `targets`, or a pool of several. It is never revoked."""

    id: DonorId
    targets: tuple[DonorId, ...]


class Donor(msgspec.Struct, frozen=True, omit_defaults=True):
    """The cells with one value of a dataset's donor column, or the part of them that a correction has split off."""

    id: DonorId
    person_key: str
    """The entry of `PreparedDataset.donor_names` that the cells have. Ids with a common person share it."""
    token: str
    """What run notices call the erasure of the cells."""
    names_digest: str = ""
    """The digest of the set of cell names; empty if it is unknown."""
    file_names: tuple[str, ...] = ()
    """The file names of the partitions, so that a withdrawal finds them after the loss of the catalog."""
    reassigned_ids: tuple[DonorId, ...] = ()
    """The ids to which the cells belong instead, by a later import with `--reassign-donors`."""
    cell_count: int = 0
    """0 if it is unknown, as up to release 0.5.0."""

    @property
    def owner_ids(self) -> tuple[DonorId, ...]:
        return self.reassigned_ids or (self.id,)


class Attribution(msgspec.Struct, frozen=True, omit_defaults=True):
    """A record of whose cells one version of a dataset has. A later one with the same name and digest replaces it."""

    dataset_name: str
    digest: str
    cohort: str
    """The cohort of further ids under this name."""
    donors: dict[str, Donor]
    """The donors by the value of the donor column."""
    omitted_ids: tuple[DonorId, ...] = ()
    """The ids of withdrawn persons, which the source had and the dataset lacks."""
    unrelated_names: tuple[str, ...] = ()
    """The datasets whose equal cells or cell names are, by the steward's declaration, those of other persons."""
    donor_column: str | None = None
    rows_digest: str = ""
    """The `content_digest` of its `RowDonors`. Releases up to 0.5.0 stored none."""

    def list_ids(self) -> list[DonorId]:
        return [*self.omitted_ids, *(donor.id for donor in self.donors.values())]

    def attach_rows(self, indices: Array, is_remaining: Array | None = None) -> tuple["Attribution", "RowDonors"]:
        """Return it with a new record, in which the input rows that `is_remaining` have the `indices` into `donors`."""
        if is_remaining is not None:
            indices, remaining_indices = np.full(len(is_remaining), -1, np.int32), indices
            indices[is_remaining] = remaining_indices
        record = RowDonors.create(self.dataset_name, self.digest, indices, list(self.donors))
        return msgspec.structs.replace(self, rows_digest=record.content_digest), record


class RegistryEntry(Tombstone, frozen=True):
    """One change of the registry."""

    directory_name = "persons"
    serial_number: int
    """Orders the entries."""
    new_ids: tuple[DonorId, ...] = ()
    aliases: tuple[Alias, ...] = ()
    attributions: tuple[Attribution, ...] = ()
    generation: int = 0
    """Rises with each reassignment and each link."""
    required_generation: int = 0
    """The generation that the servers have reported, if the site has lost it."""


class FeatureChecksums(msgspec.Struct, frozen=True):
    """For some features, a short checksum of the values of one erased partition, whatever the order of its cells."""

    dataset_name: str
    digest: str
    donor: str
    cell_count: int
    checksums: dict[str, int]


class PersonWithdrawal(Tombstone, frozen=True):
    """The commit of a withdrawal. What it erases follows from the registry."""

    directory_name = "withdrawn-persons"
    ids: tuple[DonorId, ...]
    """One id of each person."""
    reported_keys: tuple[WithdrawalKey, ...] = ()
    """The keys from which a restored site has repeated it. They also apply to ids and datasets that it lacks so far."""
    feature_checksums: tuple[FeatureChecksums, ...] = ()


class ErasedCells(Tombstone, frozen=True):
    """One donor's cells in one dataset, recorded before their deletion. Up to release 0.4.0 it had further fields."""

    directory_name = "withdrawals"
    aliases: tuple[str, ...]
    """The values of the donor column."""
    dataset_name: str
    digest: str
    token: str
    compressed_arrays: bytes

    @staticmethod
    def compress_arrays(rows: Array, cell_hashes: Array, feature_names: Sequence[str]) -> bytes:
        arrays: Arrays = {"rows": rows.astype(np.int32), "cell_hashes": cell_hashes.view(np.int64)}
        arrays["feature_names"] = np.frombuffer(msgspec.json.encode(feature_names), np.uint8)
        return zlib.compress(encode_arrays(arrays), level=0)  # The hashes are random, and most of the bytes.

    def _decode_arrays(self) -> Arrays:
        return decode_arrays(zlib.decompress(self.compressed_arrays))

    @property
    def rows(self) -> Array:
        """The input rows of the cells."""
        return self._decode_arrays()["rows"]

    @property
    def cell_hashes(self) -> Array:
        """The distinct uint64 hashes of the cells; none for a dataset of format version 1."""
        return self._decode_arrays()["cell_hashes"].view(np.uint64)

    @property
    def feature_names(self) -> tuple[str, ...]:
        """The features over which `cell_hashes` were computed. Release 0.3.0 stored none."""
        array = self._decode_arrays().get("feature_names")
        return () if array is None else msgspec.json.decode(array.tobytes(), type=tuple[str, ...])


class RowDonors(Tombstone, frozen=True):
    """The donor of each input row, for a dataset whose `cell_donors` are missing or merge several ids."""

    directory_name = "row-donors"
    dataset_name: str
    digest: str
    values: tuple[str, ...]
    compressed_indices: bytes

    @classmethod
    def create(cls, dataset_name: str, digest: str, indices: Array, values: Sequence[str]) -> Self:
        return cls(dataset_name, digest, tuple(values), zlib.compress(indices.astype("<i4").tobytes()))

    @property
    def content_digest(self) -> str:
        return compute_digest(msgspec.json.encode(self.values) + self.compressed_indices)

    @property
    def indices(self) -> Array:
        """Each row's index into `values`; -1 for an erased row."""
        return np.frombuffer(zlib.decompress(self.compressed_indices), "<i4")
