"""The records that a ledger stores and pages besides those of runs. A new type only has to join `TypedRecord`."""

from typing import Self

import msgspec

from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.records import Name
from fedmatch.protocol.restrictions import Restriction, WithdrawalKey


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


class _SiteRecord(Record, frozen=True):
    """Its `key` starts with `site` and a slash."""

    site: Name

    @property
    def placement_key(self) -> str:
        return get_site_key(self.site)


class SiteWithdrawal(_SiteRecord, frozen=True):
    withdrawal: WithdrawalKey

    @property
    def key(self) -> str:
        return f"{self.site}/{self.withdrawal.dataset_digest}/{self.withdrawal.token}"

    def merge(self, other: Self) -> Self:
        return self


class SiteRestriction(_SiteRecord, frozen=True):
    restriction: Restriction

    @property
    def key(self) -> str:
        return f"{self.site}/{self.restriction.key}"

    def merge(self, other: Self) -> Self:
        return max(self, other, key=lambda record: record.restriction.number)


TypedRecord = SiteWithdrawal | SiteRestriction
