"""The same cells in random formats, orders, subsets and styles of ids, with a table of metadata.

Every cell's values, annotation and coordinates encode its number, so any wrong join shows.
"""

import tempfile
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import anndata
import numpy as np
import pandas as pd

import fedmatch
from fedmatch.datasets.sources.base import Exclusion
from fedmatch.errors import InputError
from fedmatch.results.lookup import POSITIONAL_NAMES_KEY
from tests.datasets.sources.reading import open_files, read_dense
from tests.datasets.sources.writing import MARKERS, create_anndata, write_fcs, write_h5ad, write_matrix_market

CASE_COUNT, CELL_COUNT = 400, 40
NUMBERS = np.arange(CELL_COUNT)
VALUES = pd.DataFrame(100.5 + NUMBERS[:, None] + 50 * np.arange(len(MARKERS)) ** 2, columns=MARKERS)
ID_STYLES = {
    "barcodes": pd.DataFrame({"barcode": [f"AC{number}-1" for number in NUMBERS]}),
    "from 0": pd.DataFrame({"cell_id": NUMBERS}),
    "from 1": pd.DataFrame({"CellID": NUMBERS + 1}),
    "by image": pd.DataFrame({"fov": 1 + NUMBERS // 10, "cell_ID": 1 + NUMBERS % 10}),
    "none": pd.DataFrame(index=NUMBERS),
}
CAUSES = "it has no row for", "may denote another cell", "denote other cells", "list cell names in different rows"


class Case(NamedTuple):
    id_style: str
    file_format: str
    source_rows: np.ndarray
    table_rows: np.ndarray
    index_start: int | None
    """The first row number of the table, if it has any."""
    excludes_missing: bool


def draw_case(generator):
    def draw_rows(may_be_shuffled):
        rows = NUMBERS[generator.random(CELL_COUNT) < generator.choice([0.8, 1, 1])]
        return generator.permutation(rows) if may_be_shuffled and generator.random() < 0.5 else rows

    file_format = generator.choice(["csv", "tsv", "parquet", "h5ad", "mtx", "fcs"])
    id_style = "none" if file_format == "fcs" else generator.choice(list(ID_STYLES))
    has_ids = id_style != "none"
    source_rows, table_rows = draw_rows(has_ids), draw_rows(has_ids)
    if not has_ids and len(source_rows) == len(table_rows):
        table_rows = source_rows  # Nothing tells two renumbered subsets of one size apart.
    index_start = [0, 1, None][generator.integers(2 + has_ids)]
    return Case(id_style, file_format, source_rows, table_rows, index_start, generator.random() < 0.5)


def join_ids(ids):
    return ids.astype(str).agg("_".join, axis=1)


def write_source(directory, case, generator):
    ids, values = ID_STYLES[case.id_style].loc[case.source_rows], VALUES.loc[case.source_rows]
    values = values[generator.permutation(MARKERS)]
    names = join_ids(ids) if ids.shape[1] else pd.Series(map(str, range(len(ids))))
    if case.file_format == "fcs":
        return write_fcs(directory, values)
    if case.file_format == "h5ad":
        return write_h5ad(directory, create_anndata(values.set_axis(list(names))))
    if case.file_format == "mtx":
        lists = {"features.tsv": "\n".join(values), "barcodes.tsv": "\n".join(names)}
        return write_matrix_market(directory, values.to_numpy(), lists)
    table, path = ids.join(values).reset_index(drop=True), directory / f"cells.{case.file_format}"
    if case.file_format == "parquet":
        table.to_parquet(path)
    else:
        table.to_csv(path, sep="," if case.file_format == "csv" else "\t", index=generator.random() < 0.5)
    return path


def write_metadata(directory, case, generator):
    ids = ID_STYLES[case.id_style]
    if ids.shape[1] > 1 and case.file_format in ("h5ad", "mtx"):
        ids = join_ids(ids).to_frame("name")
    table = ids.assign(donor=[f"P{number}" for number in NUMBERS], x=NUMBERS + 0.5, y=-1.5).loc[case.table_rows]
    table = table[generator.permutation(table.columns)].set_axis(np.arange(len(table)) + (case.index_start or 0))
    table.to_csv(directory / "metadata.csv", index=case.index_start is not None)
    return directory / "metadata.csv"


def check_annotation(directory, names, numbers, is_positional, generator):
    """A result that is stored under the names reaches the same cells of the user's object."""
    result = anndata.AnnData(obs=pd.DataFrame({"match_pair": numbers}, names), obsm={"X_match": numbers[:, None]})
    result.uns["match"] = {"run_id": "0" * 24} | ({POSITIONAL_NAMES_KEY: True} if is_positional else {})
    rows = generator.permutation(len(names))[: len(names) // 2]
    data = anndata.AnnData(obs=pd.DataFrame(index=np.array(names)[rows]))
    try:
        fedmatch.annotate(data, write_h5ad(directory, result, "result.h5ad"))
    except InputError:
        assert is_positional or all(map(str.isdigit, names))
    else:
        assert data.obs["match_pair"].tolist() == numbers[rows].tolist()


def check_case(directory, case, generator):
    """Return whether the table was joined."""
    is_listed = np.isin(case.source_rows, case.table_rows)
    exclusions = (Exclusion("donor", ("NA",)),) if case.excludes_missing and not is_listed.all() else ()
    options = {"cell_metadata": str(write_metadata(directory, case, generator)), "exclusions": exclusions}
    try:
        source = open_files([write_source(directory, case, generator)], **options)
    except InputError as error:
        cause = str(error)
    else:
        with source:
            numbers = (read_dense(source)[:, source.feature_names.index(MARKERS[0])] - 100.5).astype(int)
            assert numbers.tolist() == case.source_rows[is_listed].tolist(), case
            assert read_dense(source).tolist() == VALUES.loc[numbers, list(source.feature_names)].to_numpy().tolist()
            assert list(source.read_column("donor")) == [f"P{number}" for number in numbers], case
            assert source.read_coordinates()[:, 0].tolist() == (numbers + 0.5).tolist(), case
            names = source.read_cell_names().to_pylist()
            check_annotation(directory, names, numbers, source.has_positional_names, generator)
        return True
    assert any(text in cause for text in CAUSES), f"{cause}: {case}"
    assert case.id_style != "barcodes" or not (is_listed.all() or exclusions), (cause, case)
    return False


def test_each_cell_gets_its_own_fields_or_the_join_is_refused(tmp_path):
    counts = Counter()
    for seed in range(CASE_COUNT):
        case = draw_case(generator := np.random.default_rng(seed))
        with tempfile.TemporaryDirectory(dir=tmp_path) as directory:
            counts[case.id_style, check_case(Path(directory), case, generator)] += 1
    assert all(counts[style, is_joined] >= 5 for style in ID_STYLES for is_joined in (False, True)), counts
