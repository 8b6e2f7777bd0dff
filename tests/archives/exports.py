"""Compares an export with the one that an archived release gave."""

import numpy as np
import pandas as pd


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
