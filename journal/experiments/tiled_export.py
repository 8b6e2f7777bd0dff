"""Exports a run as if each cell of its site were repeated, which needs no preparation of that size.

Usage: python journal/experiments/tiled_export.py SITE FACTOR DIRECTORY, after `benchmarks.cells --keep-donors`.
The export runs in a new process, under a data segment limit of 4 GiB. See journal/large-results.md.
"""

import os
import resource
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedmatch.arrays import decode_arrays, encode_arrays, list_ranges
from fedmatch.datasets.prepared import load_dataset, write_blocks, write_edited_manifest
from fedmatch.datasets.verified import VerifiedDataset
from fedmatch.numerics.segments import SegmentReader, encode_segments
from fedmatch.results.export import write_result
from fedmatch.results.fields import ResultFields
from fedmatch.results.stored import StoredResult
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import find_releases
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.runs import RunStorage

NAME_LENGTH = 22


def load_labelled_result(site):
    layout = load_layout(site)
    for run_id in sorted(RunStorage(layout).list_results()):
        result = load_stored_result(site, run_id)
        if releases := find_releases(layout, run_id, result.record.commits[-1].version):
            return result, list(releases.values())
    sys.exit("no run has labels")


def format_names(rows):
    names = pc.utf8_lpad(pa.array(np.arange(rows.start, rows.stop)).cast(pa.string()), NAME_LENGTH, "c")
    return np.frombuffer(names.buffers()[2], np.uint8, len(names) * NAME_LENGTH)


def write_tiles(result, factor, directory):
    dataset = load_dataset(result.dataset.directory)
    count, ranges = dataset.cell_count * factor, list_ranges(dataset.cell_count, 2**15)
    shifts, rows = np.arange(factor, dtype=np.int32) * dataset.cell_count, list_ranges(count + 1, 2**20)
    arrays = {
        "cell_order": (count, ((dataset.cell_order[cells, None] + shifts).ravel() for cells in ranges)),
        "cell_components": (count, (dataset.cell_components[cells].repeat(factor, 0) for cells in ranges)),
        "coordinates": (count, [dataset.coordinates] * factor),
        "cell_name_offsets": (count + 1, (np.arange(part.start, part.stop) * NAME_LENGTH for part in rows)),
        "cell_name_bytes": (count * NAME_LENGTH, map(format_names, list_ranges(count, 2**20))),
        "metacell_offsets": (dataset.metacell_count + 1, [dataset.metacell_offsets * factor]),
    }
    shutil.copytree(dataset.directory, directory, ignore=lambda _, names: [f"{name}.npy" for name in arrays])
    checksums = dict(dataset.checksums)
    for name, (length, blocks) in arrays.items():
        array = getattr(dataset, name)
        checksums[name] = write_blocks(directory, name, array.dtype, (length, *array.shape[1:]), blocks).split()[-1]
    write_edited_manifest(dataset, directory, checksums=checksums, empty_cell_count=dataset.empty_cell_count * factor)
    numbers, codes = SegmentReader(result.arrays).read_cells(slice(0, dataset.cell_count))
    tiled = result.arrays | encode_segments(numbers.astype(np.uint16).repeat(factor), codes.repeat(factor))
    tiled["compact_metacell_sizes"] = np.diff(dataset.metacell_offsets) * factor
    (directory / "result").write_bytes(encode_arrays(tiled))


def main(site, factor, directory):
    result, releases = load_labelled_result(site)
    if factor:
        write_tiles(result, factor, directory)
        environment = os.environ | {"ARROW_DEFAULT_MEMORY_POOL": "system", "OPENBLAS_NUM_THREADS": "1"}
        subprocess.run([sys.executable, __file__, site, "0", directory], env=environment, check=True)
        return
    resource.setrlimit(resource.RLIMIT_DATA, (4 << 30, 4 << 30))
    dataset = VerifiedDataset(directory, [directory]).create_view()
    result = StoredResult(result.record, dataset, decode_arrays((directory / "result").read_bytes()))
    write_result(ResultFields(result, releases, None), path := directory / "export.h5ad", ".h5ad")
    status = dict(line.split(":") for line in Path("/proc/self/status").read_text().splitlines())
    print(f"{dataset.cell_count:,} cells: {sum(os.times()[:2]):.0f} core-s, {status['VmHWM'].strip()}")
    print(f"{path.stat().st_size / 1e9:.1f} GB")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3]))
