"""A source that release 0.3.0 read differently is read as it was then, or refused with the cause."""

import msgspec
import numpy as np
import pytest

from fedmatch.datasets.sources.base import Exclusion, Interpretation
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files, read_dense
from tests.datasets.sources.test_fcs_misreads import SIGNALS, SPILLOVER, write_events
from tests.datasets.sources.test_several_files import VALUES, write_halo_table
from tests.datasets.sources.writing import MARKERS, create_anndata, write_h5ad, write_matrix_market, write_table


def open_as_before(paths, features=None, roles=None, choices=None, **options):
    """Open `paths` with an interpretation that has only the fields which release 0.3.0 stored."""
    fields = {
        "features": features or dict(zip(MARKERS, MARKERS, strict=True)),
        "roles": roles or {},
        "field_columns": [],
        "file_choices": [choices or {}] * len(paths),
    }
    return open_files(paths, stored=msgspec.convert(fields, Interpretation), **options)


def test_first_file_still_names_the_dyes(tmp_path):
    paths = [write_halo_table(tmp_path, "a.csv", MARKERS), write_halo_table(tmp_path, "b.csv", MARKERS[::-1])]
    features = {f"Dye {index + 1} Cell Intensity": name for index, name in enumerate(MARKERS)}
    with open_as_before(paths, features) as source:
        np.testing.assert_array_equal(read_dense(source, 300), np.vstack([VALUES, VALUES[MARKERS[::-1]]]))


def test_cells_keep_their_row_numbers(tmp_path):
    second = VALUES[:3].assign(**{"Cell ID": [7, 8, 9]})
    second.loc[1, MARKERS] = np.nan
    paths = [
        write_table(tmp_path, VALUES[:1].assign(CellID=5), name="a.csv"),
        write_table(tmp_path, second, name="b.csv"),
    ]
    with open_as_before(paths, roles={"CellID": "id"}) as source:
        assert source.read_cell_names().to_pylist() == ["a_5", "b_0", "b_1"]


def test_exclusion_still_ignores_letter_case(tmp_path):
    path = write_table(tmp_path, VALUES[:3].assign(cluster=["b", "B", "T"]))
    with open_as_before([path], exclusions=(Exclusion("cluster", ("b",)),)) as source:
        assert source.cell_count == 1


def test_lists_keep_their_columns(tmp_path):
    lists = {"genes.csv": '"","x"\n1,CD3E\n2,CD4\n', "barcodes.csv": '"","x"\n1,a\n2,b\n3,c\n'}
    write_matrix_market(tmp_path, np.ones((3, 2)), lists)
    with open_as_before([tmp_path], {"CD3E": "CD3E", "CD4": "CD4"}, side="rna") as source:
        assert source.read_cell_names().to_pylist() == ["1", "2", "3"]


def test_skipped_spillover_matrix_stays_skipped(tmp_path):
    with open_as_before([write_events(tmp_path, SIGNALS @ SPILLOVER, MARKERS)]) as source:
        np.testing.assert_allclose(read_dense(source, 500), SIGNALS @ SPILLOVER, atol=0.05)


def test_labels_that_were_split_or_merged_are_refused(tmp_path):
    paths = [write_table(tmp_path, VALUES.assign(cluster=value), name=f"{value}.csv") for value in (1, 1.0)]
    with open_as_before(paths) as source, pytest.raises(InputError, match=r"as 1 and 1\.0.*prepare it again"):
        source.read_column("cluster")
    path = write_h5ad(tmp_path, create_anndata(VALUES.assign(donor=20240101)))
    with (
        open_as_before([path], roles={"donor": "annotation"}, choices={"matrix": "X", "names": ""}) as source,
        pytest.raises(InputError, match=r"rounded .* 'donor'.*prepare it again"),
    ):
        source.read_column("donor")


@pytest.mark.parametrize("spellings", [(["True", "False"], ["TRUE", "FALSE"]), (["1", "0"], ["1.0", "0.0"])])
def test_exclusion_still_matches_every_spelling(tmp_path, spellings):
    paths = [
        write_table(tmp_path, VALUES[:2].assign(doublet=values), name=f"{index}.csv")
        for index, values in enumerate(spellings)
    ]
    with open_as_before(paths, exclusions=(Exclusion("doublet", (spellings[0][0],)),)) as source:
        assert source.read_cell_names().to_pylist() == ["0_1", "1_1"]
