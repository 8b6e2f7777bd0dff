"""Expands received profiles to the receiver's cells. An export repeats it, so its arithmetic is part of the format."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, list_ranges
from fedmatch.errors import InputError
from fedmatch.numerics.elementary import compute_exponential
from fedmatch.numerics.linear_algebra import sum_rows
from fedmatch.numerics.vectors import normalize_rows, transform_rows
from fedmatch.protocol.releases import MAX_GENE_COUNT, ReleaseContent
from fedmatch.releases.gene_quality import WITHHELD_QUALITY, assess_gene
from fedmatch.releases.genes import choose_column_names
from fedmatch.releases.interfaces import Imputer, ReleasedFields
from fedmatch.releases.selection import ALL_FEATURES

_SHARPNESS = 6
"""A cell weights a population by its pair count times `exp(_SHARPNESS * cosine)`."""
_CELLS_PER_CHUNK = 2048


def _average_profiles(arrays: Arrays, profiles: Array, positions: Array) -> Array:
    """Return float32[column, position] for the float32[population, column] `profiles`."""
    cosines = transform_rows(normalize_rows(positions), arrays["directions"].T)
    weights = compute_exponential(_SHARPNESS * cosines) * arrays["pair_counts"].astype(np.float32)
    return transform_rows(profiles.T, weights.T) / sum_rows(weights).astype(np.float32)


def _sharpen_profiles(arrays: Arrays, profiles: Array) -> Array:
    """Add to each population what the averaging takes from it, without going below a feature's lowest mean."""
    return np.maximum(2 * profiles - _average_profiles(arrays, profiles, arrays["directions"]).T, profiles.min(axis=0))


def _impute_values(arrays: Arrays, profiles: Array, pairs: Array, embedding: Array) -> Array:
    """Return float32[cell, column]; NaN if a cell is unmatched."""
    values = np.empty((profiles.shape[1], len(pairs)), np.float32)
    for cells in list_ranges(len(pairs), _CELLS_PER_CHUNK):
        values[:, cells] = np.where(pairs[cells] < 0, np.nan, _average_profiles(arrays, profiles, embedding[cells]))
    return values.T


def add_columns(
    content: ReleaseContent,
    find_features: Callable[[str], list[str]],
    features: Sequence[str],
    feature_sets: Sequence[tuple[str, Sequence[str]]],
    fields: ReleasedFields,
) -> None:
    """Add a column for each of `features` that `fields` lacks, and one with the mean of each of `feature_sets`.

    `find_features` returns the names in `content` that another spelling denotes.
    """
    arrays, indices = decode_arrays(content.arrays), {name: index for index, name in enumerate(content.feature_names)}
    bits, steps = arrays["is_suppressed"], arrays["predictabilities"].astype(int)
    fields.profile_qualities = {name: assess_gene(False, bits[i], steps[i]) for name, i in indices.items()}
    if ALL_FEATURES in features:
        features = [*(name for name in features if name != ALL_FEATURES), *indices]
    groups = {name: [name] for name in features if name not in fields.gene_qualities}
    for set_name, members in feature_sets:
        if set_name in groups or set_name in fields.gene_qualities:
            raise InputError(f"the gene set {set_name!r} has the name of an imputed gene; rename it")
        groups[set_name] = list(members)
    names = choose_column_names([*fields.gene_qualities, *groups])[len(fields.gene_qualities) :]
    sharpened = _sharpen_profiles(arrays, arrays["profiles"].astype(np.float32))
    profiles, set_names = np.full((len(arrays["profiles"]), len(names)), np.nan, np.float32), dict(feature_sets)
    for column, (name, (group_name, members)) in enumerate(zip(names, groups.items(), strict=True)):
        found = {member: [member] if member in indices else find_features(member) for member in members}
        if group_name in set_names:
            fields.missing_set_members[name] = [member for member in members if not found[member]]
        fields.gene_qualities[name] = WITHHELD_QUALITY
        if columns := sorted({indices[matches[0]] for matches in found.values() if matches}):
            profiles[:, column] = sum_rows(sharpened[:, columns]) / len(columns)
            is_suppressed, step_count = 2 * bits[columns].sum() > len(columns), steps[columns].sum() // len(columns)
            fields.add_quality(name, assess_gene(False, is_suppressed, step_count), content.version)
    for batch in list_ranges(len(names), MAX_GENE_COUNT):
        fields.imputers.append(Imputer(names[batch], partial(_impute_values, arrays, profiles[:, batch])))
