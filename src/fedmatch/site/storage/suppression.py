"""Keeps withdrawn donors out of later preparations, and everything else out of a withdrawal's successors.

The readers take a second to import, so each function imports them when it needs them.
"""

from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import Exclusion, Interpretation, Sample, SourceOptions
from fedmatch.errors import InputError
from fedmatch.site.storage.datasets import list_stored_directories, open_copies, read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import Withdrawal


def select_spellings(ids: Iterable[str], values: Iterable[str]) -> list[str]:
    """Return the `values` that are one of `ids` in any spelling, as 17.0 is for 17."""
    from fedmatch.datasets.donor_ids import normalize_id

    spellings = {normalize_id(donor) or donor for donor in ids}
    return sorted(value for value in values if value and (normalize_id(value) or value) in spellings)


def has_donor(sample: Sample, column: str, ids: Iterable[str], *, uses_name: bool = False) -> bool:
    """Return whether the annotations of `sample` give all its cells one of `ids` in `column`.

    With `uses_name`, its name counts too. That is the value of `SAMPLE_COLUMN` only if the file has no such column.
    """
    from fedmatch.datasets.sources.samples import SAMPLE_COLUMN

    annotations = {SAMPLE_COLUMN: sample.name if uses_name else ""} | sample.annotations
    return bool(select_spellings(ids, [annotations.get(column, "")]))


def _get_sample_value(sample: Sample, column: str) -> str | None:
    from fedmatch.datasets.sources.samples import SAMPLE_COLUMN

    return ({SAMPLE_COLUMN: sample.name} | sample.annotations).get(column)


def is_excluded_sample(sample: Sample, options: SourceOptions) -> bool:
    """Return whether an exclusion lists a value of `sample`, in any spelling that `--exclude` may accept."""
    return any(
        has_donor(sample, item.column, item.values, uses_name=True)
        or (sample.annotations.get(item.column) == "" and select_spellings(item.values, ("nan", "<NA>")))
        for item in options.exclusions
    )


def find_sample_withdrawal(sample: Sample, withdrawals: Sequence[Withdrawal]) -> Withdrawal | None:
    """Return the one of a dataset's `withdrawals` that has emptied its file `sample`."""
    for item in withdrawals:
        has_id = has_donor(sample, item.donor_column, item.dataset_ids, uses_name=not item.requested_dataset)
        if has_id or sample.name in item.sample_names:
            return item
    return None


def erase_annotations(
    options: PrepareOptions, withdrawals: Sequence[Withdrawal], excluded_paths: Collection[str]
) -> PrepareOptions:
    """Return the `options` of a dataset without the annotations of the files that its `withdrawals` have emptied.

    `excluded_paths` are further files of withdrawn donors, which the dataset excludes.
    The id stays, and so does a value that an exclusion lists, because the source is reread with these options.
    """

    def erase_sample(sample: Sample) -> Sample:
        withdrawal = find_sample_withdrawal(sample, withdrawals) if sample.annotations else None
        if withdrawal is None and sample.path not in excluded_paths:
            return sample
        columns = {item.column for item in options.source.exclusions if has_donor(sample, item.column, item.values)}
        columns.add(withdrawal.donor_column if withdrawal else options.donor_column or "")
        return replace(sample, annotations={key: text * (key in columns) for key, text in sample.annotations.items()})

    return replace(options, source=replace(options.source, samples=tuple(map(erase_sample, options.source.samples))))


def restrict_interpretation(
    interpretation: Interpretation | None, original: SourceOptions, reduced: SourceOptions
) -> Interpretation | None:
    """Return the `interpretation` of the files of `original` for those that `reduced` still has."""
    if interpretation is None or not original.samples:
        return interpretation
    indices = {sample.path: index for index, sample in enumerate(original.samples)}
    return interpretation.select_files([indices[sample.path] for sample in reduced.samples])


def _exclude_ids(
    path: Path, options: PrepareOptions, ids_by_column: dict[str, set[str]], interpretation: Interpretation | None
) -> SourceOptions:
    from fedmatch.datasets.source_cells import add_file_column, read_cell_files, read_ids
    from fedmatch.datasets.sources.formats import open_source

    # A file of the donor's own is dropped, if possible unread, because the steward may delete it.
    samples = tuple(
        sample
        for sample in options.source.samples
        if not any(
            has_donor(sample, *item, uses_name=not (path / sample.path).exists()) for item in ids_by_column.items()
        )
    )
    if options.source.samples and not samples:
        raise InputError("every file of the source is of a withdrawn donor")
    source_options, exclusions = replace(options.source, samples=samples), list(options.source.exclusions)
    stored = restrict_interpretation(interpretation, options.source, source_options)
    with open_source(path, options.side, add_file_column(source_options), stored=stored) as source:
        is_withdrawn = np.zeros(source.cell_count, bool)
        for column in sorted(ids_by_column.keys() & set(source.column_names)):
            indices, values = read_ids(source, column)
            for donor in select_spellings(ids_by_column[column], values):
                exclusions.append(Exclusion(column, (donor,), is_withdrawal=True))
                is_withdrawn |= indices == values.index(donor)
        indices, files = read_cell_files(source)
    source_options = replace(source_options, exclusions=tuple(exclusions))
    withdrawn_files = {files[index] for index in np.setdiff1d(indices[is_withdrawn], indices[~is_withdrawn])}
    if withdrawn_files and not is_withdrawn.all():
        reduced = replace(source_options, samples=tuple(item for item in samples if item.path not in withdrawn_files))
        stored = restrict_interpretation(interpretation, options.source, reduced)
        # An option may refer to those files.
        with suppress(InputError), open_source(path, options.side, reduced, stored=stored):
            return reduced
    return source_options


def _remove_excluded_values(options: SourceOptions, absent: Exclusion) -> SourceOptions:
    exclusions = (
        replace(item, values=tuple(value for value in item.values if value not in absent.values))
        if item.column == absent.column
        else item
        for item in options.exclusions
    )
    return replace(options, exclusions=tuple(item for item in exclusions if item.values))


def exclude_withdrawn_donors(
    path: Path,
    options: PrepareOptions,
    withdrawals: Sequence[Withdrawal],
    predecessor_digest: str | None = None,
    interpretation: Interpretation | None = None,
) -> PrepareOptions:
    """Return `options` with an exclusion for each withdrawn id that the source `path` has.

    An id counts in the donor column of `options`, and in the column from which it was withdrawn. The successor of
    `predecessor_digest` lacks only the donors of that dataset, in which any other withdrawn id is somebody else's.
    """
    from fedmatch.datasets.sources.annotations import AbsentExclusionError

    ids_by_column: dict[str, set[str]] = {}
    files = {str((path / sample.path).resolve()) for sample in options.source.samples} or {str(path.resolve())}
    for item in withdrawals:
        if predecessor_digest == item.digest:
            ids_by_column.setdefault(options.donor_column or item.donor_column, set()).update(item.dataset_ids)
        elif predecessor_digest is None:
            for column in (item.donor_column, options.donor_column or item.donor_column):
                ids_by_column.setdefault(column, set()).update(item.list_suppressed_ids(files))
    existing_samples = tuple(sample for sample in options.source.samples if (path / sample.path).exists())
    if predecessor_digest and existing_samples:  # `check_successor` notices if another donor's file is missing.
        existing = replace(options.source, samples=existing_samples)
        interpretation = restrict_interpretation(interpretation, options.source, existing)
        options = replace(options, source=existing)
    if not ids_by_column:
        return options
    dropped_samples = [
        sample for sample in options.source.samples if any(has_donor(sample, *item) for item in ids_by_column.items())
    ]
    while True:
        try:
            return replace(options, source=_exclude_ids(path, options, ids_by_column, interpretation))
        except AbsentExclusionError as error:  # It is no misspelling if a predecessor or a dropped file had the value.
            known_values = {_get_sample_value(sample, error.exclusion.column) for sample in dropped_samples}
            if not (predecessor_digest or known_values.issuperset(error.exclusion.values)):
                raise
            options = replace(options, source=_remove_excluded_values(options.source, error.exclusion))


def hash_dataset_cells(dataset: PreparedDataset, feature_names: tuple[str, ...]) -> Array:
    """Return the hashes over `feature_names` of the cells of a dataset that has just been prepared, in input order."""
    from fedmatch.datasets.source_cells import hash_source
    from fedmatch.datasets.sources.formats import open_source

    if feature_names == dataset.feature_names and dataset.cell_hashes is not None:
        return dataset.restore_input_order(dataset.cell_hashes)
    with open_source(
        dataset.source_path, dataset.side, dataset.options.source, stored=dataset.interpretation
    ) as source:
        return hash_source(source, feature_names)


def check_successor(layout: SiteLayout, dataset: PreparedDataset, predecessor_digest: str) -> None:
    """Raise `InputError` unless the new `dataset` has exactly the features and remaining cells of its predecessor."""
    predecessor = open_copies(list_stored_directories(layout).get(predecessor_digest, ())).create_view()
    assert predecessor.cell_hashes is not None
    hashes = predecessor.restore_input_order(predecessor.cell_hashes)
    expected_hashes = np.sort(np.delete(hashes, read_withdrawn_rows(layout, predecessor_digest)))
    if set(dataset.feature_names) != set(predecessor.feature_names) or not np.array_equal(
        np.sort(hash_dataset_cells(dataset, predecessor.feature_names)), expected_hashes
    ):
        raise InputError(
            f"without the withdrawn ids, its source does not have exactly the dataset's features and its "
            f"{len(expected_hashes):,} remaining cells; restore or edit the source and repeat this command, or publish "
            "its present content with `fedmatch site prepare`"
        )


def have_equal_options(current: PrepareOptions, new: PrepareOptions, withdrawals: Sequence[Withdrawal]) -> bool:
    """Return whether the options differ at most in what `exclude_withdrawn_donors` has made of them."""

    def remove_withdrawals(options: PrepareOptions) -> PrepareOptions:
        exclusions = tuple(item for item in options.source.exclusions if not item.is_withdrawal)
        samples = tuple(item for item in options.source.samples if not withdrawals or item in new.source.samples)
        return replace(options, source=replace(options.source, exclusions=exclusions, samples=samples))

    return remove_withdrawals(current) == remove_withdrawals(new)
