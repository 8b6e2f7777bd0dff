"""Gives donors to a version that was prepared without any, once another version of its name has them."""

from collections.abc import Sequence
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.sources.annotations import count_codes
from fedmatch.datasets.sources.donor_values import list_invalid_values
from fedmatch.errors import InputError
from fedmatch.site.donors.joins import Join
from fedmatch.site.donors.reassignment import Reassignment, reassign_cells
from fedmatch.site.donors.records import Attribution, Donor, DonorId, describe_persons
from fedmatch.site.donors.registry import Registry
from fedmatch.site.donors.rows import read_remaining_mask
from fedmatch.site.donors.tokens import compute_donor_token
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.cells import open_cells
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout

_UNKNOWN_VALUE = "(cells without an id)"


def _read_stored_column(
    layout: SiteLayout, version: Registration, column: str | None, cell_count: int
) -> tuple[Array, list[str]]:
    """Return each cell's index into the values, or -1, and the values. An outdated column is better than none."""
    if (
        version.manifest
        and version.manifest.cell_count == cell_count
        and column
        and version.manifest.has_column(column)
    ):
        batches = tuple(replace(batch, unreadable_columns={}) for batch in version.manifest.batches)
        with (
            suppress(InputError),
            open_cells(layout, version.info.name, replace(version.manifest, batches=batches)) as cells,
        ):
            annotations = cells.read_column(column)
            invalid_values = list_invalid_values(list(map(str, annotations.categories)))  # Doublets are anybody's.
            annotations = annotations.set_categories(
                [item for item in annotations.categories if str(item) not in invalid_values]
            )
            return annotations.codes.astype(np.int32), list(map(str, annotations.categories))
    return np.full(cell_count, -1, np.int32), []


def assign_cells(
    layout: SiteLayout, registry: Registry, newer: Attribution, join: Join, ids: Sequence[DonorId]
) -> Reassignment | None:
    """Attribute the version of `join` by its stored donor column, corrected by the source with the donors `ids`.

    `newer` is the attribution of that source. A cell that neither names is any of the source's persons'. Return None
    if that would be every cell, or if the version's own source can still tell, as for one of release 0.1.0.
    """
    version, is_remaining = join.version, read_remaining_mask(layout, join.version)
    indices, values = _read_stored_column(layout, version, newer.donor_column, len(join.source_donors))
    source_ids = {item.normal_form: item for item in (*newer.omitted_ids, *ids)}
    owners = [source_ids.get((item := DonorId.create(newer.cohort, value)).normal_form, item) for value in values]
    positions = {value: index for index, value in enumerate(values)}
    for item in ids:
        if positions.setdefault(item.text, len(values)) == len(values):
            values, owners = [*values, item.text], [*owners, item]
    source_positions = np.array([*(positions[item.text] for item in ids), len(values)], np.int32)
    indices = np.where(indices >= 0, indices, source_positions[join.source_donors])
    *counts, unknown_count = count_codes(indices, len(values) + 1).tolist()
    if unknown_count == len(indices) or (unknown_count and version.options.donor_column):
        return None
    secret, all_ids = open_dataset(layout, version.info.digest).secret, tuple(sorted(source_ids.values()))
    donors = {value: Donor(owner, value, "") for value, owner in zip(values, owners, strict=True)}
    donors[_UNKNOWN_VALUE] = Donor(all_ids[0], _UNKNOWN_VALUE, "", reassigned_ids=all_ids)
    is_used = np.array([*counts, unknown_count]) > 0
    donors = {
        value: replace(donor, token=compute_donor_token(secret, value), cell_count=cell_count)
        for (value, donor), cell_count in zip(donors.items(), [*counts, unknown_count], strict=True)
        if cell_count
    }
    indices = (np.cumsum(is_used, dtype=np.int32) - 1)[indices]
    attribution = replace(newer, digest=version.info.digest, donors=donors)
    notes = [
        f"{unknown_count:,} cell(s) of an earlier version have no id and are not in the source, so a withdrawal of any "
        f"of {describe_persons(all_ids[:1])} and the {len(all_ids) - 1:,} other donor(s) erases them."
    ] * bool(unknown_count)
    join = join._replace(stored_values=list(donors), stored_donors=indices)
    if corrected := reassign_cells(registry, attribution, join, ids, is_remaining, ()):
        return corrected._replace(notes=notes + corrected.notes)
    return Reassignment(*attribution.attach_rows(indices, is_remaining), notes)
