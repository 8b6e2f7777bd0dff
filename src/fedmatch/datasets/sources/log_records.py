"""Decides whether uns["log1p"] describes X. scanpy writes the same record for X, a layer and an element of obsm.

All arrays are samples with the same rows.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache

import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.datasets.sources.scale import has_log_range

_MAX_AFFINE_ERROR = 1e-5
"""Of 1 minus a correlation. It allows for values that were rounded to float16."""
_USUAL_TOTALS = 1e2, 1e3, 1e4, 1e6
_MAX_CORRECTED_COLUMN_COUNT = 32
_MIN_DEGREES_OF_FREEDOM = 5
_COMPUTED_OBSM_KEY = re.compile(r"pca|umap|tsne|draw_graph|diffmap|spatial|_imputed$", re.IGNORECASE)


def is_measurement_key(key: str) -> bool:
    """Whether the element `key` of obsm is no embedding, position or imputation, of which nobody takes logarithms."""
    return _COMPUTED_OBSM_KEY.search(key) is None


def _convert_to_finite(values: Array) -> Array:
    return np.asarray(np.nan_to_num(values.astype(float), posinf=0, neginf=0))


def _find_unclipped_values(first: Array, second: Array) -> Array:
    is_inner = np.ones(first.shape, bool)
    for values in (first, second):
        is_inner &= (values > values.min(axis=0)) & (values < values.max(axis=0))
    return is_inner


def _are_affine(first: Array, second: Array) -> bool:
    """Whether each column of `second` is a linear function of that of `first`, except where either was clipped."""
    is_inner = _find_unclipped_values(first, second)
    counts = is_inner.sum(axis=0)
    x, y = (is_inner * (values - (values * is_inner).sum(axis=0) / np.maximum(counts, 1)) for values in (first, second))
    norms = np.sqrt((x * x).sum(axis=0) * (y * y).sum(axis=0))
    is_tested = (counts > 2) & (norms > 0)
    return bool(is_tested.any() and ((x * y).sum(axis=0) >= (1 - _MAX_AFFINE_ERROR) * norms)[is_tested].all())


def _generate_logarithms(layer: Array) -> Iterator[Array]:
    """Yield the logarithm of `layer`, and that after `normalize_total`, whose default total a sample only estimates."""
    if layer.min() > -1:
        yield np.log1p(layer)
    if layer.min() >= 0 and layer.any():
        totals = layer.sum(axis=1, keepdims=True)
        for total in (*_USUAL_TOTALS, *np.median(totals[totals > 0]) * np.geomspace(0.8, 1.25, 45)):
            yield np.log1p(layer * (total / np.where(totals > 0, totals, 1)))


def _are_affine_in_groups(first: Array, second: Array, groups: Array, design: Array) -> bool:
    """Like `_are_affine` within each of `groups`, after the columns of `design` are regressed out of both."""
    is_inner, tested_count = _find_unclipped_values(first, second), 0
    columns = np.argsort(-is_inner.sum(axis=0))[:_MAX_CORRECTED_COLUMN_COUNT]
    for column in columns:
        for group in np.unique(groups):
            rows = np.flatnonzero(is_inner[:, column] & (groups == group))
            pairs = np.unique(np.column_stack([first[rows, column], second[rows, column], design[rows]]), axis=0)
            if len(pairs) <= design.shape[1] + _MIN_DEGREES_OF_FREEDOM:
                continue
            values, covariates = pairs[:, :2], pairs[:, 2:]
            x, y = (values - covariates @ np.linalg.lstsq(covariates, values, rcond=None)[0]).T
            if x @ y <= (1 - _MAX_AFFINE_ERROR) * np.sqrt((x @ x) * (y @ y)):
                return False
            tested_count += len(rows)
    return bool(2 * tested_count > is_inner[:, columns].sum())


def _is_corrected_copy(layer: Array, values: Array, annotations: Sequence[pd.Series]) -> bool:
    """Whether `values` are `layer` after `regress_out` or `combat` with some of `annotations`, and any scaling."""
    numbers = [item.to_numpy(float, na_value=0) for item in annotations if item.dtype.kind in "biuf"]
    design = _convert_to_finite(np.column_stack([np.ones(len(layer)), *numbers]))
    design /= np.maximum(np.abs(design).max(axis=0), np.finfo(float).tiny)
    groupings = [np.zeros(len(layer), int), *(item.factorize()[0] for item in annotations)]
    return any(
        _are_affine_in_groups(layer, values, groups, covariates)
        for groups in groupings
        if _MIN_DEGREES_OF_FREEDOM * groups.max() < len(groups)
        for covariates in (design[:, :1], design)
    )


def _may_be_logarithms(element: Array) -> bool:
    """Signed values are scores, and rows with a total of 1 are proportions."""
    element = _convert_to_finite(element)
    return has_log_range(element) and bool(element.min() >= 0) and not np.allclose(element.sum(axis=1), 1, atol=1e-3)


def is_log_record_of(
    values: Array, layers: Iterable[Array], obsm: Iterable[Array], read_annotations: Callable[[], Sequence[pd.Series]]
) -> bool:
    """Whether `values` are the logarithm of one of `layers`, or the record can describe no other matrix alone."""
    values, read_annotations = _convert_to_finite(values), cache(read_annotations)
    others = [layer for layer in map(_convert_to_finite, layers) if not _are_affine(layer, values)]
    candidates = [layer for layer in others if has_log_range(layer)]
    has_obsm_candidate = any(map(_may_be_logarithms, obsm))
    if not (candidates or has_obsm_candidate):
        return True
    if any(_are_affine(logarithms, values) for layer in others for logarithms in _generate_logarithms(layer)):
        return True
    return not has_obsm_candidate and all(_is_corrected_copy(item, values, read_annotations()) for item in candidates)
