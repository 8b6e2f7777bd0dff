"""Ordinary files that are still misread."""

import pytest

from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, draw_intensities, write_table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="quotes are trimmed from both ends of a text field")
def test_text_keeps_its_final_quote(tmp_path):
    table = draw_intensities(MARKERS)
    names = [f'cell "{index}"' for index in range(len(table))]
    assert read_contents(write_table(tmp_path, table.assign(cell_id=names)), "protein")["names"] == names
