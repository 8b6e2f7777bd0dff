import re
import shlex

import numpy as np
import pytest

from fedmatch.cli.source_options import create_source_options
from fedmatch.datasets.preparation.donors import read_donors
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError
from tests.datasets.sources.writing import CELL_COUNT, MARKERS, draw_intensities, write_table


def read_donor_names(directory, values, column="donor", exclusions=()):
    path = write_table(directory, draw_intensities(MARKERS).assign(**{column: np.resize(values, CELL_COUNT)}))
    with open_source(path, "protein", create_source_options(exclusions=exclusions)) as source:
        return list(read_donors(source, column)[1])


@pytest.mark.parametrize(
    ("donors", "placeholders"),
    [
        (["donor0", "donor1"], ["doublet", "unassigned"]),
        (["HTO-A", "HTO-B"], ["HTO-A_HTO-B", "Negative"]),
        (["0", "1"], ["0/1", "1/0", "-1"]),
        (["CMO301", "CMO302"], ["Blank", "Multiplet", "CMO301|CMO302"]),
        (["P1", "P2"], ["P1,P2", "AMB", "?", "Not assigned", "unknown_donor", "n.d."]),
    ],
)
def test_placeholders_are_refused_with_the_option_that_excludes_them(tmp_path, donors, placeholders):
    with pytest.raises(InputError, match="no single donor") as error:
        read_donor_names(tmp_path, donors + placeholders)
    exclusions = shlex.split(re.search("--exclude (.*)", str(error.value))[1])
    assert read_donor_names(tmp_path, donors + placeholders, exclusions=exclusions) == donors


@pytest.mark.parametrize(("column", "value_count"), [("donor", CELL_COUNT), ("donor", 100), ("cell_type", 8)])
def test_column_that_describes_cells_is_refused(tmp_path, column, value_count):
    with pytest.raises(InputError, match=f"rather than donors: it has {value_count} values"):
        read_donor_names(tmp_path, [f"c{index}" for index in range(value_count)], column)


@pytest.mark.parametrize("values", [("P01", "p01"), ("P01", "P1"), ("HD-3", "HD_3"), ("7", "7.0")])
def test_two_spellings_of_a_donor_are_refused(tmp_path, values):
    with pytest.raises(InputError, match=f"{values[0]!r} and {values[1]!r}"):
        read_donor_names(tmp_path, ["Q", *values])


def test_similar_donors_are_accepted(tmp_path):
    donors = ["P1", "P10", "P1a", "1-11", "11-1", "1.1", "1.10", "HIV+", "HIV-", "NA12878", "ND3", "HIV negative 2"]
    assert read_donor_names(tmp_path, donors) == sorted(donors)
