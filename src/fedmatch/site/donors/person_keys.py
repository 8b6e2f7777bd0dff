"""The names by which a preparation knows persons. The floors count them, and they key the noise."""

from collections.abc import Mapping

from fedmatch.site.donors.records import Donor, DonorId
from fedmatch.site.donors.registry import Registry


def compute_person_keys(registry: Registry, donors: Mapping[str, Donor]) -> dict[str, str]:
    """Return the key of each of `donors`: the first id of its person, so that a pseudonym gets no new noise.

    Donors that share a person, also through overlapping pools, count as one and get the key of the oldest person.
    """
    ranks = {item: rank for rank, item in enumerate(registry.ids)}
    groups: dict[DonorId, frozenset[DonorId]] = {}
    persons = {value: registry.find_persons(donor.owner_ids) for value, donor in donors.items()}
    for members in persons.values():
        group = members.union(*(groups.get(person, ()) for person in members))
        groups |= dict.fromkeys(group, group)
    leaders = {value: min(groups[min(members)], key=ranks.__getitem__) for value, members in persons.items()}
    keys: dict[DonorId, str] = {}
    used_forms = set()
    for leader in sorted(set(leaders.values()), key=ranks.__getitem__):
        keys[leader] = f"{leader.text} of {leader.cohort}" if leader.normal_form in used_forms else leader.text
        used_forms.add(leader.normal_form)
    return {value: keys[leader] for value, leader in leaders.items()}
