"""The base class of `typed_records.TypedRecord`."""

from typing import Self

import msgspec


class Record(msgspec.Struct, frozen=True, tag=True, array_like=True):
    @property
    def key(self) -> str:
        """Unique among the records of one type."""
        raise NotImplementedError

    @property
    def placement_key(self) -> str:
        """Selects the servers that hold the record."""
        raise NotImplementedError

    def merge(self, other: Self) -> Self:
        """Return a record with everything that two copies of one key know."""
        raise NotImplementedError
