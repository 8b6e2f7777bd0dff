"""An export replaces no file of a source, and omits no notice."""

import anndata
import h5py
import numpy as np
import pandas as pd
import pytest
import scipy.io
import scipy.sparse

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.base import Sample, SourceOptions
from fedmatch.errors import InputError
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.export import export_result
from tests.archives.archive import extract_archive
from tests.site.sites import create_site
from tests.system.commands import run_command

GENES = [f"GENE{index}" for index in range(300)]
COUNTS = pd.DataFrame(np.random.default_rng(0).poisson(5, (600, 300)), [f"c{row}" for row in range(600)], GENES)


def write_batches(directory):
    for index in range(2):
        COUNTS[index::2].to_csv(directory / f"{index}.csv", index_label="cell")
    return directory / "1.csv", SourceOptions(samples=(Sample("0.csv", "a"), Sample("1.csv", "b")))


def write_matrix_market(directory):
    scipy.io.mmwrite(directory / "count_matrix.mtx", scipy.sparse.coo_matrix(COUNTS))
    pd.DataFrame({"gene_id": GENES, "gene_name": GENES}).to_csv(directory / "all_genes.csv", index=False)
    pd.DataFrame({"bc_wells": COUNTS.index, "sample": "a"}).to_csv(directory / "cell_metadata.csv", index=False)
    return directory / "cell_metadata.csv", SourceOptions()


@pytest.mark.parametrize("write_source", [write_batches, write_matrix_market])
def test_file_of_a_source_is_not_an_output(tmp_path, write_source):
    layout, directory = create_site(tmp_path), tmp_path / "source"
    directory.mkdir()
    path, source_options = write_source(directory)
    options = PrepareOptions("rna", source=source_options, min_metacell_donors=1)
    register_dataset(layout, "blood", str(directory), options, thread_count=1)
    (tmp_path / "link").symlink_to(directory)
    for output_path in (path, tmp_path / "link" / path.name):
        with pytest.raises(InputError, match="would overwrite the source of dataset blood"):
            export_result(layout.directory, "0" * 24, output_path, force=True)


def test_csv_export_prints_the_notice_of_a_withdrawal(tmp_path):
    archive = extract_archive(tmp_path, "0.3.0")
    warnings = export_result(archive.get_node_directory("protein"), archive.run_ids["withdrawn"], tmp_path / "a.csv")
    assert any("withdr" in warning for warning in warnings)


def test_csv_export_replaces_only_an_export_or_an_empty_file(tmp_path):
    archive, path = extract_archive(tmp_path, "0.3.0"), tmp_path / "sheet.csv"
    arguments = archive.get_node_directory("protein"), archive.run_ids["released"], path
    path.write_text(sheet := "file,donor\n0.csv,a\n")
    with pytest.raises(InputError, match="not an unchanged earlier output"):
        export_result(*arguments)
    assert path.read_text() == sheet
    path.write_text("")
    for _ in range(2):
        export_result(*arguments)
    assert "match_pair" in pd.read_csv(path)


@pytest.mark.parametrize("name", ["reviewed", "match_reviewed", "match_label_reviewed"])
@pytest.mark.parametrize("element", ["csv", "parquet", "obs", "obsm", "uns"])
def test_export_keeps_an_earlier_export_with_added_fields(tmp_path, element, name):
    archive = extract_archive(tmp_path, "0.3.0")
    path = tmp_path / f"result.{element if element in ('csv', 'parquet') else 'h5ad'}"
    arguments = archive.get_node_directory("protein"), archive.run_ids["released"], path
    for _ in range(2):
        export_result(*arguments)
    if element == "csv":
        pd.read_csv(path).assign(**{name: 1}).to_csv(path, index=False)
    elif element == "parquet":
        pd.read_parquet(path).assign(**{name: 1}).to_parquet(path)
    else:
        cells = anndata.read_h5ad(path)
        getattr(cells, element)[name] = cells.obs["match_score"].to_numpy()
        cells.write_h5ad(path)
    content = path.read_bytes()
    with pytest.raises(InputError, match="not an unchanged earlier output"):
        export_result(*arguments)
    assert path.read_bytes() == content


def test_export_keeps_a_table_of_coordinates(tmp_path):
    archive, path = extract_archive(tmp_path, "0.3.0"), tmp_path / "coordinates.parquet"
    pd.DataFrame({"cell": ["a"], "x": [1.0], "y": [2.0]}).to_parquet(path)
    with pytest.raises(InputError, match="not an unchanged earlier output"):
        export_result(archive.get_node_directory("protein"), archive.run_ids["released"], path)
    assert list(pd.read_parquet(path)) == ["cell", "x", "y"]


@pytest.mark.parametrize("suffix", ["csv", "h5ad"])
def test_export_with_an_edited_value_is_replaced_only_with_force(tmp_path, suffix):
    archive, path = extract_archive(tmp_path, "0.3.0"), tmp_path / f"result.{suffix}"
    arguments = "site", "export", archive.run_ids["released"], "--directory", archive.get_node_directory("protein")
    run_command(*arguments, "--output", path)
    exported = path.read_bytes()
    if suffix == "csv":
        path.write_bytes(exported.replace(b"pivot", b"other", 1))
    else:
        with h5py.File(path, "a") as file:
            file["obs/match_pair"][0] += 1
    edited = path.read_bytes()
    assert "--force" in run_command(*arguments, "--output", path, expected_code=2).stderr
    assert path.read_bytes() == edited != exported
    run_command(*arguments, "--output", path, "--force")
    assert path.read_bytes() == exported
