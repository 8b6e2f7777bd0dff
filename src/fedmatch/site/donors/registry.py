"""The state that the records in `records.py` add up to. A person is represented by their first id.

Nothing here reads a dataset, so a withdrawal is in effect for every dataset once its one tombstone exists.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from typing import NamedTuple

from fedmatch.errors import InputError, NotFoundError
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.site.donors.records import (
    Attribution,
    Donor,
    DonorId,
    ErasedCells,
    PersonWithdrawal,
    RegistryEntry,
    format_person_options,
)
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones


class DatasetWithdrawal(NamedTuple):
    """The cells that a withdrawal erases from one dataset."""

    digest: str
    token: str
    dataset_name: str
    donors: tuple[str, ...]
    """The values of the donor column."""


class Registry:
    """Immutable."""

    def __init__(self, entries: Iterable[RegistryEntry] = (), withdrawals: Iterable[PersonWithdrawal] = ()) -> None:
        self.entries = tuple(sorted(entries, key=lambda entry: entry.serial_number))
        self.withdrawals = tuple(withdrawals)
        self.generation = max((entry.generation for entry in self.entries), default=0)
        self.required_generation = max((entry.required_generation for entry in self.entries), default=0)
        self.is_outdated = self.required_generation > self.generation
        """Whether the site has lost a reassignment or a link, so that it would erase the wrong cells."""
        self.attributions: dict[tuple[str, str], Attribution] = {}
        """The attributions by dataset name and digest, oldest first."""
        self._first_spellings: dict[DonorId, DonorId] = {}
        self._targets: dict[DonorId, frozenset[DonorId]] = {}
        for entry in self.entries:
            self._apply_entry(entry)
        self._add_ids(item for withdrawal in self.withdrawals for item in withdrawal.ids)

    def _add_ids(self, ids: Iterable[DonorId]) -> None:
        for item in ids:
            self._first_spellings.setdefault(item, item)

    def _apply_entry(self, entry: RegistryEntry) -> None:
        self._add_ids(entry.new_ids)
        for alias in entry.aliases:
            self._add_ids((*alias.targets, alias.id))
            # Both conditions can only fail if a restore has merged two histories.
            if alias.id not in self._targets and alias.id not in (targets := self.find_persons(alias.targets)):
                self._targets[alias.id] = targets
        for attribution in entry.attributions:
            self.attributions[attribution.dataset_name, attribution.digest] = attribution
            self._add_ids(donor.id for donor in attribution.donors.values())
            self._add_ids(attribution.omitted_ids)

    @property
    def ids(self) -> list[DonorId]:
        """Every known id in its first spelling, oldest first."""
        return list(self._first_spellings)

    @property
    def next_serial_number(self) -> int:
        return self.entries[-1].serial_number + 1 if self.entries else 0

    def has_id(self, donor_id: DonorId) -> bool:
        return donor_id in self._first_spellings

    def add_entry(self, entry: RegistryEntry, *withdrawals: PersonWithdrawal) -> "Registry":
        """Return the registry that storing `entry` and `withdrawals` would give."""
        return Registry((*self.entries, entry), (*self.withdrawals, *withdrawals))

    def find_persons(self, ids: Iterable[DonorId]) -> frozenset[DonorId]:
        """Return the persons whom `ids` name. An unknown id is a person of its own."""
        persons: set[DonorId] = set()
        for item in ids:
            targets = self._targets.get(item)
            persons |= self.find_persons(targets) if targets else {self._first_spellings.get(item, item)}
        return frozenset(persons)

    def find_person(self, donor_id: DonorId) -> DonorId:
        """Return the one person whom the steward means by `donor_id`."""
        if not self.has_id(donor_id):
            raise NotFoundError(f"this site has no donor {donor_id}; `fedmatch site donors` lists the ids")
        if len(persons := self.find_persons([donor_id])) > 1:
            raise InputError(f"{donor_id} is a pool; name one of its members with {format_person_options(persons)}")
        return min(persons)

    @cached_property
    def person_ids(self) -> dict[DonorId, list[DonorId]]:
        """The ids of each person, without pools. Both are oldest first."""
        ids: dict[DonorId, list[DonorId]] = {}
        for item in self._first_spellings:
            if len(persons := self.find_persons([item])) == 1:
                ids.setdefault(min(persons), []).append(item)
        return ids

    @cached_property
    def withdrawn_persons(self) -> frozenset[DonorId]:
        return self.find_persons(item for withdrawal in self.withdrawals for item in withdrawal.ids)

    @cached_property
    def reported_keys(self) -> frozenset[WithdrawalKey]:
        return frozenset(key for withdrawal in self.withdrawals for key in withdrawal.reported_keys)

    @cached_property
    def unattributed_digests(self) -> frozenset[str]:
        """The digests that a reported key names, but whose donors are unknown, so that it has erased no cell."""
        return frozenset(key.dataset_digest for key in self.reported_keys) - {digest for _, digest in self.attributions}

    def has_withdrawn_person(self, ids: Iterable[DonorId]) -> bool:
        return not self.withdrawn_persons.isdisjoint(self.find_persons(ids))

    def list_attributions(self, dataset_name: str, current_digest: str | None = None) -> list[Attribution]:
        """Return those of every version that the name has had, oldest first, and that of `current_digest` last."""
        attributions = (item for item in self.attributions.values() if item.dataset_name == dataset_name)
        return sorted(attributions, key=lambda item: item.digest == current_digest)

    def list_remaining_persons(self, attribution: Attribution) -> frozenset[DonorId]:
        """Return the persons with a cell that no withdrawal erases, also none of a pool."""
        donors = (donor for donor in attribution.donors.values() if not self.has_withdrawn_person(donor.owner_ids))
        return self.find_persons(item for donor in donors for item in donor.owner_ids)

    def select_donors(self, attribution: Attribution, persons: frozenset[DonorId]) -> dict[str, Donor]:
        """Return the donors whose cells include those of one of `persons`."""
        return {
            value: donor
            for value, donor in attribution.donors.items()
            if not persons.isdisjoint(self.find_persons(donor.owner_ids))
        }

    @cached_property
    def _ranks(self) -> dict[DonorId, int]:
        return {item: rank for rank, item in enumerate(self._first_spellings)}

    def compute_person_keys(self, donors: Mapping[str, Donor]) -> dict[str, str]:
        """Return the `person_key` of each of `donors`: the first id of its person, so a pseudonym gets no new noise.

        Donors that share a person, also through overlapping pools, get the key of the oldest person among them.
        """
        groups: dict[DonorId, frozenset[DonorId]] = {}
        persons = {value: self.find_persons(donor.owner_ids) for value, donor in donors.items()}
        for members in persons.values():
            group = members.union(*(groups.get(person, ()) for person in members))
            groups |= dict.fromkeys(group, group)
        oldest = {value: min(groups[min(members)], key=self._ranks.__getitem__) for value, members in persons.items()}
        keys: dict[DonorId, str] = {}
        used_forms = set()
        for person in sorted(set(oldest.values()), key=self._ranks.__getitem__):
            keys[person] = f"{person.text} of {person.cohort}" if person.normal_form in used_forms else person.text
            used_forms.add(person.normal_form)
        return {value: keys[person] for value, person in oldest.items()}

    def _overcounts_persons(self, attribution: Attribution) -> bool:
        keys = self.compute_person_keys(attribution.donors)
        pairs = {(keys[value], donor.person_key) for value, donor in attribution.donors.items()}
        return len(pairs) > len(set(keys.values()))

    @cached_property
    def overcounting_digests(self) -> frozenset[str]:
        """The datasets whose floors count two donors that have since turned out to share a person."""
        return frozenset(item.digest for item in self.attributions.values() if self._overcounts_persons(item))

    @cached_property
    def dataset_withdrawals(self) -> tuple[DatasetWithdrawal, ...]:
        return tuple(
            DatasetWithdrawal(attribution.digest, donor.token, attribution.dataset_name, (value,))
            for attribution in self.attributions.values()
            for value, donor in attribution.donors.items()
            if self.has_withdrawn_person(donor.owner_ids)
            or WithdrawalKey(attribution.digest, donor.token) in self.reported_keys
        )


@dataclass(frozen=True)
class _Records:
    """The `names` are digests of the records, so they suffice as the key of a cache."""

    names: tuple[str, ...]
    entries: Sequence[RegistryEntry] = field(compare=False)
    withdrawals: Sequence[PersonWithdrawal] = field(compare=False)


@lru_cache(maxsize=8)
def _create_registry(records: _Records) -> Registry:
    return Registry(records.entries, records.withdrawals)


def _read_entries(layout: SiteLayout, withdrawals: dict[str, PersonWithdrawal]) -> Registry:
    entries = read_tombstones(layout, RegistryEntry)
    return _create_registry(_Records((*entries, *withdrawals), [*entries.values()], [*withdrawals.values()]))


def read_registry(layout: SiteLayout) -> Registry:
    """While no record is added, repeated calls return the same object."""
    return _read_entries(layout, read_tombstones(layout, PersonWithdrawal))


def list_withdrawals(layout: SiteLayout, digest: str | None = None) -> list[DatasetWithdrawal]:
    """Return the withdrawals from the dataset `digest`, or from any, whether or not their cells are deleted yet."""
    items = [
        DatasetWithdrawal(cells.digest, cells.token, cells.dataset_name, cells.aliases)
        for cells in read_tombstones(layout, ErasedCells).values()
    ]
    if withdrawals := read_tombstones(layout, PersonWithdrawal):  # A site calls this for every message.
        items += _read_entries(layout, withdrawals).dataset_withdrawals
    return list({(item.digest, item.token): item for item in items if digest in (None, item.digest)}.values())
