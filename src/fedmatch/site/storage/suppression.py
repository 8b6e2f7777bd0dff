"""Keeps withdrawn donors out of later preparations."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from fedmatch.datasets.donor_cells import find_rows_by_content
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import Exclusion
from fedmatch.errors import InputError
from fedmatch.site.storage.tombstones import Withdrawal


def exclude_withdrawn_donors(path: Path, options: PrepareOptions, withdrawals: Sequence[Withdrawal]) -> PrepareOptions:
    """Return `options` with an exclusion for each withdrawn id that the source `path` has.

    An id counts in the donor column of `options`, and in the column from which it was withdrawn.
    """
    if not withdrawals:
        return options
    from fedmatch.datasets.sources.formats import open_source
    from fedmatch.datasets.sources.samples import SAMPLE_COLUMN

    pairs = {
        (column, donor)
        for withdrawal in withdrawals
        for column in (withdrawal.donor_column, options.donor_column or withdrawal.donor_column)
        for donor in withdrawal.ids
    }
    # A file of the donor's own is dropped unread, because the steward may have deleted it.
    samples = tuple(
        sample
        for sample in options.source.samples
        if pairs.isdisjoint(({SAMPLE_COLUMN: sample.name} | sample.annotations).items())
    )
    if options.source.samples and not samples:
        raise InputError("every file of the source is of a withdrawn donor")
    source_options = replace(options.source, samples=samples)
    with open_source(path, options.side, source_options) as source:
        columns = {column for column, _ in pairs}.intersection(source.column_names)
        present = {(column, str(value)) for column in columns for value in source.read_column(column).unique()}
    exclusions = tuple(Exclusion(column, (donor,), is_withdrawal=True) for column, donor in sorted(pairs & present))
    return replace(options, source=replace(source_options, exclusions=source_options.exclusions + exclusions))


def check_no_withdrawn_cells(dataset: PreparedDataset, withdrawals: Sequence[Withdrawal]) -> None:
    """Raise `InputError` if the new `dataset` has a withdrawn donor's cells under another id."""
    for withdrawal in withdrawals:
        if len(rows := find_rows_by_content(dataset, withdrawal.cell_hashes)):
            raise InputError(
                f"{len(rows):,} cells of the source, such as {dataset.read_cell_names()[rows[0]].as_py()!r}, are those "
                f"of donor {withdrawal.donor!r}, who was withdrawn from dataset {withdrawal.dataset_name}; delete them "
                "from the source, or leave them out with --exclude"
            )
