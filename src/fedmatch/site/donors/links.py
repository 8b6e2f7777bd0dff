"""The steward's later statement that two known ids are one person."""

from fedmatch.errors import InputError
from fedmatch.site.donors.records import Alias, DonorId, RegistryEntry, format_person_options
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.storage.datasets import lock_withdrawals
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import write_tombstone


def link_persons(layout: SiteLayout, first_id: DonorId, second_id: DonorId) -> None:
    """Make one person of two, with the older first id. That erases nothing, because a link cannot be undone."""
    with lock_withdrawals(layout):
        registry = read_registry(layout)
        persons = {registry.find_person(first_id), registry.find_person(second_id)}
        if len(remaining := persons - registry.withdrawn_persons) == 1 < len(persons):
            raise InputError(
                "only one of them has withdrawn. If they are one person, first run "
                f"`fedmatch site withdraw {format_person_options(remaining)}`"
            )
        if len(persons) == 2:
            older, newer = sorted(persons, key=registry.ids.index)
            aliases, generation = (Alias(newer, (older,)),), registry.generation + 1
            write_tombstone(layout, RegistryEntry(registry.next_serial_number, aliases=aliases, generation=generation))
