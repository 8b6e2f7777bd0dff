"""What an import inherits from the dataset that has its name. Exclusions belong to the name, and only accumulate."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.sources.annotations import InheritedExclusion
from fedmatch.datasets.sources.base import CellSource, Exclusion, SourceOptions
from fedmatch.datasets.sources.cell_file import Column, list_names
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.sources.markers import describe_measurement
from fedmatch.datasets.store.manifest import Batch, Manifest, Origin
from fedmatch.errors import InputError
from fedmatch.site.commands.stored_exclusions import format_exclusions
from fedmatch.site.commands.versions import is_source_of
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.cells import get_manifest

_INHERITED_FIELDS = (
    "layer",
    "compartment",
    "decimal_mark",
    "id_column",
    "drop_features",
    "keep_features",
    "panel",
    "min_counts",
)
"""The fields of `SourceOptions` that do not describe the files of one batch."""


def _merge_exclusions(exclusions: Iterable[Exclusion]) -> tuple[Exclusion, ...]:
    values: dict[str, dict[str, None]] = {}
    for item in exclusions:
        values.setdefault(item.column, {}).update(dict.fromkeys(item.values))
    return tuple(Exclusion(column, tuple(items)) for column, items in values.items() if items)


def _list_stored_ids(manifest: Manifest | None) -> set[str]:
    return {normalize_id(item.donor) for item in manifest.partitions if item.donor} if manifest else set()


def list_exclusions(current: Registration) -> tuple[Exclusion, ...]:
    """Return what no import under the name of `current` may store.

    Releases up to 0.5.0 kept the exclusions only with each import, and advised `--add` to exclude the stored donors.
    """
    exclusions, stored_ids = (
        list(current.manifest.exclusions if current.manifest else ()),
        _list_stored_ids(current.manifest),
    )
    for origin in (origin for version in current.list_versions() for origin in version.list_origins()):
        for item in (item for item in origin.options.exclusions if not item.is_withdrawal):
            kept_ids = stored_ids if item.column == current.options.donor_column else set()
            exclusions.append(
                Exclusion(item.column, tuple(key for key in item.values if normalize_id(key) not in kept_ids))
            )
    return _merge_exclusions(exclusions)


def check_donor_exclusions(
    name: str, manifest: Manifest | None, exclusions: Iterable[Exclusion], replaced: Manifest | None = None
) -> None:
    """Refuse a new exclusion of a donor whom only other batches than the `replaced` ones have. It would drop them."""
    stated = (item for item in exclusions if not isinstance(item, InheritedExclusion))
    values = (value for item in stated if manifest and item.column == manifest.donor_column for value in item.values)
    stored_ids = _list_stored_ids(manifest) - _list_stored_ids(replaced)
    if values_of_stored := [value for value in values if normalize_id(value) in stored_ids]:
        raise InputError(
            f"--exclude applies to every later import of dataset {name}, in which another batch has the donors "
            f"{list_names(values_of_stored)}; delete their rows from this source, or omit --add and this --exclude to "
            "replace their batch too"
        )


def inherit_source_options(
    current: Registration, origin: Origin, *, is_addition: bool, drops_columns: bool
) -> SourceOptions:
    """Return the options of `origin` with the name's exclusions.

    A further batch, or one of several, also gets each reading option that it does not state: from the batch that has
    its files, or else, if it is added, from the last one.
    """
    options, inherited = origin.options, list_exclusions(current)
    known = {(item.column, value) for item in inherited for value in item.values}
    stated = (
        replace(item, values=tuple(value for value in item.values if (item.column, value) not in known))
        for item in options.exclusions
    )
    exclusions = [item for item in stated if item.values]
    if is_addition:
        check_donor_exclusions(current.info.name, current.manifest, exclusions)
    batches = current.manifest.batches if current.manifest else ()
    models = [batch for batch in batches if is_source_of(origin, batch) and len(batches) > 1]
    if models and not (drops_columns or get_manifest(current).dropped_columns):
        # A batch that was imported without a column need not get it. If it has now, the stored cells are checked.
        columns = {*models[0].column_names, *models[0].unreadable_columns, current.options.donor_column}
        columns.update(item.column for item in (*models[0].origin.options.exclusions, *options.exclusions))
        inherited = tuple(item for item in inherited if item.column in columns)
    options = replace(
        options, exclusions=(*(InheritedExclusion(item.column, item.values) for item in inherited), *exclusions)
    )
    for batch in (models or list(batches[-1:] * is_addition))[:1]:
        fields = (key for key in _INHERITED_FIELDS if getattr(options, key) == getattr(SourceOptions(), key))
        options = replace(options, **{key: getattr(batch.origin.options, key) for key in fields})
    return options


def describe_exclusions(options: SourceOptions, cells: CellSource) -> list[str]:
    if not (options.exclusions and isinstance(cells, FileSource)):
        return []
    words = [format_exclusions(_merge_exclusions(options.exclusions))]
    words += [f"--min-counts {options.min_counts}"] * bool(options.min_counts)
    return [f"Left out {cells.details.get('excluded cells', 0)} cell(s) by {' '.join(words)}."]


def record_exclusions(manifest: Manifest, current: Registration | None, options: SourceOptions) -> Manifest:
    exclusions = (*(list_exclusions(current) if current else ()), *options.exclusions)
    return replace(manifest, exclusions=_merge_exclusions(item for item in exclusions if not item.is_withdrawal))


def _list_measurements(batch: Batch) -> dict[tuple[str, str], tuple[str, str]]:
    """Return the value and the column for each feature and kind of `describe_measurement`, except a panel's."""
    stored, panel_columns = batch.origin.interpretation, {row.column for row in batch.origin.options.panel}
    return {
        (feature, kind): (value, column)
        for header in ((stored, *stored.other_headers) if stored else ())
        for column, feature in header.features.items()
        if column not in panel_columns
        for kind, value in describe_measurement(Column(column, detector=column)).items()
    }


def check_measurements(name: str, others: Sequence[Batch], batch: Batch) -> None:
    """Batches have to agree like the files of one import."""
    measurements = _list_measurements(batch)
    for other in others if measurements else ():
        for (feature, kind), (value, column) in _list_measurements(other).items():
            if (found := measurements.get((feature, kind))) and found[0] != value:
                raise InputError(
                    f"the source and dataset {name} have different measurements of {feature!r}: the {kind} is "
                    f"{found[0]!r} in column {found[1]!r}, but {value!r} in {column!r}. Export the same measurement, "
                    "or select one with --compartment or --panel"
                )
