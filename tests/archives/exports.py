"""Compares an export or a listing with the one that an archived release gave."""

import json

import numpy as np
import pandas as pd

from tests.system.commands import run_command


def assert_same_export(actual, expected):
    """Every field of `expected` must have the same bytes in `actual`, which may have further fields."""
    pd.testing.assert_frame_equal(
        actual.obs[expected.obs.columns], expected.obs, check_exact=True, check_index_type=False
    )
    for name, values in expected.obsm.items():
        if isinstance(values, pd.DataFrame):
            assert actual.obsm[name].columns.tolist() == values.columns.tolist()
        np.testing.assert_array_equal(np.asarray(actual.obsm[name]), np.asarray(values), strict=True)
    for name, value in expected.uns["match"].items():
        if isinstance(value, pd.DataFrame):
            assert actual.uns["match"][name].to_json() == value.to_json()
        else:
            np.testing.assert_array_equal(actual.uns["match"][name], value)


def parse_rows(text):
    """Omit `submitted_at`, which is in local time, and `problem`, which says that an old dataset is outdated."""
    rows = json.loads(text) if text.startswith("[") else map(json.loads, text.splitlines())
    return [{name: value for name, value in row.items() if name not in ("submitted_at", "problem")} for row in rows]


def assert_same_listing(archive, listing, site):
    expected = parse_rows((archive.directory / "expected" / f"{listing}-{site}.json").read_text())
    actual = parse_rows(run_command("site", listing, "--directory", archive.get_node_directory(site), "--json").stdout)
    assert len(actual) >= len(expected) > 0
    assert [{name: row[name] for name in fields} for row, fields in zip(actual, expected, strict=False)] == expected
