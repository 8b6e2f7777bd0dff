"""Gives stored cells to the persons whom a corrected source names, and splits a donor of whom only some cells move."""

import hmac
from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import count
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.site.donors.copies import Copy
from fedmatch.site.donors.joins import Join
from fedmatch.site.donors.records import Attribution, Donor, DonorId, RowDonors, describe_persons
from fedmatch.site.donors.registry import Registry

_Owners = tuple[DonorId, ...]
_Pair = tuple[int, int]
"""The index of a stored donor, and that of the source's donor or -1."""


class Reassignment(NamedTuple):
    attribution: Attribution
    row_donors: RowDonors
    notes: list[str]


def _is_disputed(registry: Registry, donor: Donor, source_id: DonorId) -> bool:
    """A declared pool keeps a member's cells, but one that an earlier correction has left does not."""
    owners, persons = registry.find_persons(donor.owner_ids), registry.find_persons([source_id])
    return owners.isdisjoint(persons) or (len(donor.reassigned_ids) > 1 and owners != persons)


def _find_new_owners(
    registry: Registry,
    donors: Sequence[Donor],
    ids: Sequence[DonorId],
    pairs: Sequence[_Pair],
    unjoined_copies: dict[int, list[Copy]],
) -> dict[_Pair, _Owners]:
    """Return the owners of the `pairs` of one batch that change.

    The source says nothing about the cells that it lacks. They may have stayed, or have moved like the others.
    """
    owners: dict[_Pair, _Owners] = {
        (stored, source): (ids[source],)
        for stored, source in pairs
        if source >= 0 and _is_disputed(registry, donors[stored], ids[source])
    }
    moves: dict[DonorId, list[tuple[frozenset[DonorId], DonorId]]] = defaultdict(list)
    for stored, source in owners:
        moves[donors[stored].id].append((registry.find_persons(donors[stored].owner_ids), ids[source]))
    joined = {donors[stored].id for stored, source in pairs if source >= 0}
    for stored in (stored for stored, source in pairs if source < 0):
        donor, persons = donors[stored], registry.find_persons(donors[stored].owner_ids)
        copies = [item for item in unjoined_copies[stored] if _is_disputed(registry, donor, ids[item.donor_index])]
        gained = {
            *(item for old, item in moves[donor.id] if old & persons),
            *(ids[item.donor_index] for item in copies),
        }
        if donor.id not in joined:  # If its id has taken another donor's cells, the two may have been swapped.
            givers = (
                other for other, source in owners if source >= 0 and registry.find_persons([ids[source]]) & persons
            )
            gained.update(item for other in givers for item in donors[other].owner_ids)
        if exact_ids := [ids[item.donor_index] for item in copies if item.is_exact]:
            owners[stored, -1] = tuple(exact_ids)
        elif not any(item.is_exact for item in unjoined_copies[stored]) and gained - set(donor.owner_ids):
            owners[stored, -1] = tuple(sorted({*donor.owner_ids, *gained}))
    return owners


def _split_donor(value: str, donor: Donor, counts: dict[_Owners, int], donors: dict[str, Donor]) -> dict[_Owners, str]:
    """Enter a part for each of the owners in `counts` into `donors`, and return their keys. The first keeps `value`."""
    keys: dict[_Owners, str] = {}
    for owners in sorted(counts, key=lambda owners: (owners != donor.owner_ids, len(owners), owners)):
        key, token = value, donor.token
        if keys:
            key = next(name for number in count(2) if (name := f"{value} (part {number})") not in donors)
            token = hmac.new(donor.token.encode(), key.encode(), "sha256").hexdigest()
        reassigned_ids = () if owners == (donor.id,) else owners
        donors[key] = replace(donor, token=token, reassigned_ids=reassigned_ids, cell_count=counts[owners])
        keys[owners] = key
    return keys


def _describe_move(name: str, donor: Donor, owners: _Owners, cell_count: int, is_whole: bool) -> str:
    cells = "The cells" if is_whole else f"{cell_count:,} cell(s)"
    subject = f"{cells} of {donor.id.text!r} in dataset {name}"
    if len(owners) == 1:
        return f"{subject} now belong to {describe_persons(owners)}."
    return f"{subject} are not in the source, so a withdrawal of any of {describe_persons(owners)} erases them."


def reassign_cells(
    registry: Registry,
    attribution: Attribution,
    join: Join,
    ids: Sequence[DonorId],
    is_remaining: Array,
    copies: Sequence[Copy],
) -> Reassignment | None:
    """Return None if no cell of `join` changes its persons. `ids` are those of the source's donors.

    Of the version's `copies`, those matter that cover cells which could not be joined, because they have equal values.
    """
    values = [value or "" for value in join.stored_values]
    stored_donors = [attribution.donors[value] for value in values]
    positions, joined_pairs = {value: index for index, value in enumerate(values)}, join.count_pairs()
    unjoined_copies = defaultdict[int, list[Copy]](list)
    for copy in copies:
        if copy.is_exact or (positions[copy.stored_donor or ""], copy.donor_index) not in joined_pairs:
            unjoined_copies[positions[copy.stored_donor or ""]].append(copy)
    batch_owners, counts = [], defaultdict[int, Counter[_Owners]](Counter)
    for cells in join.batch_ranges:
        pairs = {pair: cell_count for pair, cell_count in join.count_pairs(cells).items() if pair[0] >= 0}
        new_owners = _find_new_owners(registry, stored_donors, ids, list(pairs), unjoined_copies)
        batch_owners.append({pair: new_owners.get(pair, stored_donors[pair[0]].owner_ids) for pair in pairs})
        for pair, owners in batch_owners[-1].items():
            counts[pair[0]][owners] += pairs[pair]
    donors, keys, notes = dict(attribution.donors), {}, []
    for index, donor in ((index, stored_donors[index]) for index in sorted(counts)):
        keys[index] = _split_donor(values[index], donor, counts[index], donors)
        notes += [
            _describe_move(attribution.dataset_name, donor, owners, cell_count, len(counts[index]) == 1)
            for owners, cell_count in counts[index].items()
            if owners != donor.owner_ids
        ]
    if not notes:
        return None
    positions, indices = (
        {key: index for index, key in enumerate(donors)},
        np.full(len(join.stored_donors), -1, np.int32),
    )
    for cells, pair_owners in zip(join.batch_ranges, batch_owners, strict=True):
        table = np.full((len(values) + 1, len(ids) + 1), -1, np.int32)
        for pair, owners in pair_owners.items():
            table[pair] = positions[keys[pair[0]][owners]]
        indices[cells] = table[join.stored_donors[cells], join.source_donors[cells]]
    return Reassignment(*replace(attribution, donors=donors).attach_rows(indices, is_remaining), notes)
