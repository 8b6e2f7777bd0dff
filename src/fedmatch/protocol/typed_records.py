"""The records that a ledger stores and pages besides those of runs. A new type only has to join `TypedRecord`."""

from typing import Self

from fedmatch.protocol.atlas import AtlasProgress, AtlasRecord
from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.record_base import Record
from fedmatch.protocol.records import Name
from fedmatch.protocol.restrictions import Restriction, WithdrawalKey


class _SiteRecord(Record, frozen=True):
    """A record whose `key` starts with `site` and a slash."""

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


TypedRecord = SiteWithdrawal | SiteRestriction | AtlasRecord | AtlasProgress
