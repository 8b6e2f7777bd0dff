"""Dataset preparation: meta-cells from a sample of a source, and streaming passes for the other cells."""

import shutil
import tempfile
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.options import MIN_METACELL_COUNT, PrepareOptions
from fedmatch.datasets.preparation.assignment import assign_cells
from fedmatch.datasets.preparation.blocks import compute_offsets
from fedmatch.datasets.preparation.checkpoints import Checkpoints
from fedmatch.datasets.preparation.donors import RowDonors, read_donors
from fedmatch.datasets.preparation.fitting import Fit, fit_sample
from fedmatch.datasets.preparation.limits import check_preparation_limits
from fedmatch.datasets.preparation.names import CellNames, compute_source_hash
from fedmatch.datasets.preparation.rules import Rules
from fedmatch.datasets.preparation.sampling import Sampling, get_sample_size, plan_sampling
from fedmatch.datasets.preparation.scan import draw_sample
from fedmatch.datasets.preparation.stored_order import Column, Run, StoredOrder, describe_columns, write_run
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import (
    STORED_ORDER_ARRAYS,
    Description,
    PreparedDataset,
    load_dataset,
    write_array,
    write_blocks,
    write_manifest,
)
from fedmatch.datasets.sources.annotations import count_codes
from fedmatch.datasets.sources.base import CellSource, ValueScale
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.scale import determine_value_scale
from fedmatch.datasets.store.changes import detect_changes
from fedmatch.datasets.store.manifest import Origin
from fedmatch.errors import InputError
from fedmatch.links.resolve import select_linkable_genes
from fedmatch.storage.files import create_directory, inherit_owner, sync_path
from fedmatch.system import release_free_memory

_CELL_ARRAYS = ("cell_order", "cell_residuals", *STORED_ORDER_ARRAYS)
_FIT_NAME, _SAMPLE_RUN_NAME = "fit", "sample"


def prepare_dataset(
    cells: Path | CellSource,
    output_directory: Path,
    options: PrepareOptions,
    *,
    thread_count: int,
    report_progress: Callable[[str, float], None] | None = None,
    linkable_features: tuple[str, ...] | None = None,
    site_secret: bytes | None = None,
    expected_digest: str | None = None,
    inferred_scale: ValueScale | None = None,
    checkpoint_directory: Path | None = None,
) -> PreparedDataset:
    """Prepare a path or an open source. `output_directory` must not exist; it appears atomically and durably.

    `linkable_features` replaces the lookup in the installed link table, to reproduce an earlier dataset.
    `inferred_scale` likewise replaces the inference of the value scale.
    `site_secret` keys the noise under a donor floor. None derives the key from the cells, so the noise of overlapping
    datasets could be averaged out. If the dataset lacks `expected_digest`, it gets an earlier release's rules.
    It continues from the `checkpoint_directory` of an interrupted call with equal cells and arguments.
    """
    options.check_limits()
    if output_directory.exists():
        raise InputError(f"the output directory {output_directory} already exists")
    with ExitStack() as stack:
        if isinstance(source := cells, Path):
            stack.enter_context(detect_changes(Origin(str(source), options.source)))
            source = stack.enter_context(
                open_source(source, options.side, options.source, value_scale=options.value_scale)
            )
        if source.cell_count == 0 or not source.feature_names:
            raise InputError(
                f"the matrix is empty: it has {source.cell_count} cells and {len(source.feature_names)} features"
            )
        _check_cell_count(source.cell_count, "cells", options)
        check_preparation_limits(source.cell_count, source.feature_names, options)
        create_directory(output_directory.parent)
        directory = Path(tempfile.mkdtemp(".tmp", f".{output_directory.name}.", output_directory.parent))
        inherit_owner(directory)
        try:
            linkable_indices = _get_linkable_indices(source, options, linkable_features)
            workers = Workers(thread_count, report_progress)
            resolved = replace(
                options,
                value_scale=options.value_scale or inferred_scale,
                is_uncorrected=options.is_uncorrected or expected_digest is not None,
            )
            with tempfile.TemporaryDirectory(dir=directory) as name:
                inherit_owner(Path(name))
                preparation = _Preparation(
                    source,
                    resolved,
                    linkable_indices,
                    site_secret,
                    expected_digest,
                    directory,
                    checkpoint_directory or Path(name),
                    workers,
                )
                description, secret = _select_rules(preparation.write_dataset, expected_digest)
            interpretation = source.get_interpretation() if isinstance(source, FileSource) else None
            stack.close()  # Raises if the source has changed.
            source_path = cells.absolute() if isinstance(cells, Path) else Path()
            write_manifest(directory, description, secret, source_path, options, interpretation)
            directory.rename(output_directory)
        finally:
            shutil.rmtree(directory, ignore_errors=True)
    sync_path(output_directory.parent)
    return load_dataset(output_directory)


def _select_rules(
    write_arrays: Callable[[Rules], tuple[Description, bytes]], expected_digest: str | None
) -> tuple[Description, bytes]:
    """Call `write_arrays` with the newest rules that give `expected_digest`, or else with the oldest."""
    if expected_digest is None:
        return write_arrays(Rules.CURRENT)
    for rules in (Rules.CURRENT, Rules.RELEASE_0_5, Rules.RELEASE_0_4):
        with suppress(InputError):  # Newer rules can leave too few shared meta-cells.
            description, secret = write_arrays(rules)
            if description.compute_digest(secret) == expected_digest:
                return description, secret
    return write_arrays(Rules.RELEASE_0_3)


def _check_cell_count(cell_count: int, kind: str, options: PrepareOptions) -> None:
    required_count = MIN_METACELL_COUNT * options.min_metacell_size
    if cell_count < required_count:
        raise InputError(
            f"too few cells: the source has {cell_count} {kind}, but {MIN_METACELL_COUNT} meta-cells of "
            f"min_metacell_size={options.min_metacell_size} require {required_count}"
        )


def _get_linkable_indices(source: CellSource, options: PrepareOptions, names: tuple[str, ...] | None) -> Array:
    if options.side == "protein":
        return np.arange(len(source.feature_names))
    linkable = set(select_linkable_genes(source.feature_names, options.extra_genes) if names is None else names)
    return np.flatnonzero([name in linkable for name in source.feature_names])


def _read_optional_donors(source: CellSource, options: PrepareOptions) -> RowDonors:
    if options.donor_column is None:
        return RowDonors(np.zeros(source.cell_count, np.int32), ())
    donors = read_donors(source, options.donor_column)
    if len(donors.names) < options.min_metacell_donors:
        raise InputError(
            f"too few donors: column {options.donor_column!r} has {len(donors.names)}, "
            f"but min_metacell_donors={options.min_metacell_donors}"
        )
    return donors


class _SampleFit(NamedTuple):
    fit: Fit
    """The fit without the arrays of `columns`, which are in the run `_SAMPLE_RUN_NAME`."""
    columns: dict[str, Column]


class _Preparation(NamedTuple):
    source: CellSource
    options: PrepareOptions
    linkable_indices: Array
    site_secret: bytes | None
    expected_digest: str | None
    directory: Path
    checkpoint_directory: Path
    workers: Workers

    def _fit_sample(self, donors: RowDonors, sampling: Sampling, rules: Rules, checkpoints: Checkpoints) -> _SampleFit:
        value_scale = determine_value_scale(self.source, self.options)
        with tempfile.TemporaryFile(dir=self.directory) as file:
            sample = draw_sample(self.source, value_scale, donors, sampling, file, self.workers)
            if not len(sample.hashes):
                raise InputError("the matrix is empty: every value is zero")
            _check_cell_count(len(sample.hashes), "distinct cells with a nonzero value", self.options)
            fit = fit_sample(sample, self.options, self.linkable_indices, self.site_secret, rules, self.workers)
        cells = {name: fit.arrays.pop(name) for name in _CELL_ARRAYS if name in fit.arrays}
        sizes = np.diff(fit.arrays.pop("metacell_offsets"))
        write_run(checkpoints, _SAMPLE_RUN_NAME, np.repeat(np.arange(len(sizes), dtype=np.int32), sizes), cells, 0)
        return _SampleFit(fit, describe_columns(cells))

    def _sort_cells(self, rules: Rules, checkpoints: Checkpoints) -> tuple[_SampleFit, StoredOrder]:
        source, donors = self.source, _read_optional_donors(self.source, self.options)
        sample_size = get_sample_size(self.options) if rules >= Rules.RELEASE_0_5 else source.cell_count
        sampling = plan_sampling(count_codes(donors.indices, max(len(donors.names), 1)), sample_size)
        if not checkpoints.find_file(_SAMPLE_RUN_NAME):
            checkpoints.delete_file(_FIT_NAME)
        fit, columns = sample_fit = checkpoints.load_or_compute(
            _FIT_NAME, partial(self._fit_sample, donors, sampling, rules, checkpoints)
        )
        release_free_memory()
        runs = [Run(checkpoints.get_path(_SAMPLE_RUN_NAME), columns)]
        is_sorted = rules >= Rules.RELEASE_0_6
        if sampling.rates is not None:
            inputs = source, donors.indices, runs[0], fit.targets, fit.arrays, columns
            runs += assign_cells(*inputs, checkpoints, self.workers, is_sorted=is_sorted)
        return sample_fit, StoredOrder(runs, len(fit.targets.centroids) + 1, is_sorted=is_sorted)

    def _write_names(self) -> dict[str, str]:
        names, write = CellNames(self.source), partial(write_blocks, self.directory)
        shape = (self.source.cell_count + 1,)
        checksums = {
            "cell_name_offsets": write("cell_name_offsets", np.dtype(np.int64), shape, names.iterate_offsets())
        }
        return checksums | {
            "cell_name_bytes": write("cell_name_bytes", np.dtype(np.uint8), (names.byte_count,), names.iterate_bytes())
        }

    def _write_arrays(self, arrays: Arrays) -> dict[str, str]:
        return {name: write_array(self.directory, name, array) for name, array in arrays.items()}

    def _write_coordinates(self) -> dict[str, str]:
        coordinates = self.source.read_coordinates()
        return {} if coordinates is None else self._write_arrays({"coordinates": coordinates})

    def _write_column(self, order: StoredOrder, name: str, column: Column) -> dict[str, str]:
        shape = (self.source.cell_count, *column.row_shape)
        return {name: write_blocks(self.directory, name, column.data_type, shape, order.iterate_blocks(name, column))}

    def write_dataset(self, rules: Rules) -> tuple[Description, bytes]:
        """Write every array of the dataset; return its description and its secret."""
        create_directory(directory := self.checkpoint_directory / rules.name)
        (fit, columns), order = self._sort_cells(rules, Checkpoints(directory))
        offsets = np.delete(compute_offsets(order.sizes), -2)  # The last meta-cell takes the empty cells.
        writers: list[Callable[[], dict[str, str]]] = [self._write_names, self._write_coordinates]
        writers += (partial(self._write_column, order, *item) for item in columns.items())
        writers.append(partial(self._write_arrays, fit.arrays | {"metacell_offsets": offsets}))
        checksums: dict[str, str] = {}
        for written in self.workers.map_items(lambda write: write(), writers, "Writing"):
            checksums |= written
        description = replace(
            fit.description,
            checksums=checksums,
            empty_cell_count=fit.description.empty_cell_count + int(order.sizes[-1]),
            source_hash=compute_source_hash(self.source, self.workers) if rules < Rules.RELEASE_0_5 else None,
        )
        for lineages, arrays in fit.earlier_calls:
            if self.expected_digest == description.compute_digest(fit.secret):
                break
            if checksums.pop("cell_lineage_masks", None):
                (self.directory / "cell_lineage_masks.npy").unlink()
            checksums |= self._write_arrays(arrays)
            description = replace(description, lineages=lineages, checksums=checksums)
        return description, fit.secret
