"""Each cell keeps its own name, values and coordinates."""

import h5py
import numpy as np
import pandas as pd
import pyarrow.compute as pc
import pyarrow.parquet
import pytest
import scipy.io
from anndata.io import write_elem
from msgspec.structs import replace
from scipy.sparse import csr_matrix

from fedmatch.datasets.sources.samples import collect_samples
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files, read_contents, read_dense
from tests.datasets.sources.test_fcs import write_segments
from tests.datasets.sources.writing import (
    CELL_COUNT,
    MARKERS,
    create_anndata,
    draw_columns,
    draw_intensities,
    write_h5ad,
    write_matrix_market,
    write_table,
)

BARCODES = [f"cell{number}" for number in range(CELL_COUNT)]
PATIENTS = np.resize(["P1", "P2", "P3"], CELL_COUNT)
SQUARE = np.arange(1, 10).reshape(3, 3)


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ({"": BARCODES, "ID": PATIENTS}, BARCODES),
        ({"spot": BARCODES, "ID": np.resize([7, 8], CELL_COUNT)}, BARCODES),
        ({"": BARCODES, "cell": np.resize(["T", "B"], CELL_COUNT)}, BARCODES),
        ({"": range(CELL_COUNT), "ID": PATIENTS}, list(map(str, range(CELL_COUNT)))),
    ],
)
@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_repeated_column_is_no_id_beside_a_distinct_one(tmp_path, columns, expected, suffix):
    table, path = pd.DataFrame(columns).join(draw_intensities(MARKERS)), tmp_path / f"cells.{suffix}"
    getattr(table, f"to_{suffix}")(path, index=False)
    assert read_contents(path)["names"] == expected


def test_numbered_repetitions_cause_a_warning(tmp_path):
    with open_files([write_table(tmp_path, pd.DataFrame({"ID": PATIENTS}), draw_intensities(MARKERS))]) as source:
        assert source.read_cell_names()[3].as_py() == "P1-1"
        assert any("same name" in warning for warning in source.warnings)


def test_sheet_of_another_batch_does_not_annotate_files_of_the_same_name(tmp_path):
    for name in "ab":
        (tmp_path / name).mkdir()
        write_table(tmp_path / name, draw_intensities(MARKERS))
    (tmp_path / "link").symlink_to(tmp_path / "a")
    (sheet_path := tmp_path / "a/samples.csv").write_text("file,donor\ncells.csv,P1\n")
    with pytest.raises(InputError, match=r"no row for .*b/cells\.csv"):
        collect_samples([tmp_path / "b/cells.csv"], sheet_path)
    assert collect_samples([tmp_path / "link/cells.csv"], sheet_path)[1][0].annotations == {"donor": "P1"}


def write_filtered_parquet(path):
    draw_intensities(MARKERS).set_axis(pd.RangeIndex(1000, 1000 + CELL_COUNT)).to_parquet(path)
    table = pyarrow.parquet.read_table(path)
    pyarrow.parquet.write_table(table.filter(pc.greater(table["CD3"], 5)), path)
    return path


def test_range_index_of_a_filtered_parquet_file_names_no_cell(tmp_path):
    path = write_filtered_parquet(tmp_path / "cells.parquet")
    assert read_contents(path)["names"] == list(map(str, pd.read_parquet(path).index))


def test_names_of_an_image_and_an_object_keep_their_space(tmp_path):
    names = ["1 1", "1 2", "2 1"]
    path = write_matrix_market(tmp_path, SQUARE[:, :2], {"genes.tsv": "CD3E\nCD4", "barcodes.tsv": "\n".join(names)})
    assert read_contents(path, "rna")["names"] == names


def write_square_matrix(directory, matrix, name, prefix="", comment=""):
    scipy.io.mmwrite(directory / name, csr_matrix(matrix), comment, symmetry="general")
    (directory / f"{prefix}genes.tsv").write_text("CD3E\nCD4\nCD8A\n")
    (directory / f"{prefix}barcodes.tsv").write_text("AAC\nACG\nCCT\n")
    return directory / name


@pytest.mark.parametrize(("name", "prefix"), [("matrix.mtx", ""), ("P1_matrix.mtx", "P1_"), ("P1.mtx", "P1.")])
def test_square_matrix_needs_a_declared_orientation(tmp_path, name, prefix):
    path = write_square_matrix(tmp_path, SQUARE, name, prefix)
    with pytest.raises(InputError, match=f"Rename the matrix to {path.stem}.cells_x_genes.mtx if"):
        read_contents(path, "rna")
    path = path.rename(path.with_suffix(".cells_x_genes.mtx"))
    assert read_contents(path, "rna")["values"] == SQUARE.tolist()
    path.rename(str(path).replace("cells_x_genes", "genes_x_cells"))
    assert read_contents(tmp_path, "rna")["values"] == SQUARE.T.tolist()


def test_square_matrices_of_kallisto_and_cell_ranger_need_no_declaration(tmp_path):
    for name in "ab":
        (tmp_path / name).mkdir()
    paths = (
        write_square_matrix(tmp_path / "a", SQUARE, "cells_x_genes.mtx", "cells_x_genes."),
        write_square_matrix(tmp_path / "b", SQUARE.T, "matrix.mtx", comment='metadata_json: {"format_version": 2}'),
    )
    assert [read_contents(path, "rna")["values"] for path in paths] == 2 * [SQUARE.tolist()]


def write_opposite_gene_orders(directory, file_format):
    genes = pd.DataFrame({"gene_ids": [f"ENSG{number:011}" for number in range(3)]}, ["TBCE", "CD4", "TBCE"])
    values, paths = np.arange(1, 13).reshape(4, 3), []
    for name, step in (("a", 1), ("b", -1)):
        if file_format == "h5ad":
            cells = create_anndata(pd.DataFrame(values[:, ::step], columns=list("xyz")))
            cells.var = genes[::step]
            paths.append(write_h5ad(directory, cells, f"{name}.h5ad"))
        else:
            (directory / name).mkdir()
            rows = "".join(f"{gene_id}\t{symbol}\n" for symbol, gene_id in genes["gene_ids"][::step].items())
            lists = {"genes.tsv": rows, "barcodes.tsv": "\n".join(BARCODES[:4])}
            paths.append(write_matrix_market(directory / name, values[:, ::step], lists))
    return paths, values


@pytest.mark.filterwarnings("ignore:Variable names are not unique")
@pytest.mark.parametrize("file_format", ["h5ad", "mtx"])
def test_genes_with_one_symbol_are_joined_by_their_ids(tmp_path, file_format):
    paths, values = write_opposite_gene_orders(tmp_path, file_format)
    with open_files(paths, "rna") as source:
        assert read_dense(source).tolist() == 2 * values.tolist()


def write_mudata(directory, is_in_obsm=True):
    """The global rows are reversed, and start with a cell of another modality."""
    cells, rows = create_anndata(draw_intensities(MARKERS)), np.arange(CELL_COUNT + 1.0)[::-1]
    obs = pd.DataFrame({"x": rows, "y": -rows}, rows.astype(int).astype(str))
    with h5py.File(directory / "cells.h5mu", "w") as file:
        write_elem(file.create_group("mod"), "prot", cells)
        write_elem(file, "obs", obs[[]] if is_in_obsm else obs)
        write_elem(file, "obsm", {"spatial": obs.to_numpy()} if is_in_obsm else {})
    return directory / "cells.h5mu"


@pytest.mark.parametrize("is_in_obsm", [True, False])
def test_global_coordinates_of_mudata_follow_the_cell_names(tmp_path, is_in_obsm):
    coordinates = read_contents(write_mudata(tmp_path, is_in_obsm), "protein")["coordinates"]
    assert coordinates == [[row, -row] for row in range(CELL_COUNT)]


@pytest.mark.parametrize("key", ["south", "protein"])
def test_fields_of_a_result_are_no_protein_table(tmp_path, key):
    genes = ["MS4A1", "PTPRC", "ITGAM", "NCAM1", "FCGR3A", "ITGAX", *(f"LINC{number}" for number in range(50))]
    cells = create_anndata(draw_intensities(genes), **{f"{key}_pair": 0})
    cells.obsm[f"{key}_imputed"] = draw_intensities(["CD4", "CD14", "CD19"]).set_axis(cells.obs_names)
    cells.obsm[f"X_{key}"] = np.ones((CELL_COUNT, 2))
    with open_files([write_h5ad(tmp_path, cells)]) as source:
        assert source.details["matrix"] == "X"


def open_as_release_050(paths, side="protein", interpreted_paths=None, **options):
    """The interpretations of the two releases differ only in their `rules`."""
    with open_files(interpreted_paths or paths, side) as source:
        stored = source.get_interpretation()
    stored = replace(stored, file_choices=tuple(choices | {"rules": "0.5"} for choices in stored.file_choices))
    return open_files(paths, side, stored, **options)


def test_source_that_release_050_imported_is_read_as_it_was(tmp_path):
    """Lost partitions are restored from the source, and must get the same bytes."""
    path = write_table(tmp_path, draw_intensities(MARKERS), coordinates := draw_columns(["x", "y"], dtype=int))
    pd.DataFrame({"donor": range(500), "x": 0, "y": 0}).to_csv(tmp_path / "metadata.csv")
    with open_as_release_050([path], cell_metadata=str(tmp_path / "metadata.csv")) as source:
        assert list(source.read_column("donor")) == list(map(str, range(CELL_COUNT)))
        assert source.read_coordinates().tolist() == coordinates.to_numpy().tolist()
    with open_as_release_050([write_mudata(tmp_path)]) as source:
        assert source.read_coordinates() is None
    with open_as_release_050([write_filtered_parquet(tmp_path / "cells.parquet")]) as source:
        assert source.read_cell_names()[0].as_py() == "1000"
    with open_as_release_050([write_segments(tmp_path, np.zeros(6, "<f4").tobytes(), P1E="4,1")]) as source:
        assert read_dense(source)[0].tolist() == [1, 0]
    paths = [write_square_matrix(tmp_path, SQUARE, name) for name in ("matrix.mtx", "matrix.cells_x_genes.mtx")]
    with open_as_release_050(paths[:1], "rna", paths[1:]) as source:
        assert read_dense(source).tolist() == SQUARE.T.tolist()
    paths, values = write_opposite_gene_orders(tmp_path, "mtx")
    with open_as_release_050(paths, "rna") as source:
        assert read_dense(source)[4:].tolist() == values[:, ::-1].tolist()
