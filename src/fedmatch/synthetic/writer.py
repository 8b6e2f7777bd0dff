"""Writes synthetic sites as h5ad files, one block of cells at a time."""

import csv
import tempfile
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import anndata.io
import h5py
import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.errors import InputError, is_transient_error
from fedmatch.storage.files import replace_file
from fedmatch.storage.hdf5 import write_hdf5_file
from fedmatch.synthetic.biology import Biology, generate_biology
from fedmatch.synthetic.cohort import Cells, Cohort
from fedmatch.synthetic.measurement import measure_markers, measure_transcripts
from fedmatch.synthetic.sites import DONOR_COLUMN, SyntheticSite, describe_pair, get_panel
from fedmatch.synthetic.tissue import IMAGE_COUNT, TissueCohort
from fedmatch.synthetic.truth import TYPE_NAMES, create_cohort, get_links

ProgressCallback = Callable[[str, float], None]

_BLOCK_SIZE = 2048
_CHUNK_SIZE = 2**18
_PAIR_FILE_NAMES = ("protein.h5ad", "rna.h5ad", "protein_labels.csv", "rna_labels.csv", "links.csv")


def write_site(
    site: SyntheticSite, path: Path, *, thread_count: int, report_progress: ProgressCallback | None = None
) -> None:
    """Write `site` to `path` atomically. `obs` has the columns `donor`, `label` and, for imaged tissue, `image`."""
    with replace_file(path) as temporary_path:
        write_hdf5_file(temporary_path, lambda file: _write_content(file, site, thread_count, report_progress))


def simulate_pair(
    output_directory: Path,
    cell_count: int,
    seed: int,
    scenario: str,
    *,
    thread_count: int,
    report_progress: ProgressCallback | None = None,
) -> None:
    """Write both sites, their label files and `links.csv`. Existing files are never replaced."""
    sites = describe_pair(cell_count, seed, scenario)
    if existing_names := [name for name in _PAIR_FILE_NAMES if (output_directory / name).exists()]:
        raise InputError(f"{output_directory} already contains {', '.join(existing_names)}")
    try:
        parent = next(path for path in (output_directory, *output_directory.parents) if path.exists())
        with tempfile.TemporaryDirectory(prefix=".simulate.", dir=parent) as temporary_name:
            directory = Path(temporary_name)
            for site in sites:
                path = directory / f"{site.side}.h5ad"
                write_site(site, path, thread_count=thread_count, report_progress=report_progress)
                _write_table(directory / f"{site.side}_labels.csv", ("cell", "label"), _iterate_labels(site))
            _write_table(directory / "links.csv", ("protein", "gene"), get_links(scenario))
            output_directory.mkdir(parents=True, exist_ok=True)
            for name in _PAIR_FILE_NAMES:
                (directory / name).replace(output_directory / name)
    except OSError as error:
        if is_transient_error(error):
            raise
        raise InputError(f"cannot write to {output_directory}: {error.strerror or error}") from error


def _write_table(path: Path, header: tuple[str, str], rows: Iterable[tuple[str, str]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(header)
        writer.writerows(rows)


def _iterate_cells(cohort: Cohort) -> Iterator[tuple[slice, Cells]]:
    for start in range(0, cohort.site.cell_count, _BLOCK_SIZE):
        stop = min(start + _BLOCK_SIZE, cohort.site.cell_count)
        yield slice(start, stop), cohort.generate_cells(start, stop)


def _iterate_labels(site: SyntheticSite) -> Iterator[tuple[str, str]]:
    cohort = create_cohort(site)
    for _, cells in _iterate_cells(cohort):
        yield from zip(cohort.format_names(cells), (TYPE_NAMES[index] for index in cells.types.tolist()), strict=True)


def _measure_blocks(biology: Biology, cohort: Cohort, thread_count: int) -> Iterator[tuple[slice, Cells, Any]]:
    """Yield the rows, the cells and the counts of each block in order, with a bounded number of blocks in memory."""
    measure = measure_markers if cohort.site.side == "protein" else measure_transcripts
    pending: deque[Future[tuple[slice, Cells, Any]]] = deque()

    def measure_block(rows: slice, cells: Cells) -> tuple[slice, Cells, Any]:
        return rows, cells, measure(biology, cohort, cells)

    with ThreadPoolExecutor(thread_count) as executor:
        for rows, cells in _iterate_cells(cohort):
            pending.append(executor.submit(measure_block, rows, cells))
            if len(pending) > thread_count:
                yield pending.popleft().result()
        for future in pending:
            yield future.result()


def _set_encoding(node: Any, encoding_type: str, version: str, **attributes: object) -> Any:
    node.attrs.update({"encoding-type": encoding_type, "encoding-version": version, **attributes})
    return node


def _append_values(dataset: h5py.Dataset, values: Array) -> None:
    start = len(dataset)
    dataset.resize((start + len(values),))
    dataset[start:] = values


def _write_content(
    file: h5py.File, site: SyntheticSite, thread_count: int, report_progress: ProgressCallback | None
) -> None:
    cohort, panel = create_cohort(site), get_panel(site.scenario)
    biology = generate_biology(site.biology_seed, site.scenario, site.generator_version)
    is_protein = site.side == "protein"
    feature_names = panel.marker_names if is_protein else biology.gene_names
    shape = (site.cell_count, len(feature_names))
    _set_encoding(file, "anndata", "0.1.0")
    _create_table(file, "var", len(feature_names))["_index"][:] = feature_names
    obs = _create_table(file, "obs", site.cell_count)
    cell_names = obs["_index"]
    obsm = _set_encoding(file.create_group("obsm"), "dict", "0.1.0")
    if is_protein:
        matrix = _set_encoding(file.create_dataset("X", shape, np.uint16), "array", "0.2.0")
        coordinates = _set_encoding(obsm.create_dataset("spatial", (site.cell_count, 2), np.float32), "array", "0.2.0")
    else:
        matrix = _set_encoding(file.create_group("X"), "csr_matrix", "0.1.0", shape=shape)
        values = matrix.create_dataset("data", (0,), np.uint8, maxshape=(None,), chunks=(_CHUNK_SIZE,))
        indices = matrix.create_dataset("indices", (0,), np.int32, maxshape=(None,), chunks=(_CHUNK_SIZE,))
        offsets = np.zeros(site.cell_count + 1, np.int64)

    donors, types = np.empty((2, site.cell_count), np.int8)
    for rows, cells, counts in _measure_blocks(biology, cohort, thread_count):
        cell_names[rows] = cohort.format_names(cells)
        donors[rows], types[rows] = cells.donors, cells.types
        if is_protein:
            matrix[rows] = counts
            coordinates[rows] = cohort.generate_coordinates(cells)
        else:
            block_values, block_indices, block_offsets = counts
            offsets[rows.start : rows.stop + 1] = len(values) + block_offsets
            _append_values(values, block_values)
            _append_values(indices, block_indices)
        if report_progress:
            report_progress(f"Simulating {site.side} cells", rows.stop / site.cell_count)

    if not is_protein:
        matrix["indptr"] = offsets.astype(np.int32) if offsets[-1] <= np.iinfo(np.int32).max else offsets
    columns = {
        DONOR_COLUMN: (donors, [f"{cohort.name}donor-{index + 1}" for index in range(cohort.donor_count)]),
        "label": (types, list(panel.type_names)),
    }
    if is_protein and isinstance(cohort, TissueCohort):
        images = cohort.get_images(np.arange(site.cell_count, dtype=np.int32))
        columns["image"] = images, [f"image-{index + 1}" for index in range(IMAGE_COUNT)]
    obs.attrs["column-order"] = np.array(list(columns), h5py.string_dtype())
    for column, (codes, names) in columns.items():
        anndata.io.write_elem(obs, column, pd.Categorical.from_codes(codes, pd.Index(names, dtype=object)))


def _create_table(file: h5py.File, name: str, row_count: int) -> h5py.Group:
    """Create an AnnData data frame whose index and columns the caller writes."""
    table = _set_encoding(file.create_group(name), "dataframe", "0.2.0", _index="_index")
    table.attrs["column-order"] = np.array([], h5py.string_dtype())
    _set_encoding(table.create_dataset("_index", (row_count,), h5py.string_dtype()), "string-array", "0.2.0")
    return table
