import numpy as np

from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.samples import collect_samples
from fedmatch.site.migration.stored_sources import open_stored_source


def read_dense(source, block_size=7):
    """Return the whole matrix, read in blocks that are aligned with no chunk."""
    blocks = [source.read_rows(start, start + block_size) for start in range(0, source.cell_count, block_size)]
    assert all(block.dtype == np.float32 for block in blocks)
    return np.concatenate([block if isinstance(block, np.ndarray) else block.toarray() for block in blocks])


def read_contents(path, side=None, **options):
    with open_source(path, side, SourceOptions(**options)) as source:
        coordinates = source.read_coordinates()
        return {
            "features": list(source.feature_names),
            "values": read_dense(source).tolist(),
            "names": source.read_cell_names().to_pylist(),
            "coordinates": None if coordinates is None else coordinates.tolist(),
        }


def open_files(paths, side="protein", stored=None, **options):
    path, samples = collect_samples(paths)
    return open_stored_source(path, side, SourceOptions(samples=samples, **options), stored)
