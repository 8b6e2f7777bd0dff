"""Selection and naming of the features of a file, for all formats."""

import re
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.errors import InputError
from fedmatch.links.table import find_marker
from fedmatch.protocol.spec import Side

_MAX_PANEL_SIZE = 400
_FEATURE_TYPES: dict[Side, tuple[str, ...]] = {
    "rna": ("Gene Expression", "GEX"),
    "protein": ("Antibody Capture", "ADT", "Protein Expression"),
}
_CONTROL_CHANNELS = {
    reason: re.compile(rf"(?<![a-z])({pattern})(?![a-z])", re.IGNORECASE)
    for reason, pattern in {
        "nuclear stain": r"dapi|hoechst|dna|draq5|syto|sytox|iridium|intercalator|nuclei|histone[\W_]*h3|hh3",
        "blank channel": r"blank|empty|background|bckg|bkg|autofluorescence|af(?![\W_]?\d{3})|unused",
        "viability stain": r"live|dead|livedead|viability|cisplatin|zombie|7[\W_]?aad",
        "sample barcode": r"mcb|bc(?=[\W_]?\d)|barcode|hashtag|hto|cmo",
        "acquisition parameter": r"time|(event|cell)[\W_]length|beads?|^center|^offset|^width|^residual|fsc|ssc",
    }.items()
}


class FeatureSelection(NamedTuple):
    side: Side
    indices: list[int]
    names: tuple[str, ...]
    dropped: dict[str, str]
    """The reason for each name that is not used."""


def infer_side(feature_count: int) -> Side:
    return "protein" if feature_count <= _MAX_PANEL_SIZE else "rna"


def _find_control_reason(name: str) -> str | None:
    reason = next((reason for reason, pattern in _CONTROL_CHANNELS.items() if pattern.search(name)), None)
    return None if reason is None or find_marker(name) else reason


def _number_duplicates(names: Sequence[str]) -> tuple[str, ...]:
    """Append " (2)", " (3)" and so on to repeated names. Links to such a name cover all its columns."""
    unique_names: dict[str, None] = {}
    counts: Counter[str] = Counter()
    for name in names:
        candidate = name
        while candidate in unique_names:
            counts[name] += 1
            candidate = f"{name} ({counts[name] + 1})"
        unique_names[candidate] = None
    return tuple(unique_names)


def _select_type(feature_types: Sequence[str], side: Side | None) -> tuple[Side, dict[int, str]]:
    available_sides = [side for side, types in _FEATURE_TYPES.items() if not set(types).isdisjoint(feature_types)]
    side = side or available_sides[0]
    if side not in available_sides:
        raise InputError(
            f"the {side} side requires features of type {_FEATURE_TYPES[side][0]!r}, "
            f"but the file has only {', '.join(map(repr, sorted(set(feature_types))))}"
        )
    types = _FEATURE_TYPES[side]
    return side, {index: f"feature type {name}" for index, name in enumerate(feature_types) if name not in types}


def select_features(
    names: Sequence[str],
    side: Side | None,
    options: SourceOptions,
    *,
    feature_types: Sequence[str] = (),
    exclusions: dict[int, str] | None = None,
) -> FeatureSelection:
    """Select the markers or genes among `names`. `exclusions` gives format-specific reasons to drop an index."""
    if unknown_names := sorted({*options.drop_features, *options.keep_features} - set(names)):
        raise InputError(f"features to drop or keep are not in the file: {', '.join(map(repr, unknown_names))}")
    reasons = dict(exclusions or {})
    if any(name in feature_types for types in _FEATURE_TYPES.values() for name in types):
        side, other_types = _select_type(feature_types, side)
        reasons |= other_types
    side = side or infer_side(len(names))
    indices, dropped = [], {}
    for index, name in enumerate(names):
        reason = reasons.get(index) or (_find_control_reason(name) if side == "protein" else None)
        if name in options.drop_features:
            dropped[name] = "dropped on request"
        elif reason and name not in options.keep_features:
            dropped[name] = reason
        else:
            indices.append(index)
    if not indices:
        raise InputError("the matrix is empty: it has no marker or gene columns")
    return FeatureSelection(side, indices, _number_duplicates([names[index] for index in indices]), dropped)
