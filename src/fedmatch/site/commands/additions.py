"""`site prepare --add`: a further batch of a dataset, with the options of the earlier ones."""

from typing import Any

from msgspec.structs import replace

from fedmatch.datasets.options import DEFAULT_METACELL_COUNT, PrepareOptions
from fedmatch.errors import InputError
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.storage.catalog import Registration, find_registration
from fedmatch.site.storage.layout import SiteLayout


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


def add_batch(layout: SiteLayout, name: str, source: str, options: PrepareOptions, **arguments: Any) -> Registration:
    """Add `source` to the dataset `name`. The `arguments` are those of `register_dataset`."""
    options = _inherit_options(find_registration(layout, name), options)
    return register_dataset(layout, name, source, options, is_addition=True, **arguments)
