"""The registry as the steward sees it."""

import msgspec

from fedmatch.site.donors.records import DonorId
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import SiteLayout


class CohortId(msgspec.Struct, frozen=True):
    cohort: str
    id: str


class DatasetDonor(msgspec.Struct, frozen=True):
    dataset: str
    donor: str
    """The value of the donor column."""
    is_pool: bool


class PersonStatus(msgspec.Struct, frozen=True):
    ids: list[CohortId]
    is_withdrawn: bool
    datasets: list[DatasetDonor]
    """The person's cells in the current datasets; none after a withdrawal."""


def list_persons(layout: SiteLayout) -> list[PersonStatus]:
    registry = read_registry(layout)
    datasets: dict[DonorId, list[DatasetDonor]] = {person: [] for person in registry.person_ids}
    for registration in list_registrations(layout):
        attribution = registry.attributions.get((registration.info.name, registration.info.digest))
        for value, donor in attribution.donors.items() if attribution else ():
            persons = registry.find_persons(donor.owner_ids)
            for person in persons if persons.isdisjoint(registry.withdrawn_persons) else ():
                datasets[person].append(DatasetDonor(registration.info.name, value, len(persons) > 1))
    return [
        PersonStatus(
            [CohortId(item.cohort, item.text) for item in ids], person in registry.withdrawn_persons, datasets[person]
        )
        for person, ids in registry.person_ids.items()
    ]
