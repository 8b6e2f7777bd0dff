"""The four kinds of tables give one result, however a spreadsheet or Windows has saved them."""

import csv
import io

import pytest

from fedmatch.datasets.sources.panel import read_panel
from fedmatch.datasets.sources.samples import collect_samples
from fedmatch.links.resolve import read_links
from tests.datasets.sources.reading import read_contents

TABLES = {
    "cells": (read_contents, [["CellID", "CD3", "CD4"], ["Zürich 1", "1", "20"], ["Bern, 2", "3", "40"]]),
    "links": (read_links, [["protein", "gene"], ["Opal 520", "CD8A"], ["CD3 µ", "CD3D, CD3E"]]),
    "panel": (read_panel, [["column", "role", "marker"], ["Dye 2", "marker", "CD8"], ["Fläche, µm", "annotation", ""]]),
    "samples": (
        lambda path: collect_samples([], path),
        [["file", "donor", "group"], ["a.csv", "Müller", "no drug"], ["b.csv", "P2", "a, b"]],
    ),
}


def encode_rows(rows, encoding="utf-8", **dialect):
    csv.writer(text := io.StringIO(), **{"lineterminator": "\n"} | dialect).writerows(rows)
    return text.getvalue().encode(encoding)


VARIANTS = {
    "CSV UTF-8": lambda rows: encode_rows(rows, "utf-8-sig", lineterminator="\r\n"),
    "Western CSV with semicolons": lambda rows: encode_rows(rows, "cp1252", delimiter=";", lineterminator="\r\n"),
    "Unicode text": lambda rows: encode_rows(rows, "utf-16", delimiter="\t", lineterminator="\r\n"),
    "Macintosh line ends": lambda rows: encode_rows(rows, lineterminator="\r"),
    "quoted fields": lambda rows: encode_rows(rows, quoting=csv.QUOTE_ALL),
    "separator line": lambda rows: b"sep=;\n" + encode_rows(rows, delimiter=";"),
    "title and empty rows": lambda rows: encode_rows([["Study 7"], [], *rows, [""] * len(rows[0])]),
    "empty last column": lambda rows: encode_rows([*row, ""] for row in rows),
    "padded fields": lambda rows: encode_rows([f" {field} " for field in row] for row in rows),
    "no-break spaces": lambda rows: encode_rows([field.replace(" ", "\xa0") for field in row] for row in rows),
}


@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize("kind", TABLES)
def test_table_is_read_however_it_was_saved(tmp_path, kind, variant):
    (read_table, rows), path = TABLES[kind], tmp_path / "table.csv"
    path.write_bytes(encode_rows(rows))
    expected = read_table(path)
    path.write_bytes(VARIANTS[variant](rows))
    assert read_table(path) == expected
