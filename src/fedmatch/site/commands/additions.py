"""`site prepare --add`: a further batch of a dataset, with the options of the earlier ones."""

from typing import Any

from msgspec.structs import replace

from fedmatch.datasets.options import DEFAULT_METACELL_COUNT, PrepareOptions
from fedmatch.datasets.sources.annotations import AbsentExclusionError
from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.errors import InputError
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.storage.catalog import Registration, find_registration
from fedmatch.site.storage.layout import SiteLayout

_OWN_FIELDS = "samples", "cell_metadata", "compensate", "accept_missing_chunks"
"""The fields of `SourceOptions` that name or describe the files of one batch."""


def _inherit_options(current: Registration, options: PrepareOptions) -> PrepareOptions:
    """Only the policy's rules, the lineages and the reading of the files may differ from the dataset's."""
    earlier = current.options
    conflicts = {
        "--side": options.side != earlier.side,
        "--donor-column": options.donor_column not in (None, earlier.donor_column),
        "--metacells": options.metacell_count not in (DEFAULT_METACELL_COUNT, earlier.metacell_count),
        "--correct-donors": options.correct_donors not in (None, earlier.correct_donors),
        "--links": options.extra_genes not in ((), earlier.extra_genes),
    }
    if names := [name for name, is_conflict in conflicts.items() if is_conflict]:
        raise InputError(f"--add keeps the options of dataset {current.info.name}; omit {' and '.join(names)}")
    return replace(
        earlier,
        min_metacell_size=max(options.min_metacell_size, earlier.min_metacell_size),
        min_metacell_donors=max(options.min_metacell_donors, earlier.min_metacell_donors),
        mixes_lineages=options.mixes_lineages,
        value_scale=options.value_scale,
        is_uncorrected=options.is_uncorrected or earlier.is_uncorrected,
        lineages=earlier.lineages if options.lineages is None else options.lineages,
        source=options.source,
    )


def _remove_excluded_values(options: SourceOptions, absent: Exclusion) -> SourceOptions:
    exclusions = (
        replace(item, values=tuple(value for value in item.values if value not in absent.values))
        if item.column == absent.column
        else item
        for item in options.exclusions
    )
    return replace(options, exclusions=tuple(item for item in exclusions if item.values))


def add_batch(layout: SiteLayout, name: str, source: str, options: PrepareOptions, **arguments: Any) -> Registration:
    """Add `source` to the dataset `name`. The `arguments` are those of `register_dataset`.

    Unless `options` say how to read the files, they are read like the last batch. Their scale is never inherited.
    """
    current = find_registration(layout, name)
    options, own_fields = _inherit_options(current, options), {key: getattr(options.source, key) for key in _OWN_FIELDS}
    if inherits_reading := options.source == SourceOptions(**own_fields):
        options = replace(options, source=replace(current.list_origins()[-1].options, **own_fields))
    while True:
        try:
            return register_dataset(layout, name, source, options, is_addition=True, **arguments)
        except AbsentExclusionError as error:
            if not inherits_reading:
                raise
            options = replace(options, source=_remove_excluded_values(options.source, error.exclusion))
