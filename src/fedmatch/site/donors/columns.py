"""Finds withdrawn ids in a column that an import does not use as its donor column, although earlier ones did."""

import shlex
from collections.abc import Collection
from contextlib import suppress

from fedmatch.arrays import Array
from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.sources.annotations import drop_unused_categories
from fedmatch.datasets.sources.base import CellSource
from fedmatch.errors import InputError
from fedmatch.site.donors.registry import Registry


def _read_values(source: CellSource, column: str, is_kept: Array) -> list[str]:
    with suppress(InputError):  # An unreadable column is not stored either.
        return list(map(str, drop_unused_categories(source.read_column(column)[is_kept]).categories))
    return []


def check_other_columns(
    registry: Registry, source: CellSource, donor_column: str | None, is_kept: Array, unrelated_names: Collection[str]
) -> None:
    """Raise `InputError` if a row that `is_kept` has a withdrawn id in the donor column of that id's dataset."""
    dataset_names: dict[str, dict[str, str]] = {}
    for item in registry.attributions.values() if registry.withdrawn_persons else ():
        if item.donor_column and item.donor_column != donor_column and item.dataset_name not in unrelated_names:
            forms = (other.normal_form for other in item.list_ids() if registry.has_withdrawn_person([other]))
            dataset_names.setdefault(item.donor_column, {}).update(dict.fromkeys(forms, item.dataset_name))
    for column in (name for name in source.column_names if dataset_names.get(name)):
        for value in _read_values(source, column, is_kept):
            if name := dataset_names[column].get(normalize_id(value)):
                exclusion = shlex.quote(f"{column}=" + value.replace(",", r"\,"))
                raise InputError(
                    f"column {column!r} has the value {value!r}, and a donor with that id has withdrawn from dataset "
                    f"{name}. Leave those cells out with --exclude {exclusion}, or pass --unrelated-to {name} if they "
                    "are another person's"
                )
