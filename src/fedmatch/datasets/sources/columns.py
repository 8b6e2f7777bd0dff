"""The role of each column of a cell table, from the header conventions of segmentation software."""

import re
from collections.abc import Sequence
from typing import NamedTuple, get_args

from fedmatch.datasets.sources.base import Compartment, SourceOptions
from fedmatch.errors import InputError
from fedmatch.links.table import get_marker

_COMPARTMENTS = {
    "cell": "cell",
    "cellmask": "cell",
    "entirecell": "cell",
    "wholecell": "cell",
    "nucleus": "nucleus",
    "nuclei": "nucleus",
    "nucleimask": "nucleus",
    "nuclear": "nucleus",
    "cytoplasm": "cytoplasm",
    "cytomask": "cytoplasm",
    "membrane": "membrane",
}
_LOCATION_STATISTICS = ("mean", "meanintensity", "intensity", "median", "medianintensity")
_OTHER_STATISTICS = ("min", "max", "sum", "total", "variance", "range", "stddev", "stdev", "std")
_QUALIFIER = "|".join(
    [r"(?:entire|whole)[\W_]cell", r"std[\W_]dev", *_COMPARTMENTS, *_LOCATION_STATISTICS, *_OTHER_STATISTICS]
)
_LEADING_QUALIFIER = re.compile(rf"(?P<word>{_QUALIFIER})[\s:._]+(?P<rest>.+)", re.IGNORECASE)
_TRAILING_QUALIFIER = re.compile(rf"(?P<rest>.+?)[\s:._]+(?P<word>{_QUALIFIER})\.*", re.IGNORECASE)
_INFORM_UNIT = re.compile(r"(?<=\w)[\W_]+((normalized|raw)[\W_]counts|optical[\W_]density).*", re.IGNORECASE)
_CODEX_CYCLE = re.compile(r"^cyc\d+_ch\d+[:.]|[:.]cyc_\d+_ch_\d+$", re.IGNORECASE)
_MIN_MEASURED_MARKERS = 3

_ANNOTATION_WORD = re.compile(
    r"area|perimeter|length|width|height|diameter|radius|axis|eccentricity|solidity|extent|orientation|circularity|"
    r"roundness|compactness|convexity|elongation|caliper|size|volume|ratio|density|distance|centroid|position|bbox|"
    r"homogeneity|id|index|number|labels?|class|classification|clusters?|leiden|louvain|phenograph|phenotype|type|"
    r"celltype|annotation|sample|patient|donor|subject|batch|slide|image|imageid|region|roi|fov|tile|core|tissue|"
    r"group|condition|age|sex|year|date|score|confidence|probability|positive|positivity|completeness|neighbou?rs?|"
    r"neighbou?rhood|count|counts|pct|percent|(umap|tsne|pca)\d*|pc\d+|unnamed|cellid|cells|[xy](min|max)"
)
_ID_COLUMNS = (
    r"cell ?ids?|cell id cell id",
    r"object ?id|object ?number|object",
    r"cell (name|label|barcode|index|number)|barcodes?|cell",
    r"id|index level 0",
    r"|unnamed 0|index",
)
_FIELD_COLUMN = re.compile(
    r"(image|sample|slide|region|roi|fov|tile|core|point|file|field|analysis region)( ?(id|name|number|num|location))?"
    r"|region region"
)
# {0} stands for the axis letter and {1} for scikit-image's axis number, in order of preference.
_COORDINATE_COLUMNS = (
    (r"(cell )?(centroid|center|centre) ?{0}( global)?( \w\w?| pixels| microns)?",),
    (r"{0} (centroid|center|centre|coord|coordinate|position|pos|um|px|global px|{0})",),
    (r"(cell|pos|position|spatial|global|location center|area shape center) {0}( position)?",),
    (r"{0}",),
    (r"centroid {1}",),
    (r"{0} ?min", r"{0} ?max"),
)


class Columns(NamedTuple):
    features: dict[int, str]
    """The marker or gene name of each column that, by its name, holds one."""
    unused_measurements: set[int]
    """Other statistics and compartments of the markers."""
    measurement: str | None
    """The compartments and statistics used, if the header names any."""
    cell_id: int | None
    fields: list[int]
    """Columns that identify the image or field of view."""
    coordinates: list[list[int]]
    """For x and y, the columns whose mean is the coordinate; empty if there are none."""


class _Measurement(NamedTuple):
    marker: str
    compartment: str | None
    statistic: str | None


def _normalize_name(name: str) -> str:
    """Return the lower-case words of `name`, separated by spaces."""
    return " ".join(re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z]{2})(?=[A-Z])", " ", name).lower()))


def _find_column(normalized_names: Sequence[str], pattern: str) -> int | None:
    return next((index for index, name in enumerate(normalized_names) if re.fullmatch(pattern, name)), None)


def find_coordinate_columns(names: Sequence[str]) -> list[list[int]]:
    normalized_names = [_normalize_name(name) for name in names]
    for patterns in _COORDINATE_COLUMNS:
        axes = [
            [
                index
                for pattern in patterns
                if (index := _find_column(normalized_names, pattern.format(*axis))) is not None
            ]
            for axis in (("x", 1), ("y", 0))
        ]
        if all(len(axis) == len(patterns) for axis in axes):
            return axes
    return []


def _is_annotation(name: str) -> bool:
    words = _normalize_name(name).split()
    is_axis = not words or (not {"x", "y", "z"}.isdisjoint(words) and not any(map(str.isdigit, name)))
    return (is_axis or any(map(_ANNOTATION_WORD.fullmatch, words))) and get_marker(name) is None


def _parse_measurement(name: str) -> _Measurement:
    """Split names such as "CD3: Cell: Mean", "Nucleus CD3 Mean (Normalized Counts)" and "CD3_cellMask"."""
    marker, words = _CODEX_CYCLE.sub("", _INFORM_UNIT.sub("", name)), []
    while match := _TRAILING_QUALIFIER.fullmatch(marker) or _LEADING_QUALIFIER.fullmatch(marker):
        marker = match["rest"]
        words.append(re.sub(r"[\W_]", "", match["word"].lower()))
    compartment = next((_COMPARTMENTS[word] for word in words if word in _COMPARTMENTS), None)
    statistics = [word for word in words if word not in _COMPARTMENTS]
    # "Max Intensity" is a maximum.
    return _Measurement(marker, compartment, min(statistics, key=lambda word: word == "intensity", default=None))


def _select_measurements(candidates: dict[int, _Measurement], compartment: Compartment | None) -> list[int]:
    """Return the best columns of each marker: the mean before the median, the whole cell before its parts."""
    compartments: list[str | None] = [compartment] if compartment else [None, *get_args(Compartment)]
    statistics = [*_LOCATION_STATISTICS, None]
    ranks = {
        index: (compartments.index(measurement.compartment), statistics.index(measurement.statistic))
        for index, measurement in candidates.items()
        if measurement.compartment in compartments and measurement.statistic in statistics
    }
    if compartment and not ranks:
        raise InputError(f"it has no measurements of the compartment {compartment!r}")
    best_ranks = {candidates[index].marker: ranks[index] for index in sorted(ranks, key=ranks.__getitem__)[::-1]}
    return [index for index, rank in ranks.items() if rank == best_ranks[candidates[index].marker]]


def _find_id_column(names: Sequence[str], normalized_names: Sequence[str], id_column: str | None) -> int | None:
    if id_column is None:
        indices = (_find_column(normalized_names, pattern) for pattern in _ID_COLUMNS)
        # An unnamed column is an index only in first position; elsewhere it results from a trailing delimiter.
        return next((index for index in indices if index is not None and (names[index] or index == 0)), None)
    if id_column not in names:
        raise InputError(f"it has no id column {id_column!r}")
    return names.index(id_column)


def classify_columns(names: Sequence[str], options: SourceOptions) -> Columns:
    normalized_names = [_normalize_name(name) for name in names]
    cell_id, coordinates = _find_id_column(names, normalized_names, options.id_column), find_coordinate_columns(names)
    reserved = {cell_id, *(index for axis in coordinates for index in axis)}
    fields = [index for index, name in enumerate(normalized_names) if _FIELD_COLUMN.fullmatch(name)]
    parsed = {index: _parse_measurement(name) for index, name in enumerate(names) if index not in reserved}
    candidates = {index: value for index, value in parsed.items() if not _is_annotation(value.marker)}
    # Where markers are named with a statistic, the columns without one describe shape or classification.
    measured = {index: value for index, value in candidates.items() if value.statistic}
    measured_count = len({value.marker for value in measured.values()})
    if measured_count >= _MIN_MEASURED_MARKERS and len(measured) >= sum(get_marker(name) is not None for name in names):
        candidates = measured
    selected = _select_measurements(candidates, options.compartment)
    qualifiers = dict.fromkeys(" ".join(filter(None, candidates[index][1:])) for index in selected)
    features = {index: candidates[index].marker for index in selected}
    features |= {index: name for index, name in enumerate(names) if name in options.keep_features}
    return Columns(
        dict(sorted(features.items())),
        {index for index, value in candidates.items() if value.marker != names[index]} - features.keys(),
        ", ".join(filter(None, qualifiers)) or None,
        cell_id,
        [index for index in fields if index != cell_id],
        coordinates,
    )
