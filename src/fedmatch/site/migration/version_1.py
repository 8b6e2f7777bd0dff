"""The columns from which a dataset of format version 1 was prepared, so that its source can be imported.

The rules here are frozen. On the protein side, the dataset's feature names select the columns; on the RNA side, it
stores only the names of the linkable genes. version_1_markers.txt lists the normalised marker names of that version.
"""

import re
from collections.abc import Sequence
from functools import cache
from pathlib import Path

from fedmatch.datasets.sources.cell_file import CellFile, number_duplicates
from fedmatch.datasets.sources.markers import Assignment
from fedmatch.errors import InputError
from fedmatch.links.table import normalize_marker_name
from fedmatch.protocol.spec import Side

_COMPARTMENTS = {
    **dict.fromkeys(["cell", "cellmask", "entirecell", "wholecell"], "cell"),
    **dict.fromkeys(["nucleus", "nuclei", "nucleimask", "nuclear"], "nucleus"),
    **dict.fromkeys(["cytoplasm", "cytomask"], "cytoplasm"),
    "membrane": "membrane",
}
_STATISTICS = ("mean", "meanintensity", "intensity", "median", "medianintensity", None)
_OTHER_QUALIFIERS = r"(?:entire|whole)[\W_]cell|std[\W_]dev|min|max|sum|total|variance|range|stddev|stdev|std"
_QUALIFIER = "|".join([_OTHER_QUALIFIERS, *_COMPARTMENTS, *filter(None, _STATISTICS)])
_LEADING_QUALIFIER = re.compile(rf"(?P<word>{_QUALIFIER})[\s:._]+(?P<rest>.+)", re.IGNORECASE)
_TRAILING_QUALIFIER = re.compile(rf"(?P<rest>.+?)[\s:._]+(?P<word>{_QUALIFIER})\.*", re.IGNORECASE)
_UNIT = re.compile(r"(?<=\w)[\W_]+((normalized|raw)[\W_]counts|optical[\W_]density).*", re.IGNORECASE)
_CYCLE = re.compile(r"^cyc\d+_ch\d+[:.]|[:.]cyc_\d+_ch_\d+$", re.IGNORECASE)
_ANNOTATION_WORD = re.compile(
    r"area|perimeter|length|width|height|diameter|radius|axis|eccentricity|solidity|extent|orientation|circularity|"
    r"roundness|compactness|convexity|elongation|caliper|size|volume|ratio|density|distance|centroid|position|bbox|"
    r"homogeneity|id|index|number|labels?|class|classification|clusters?|leiden|louvain|phenograph|phenotype|type|"
    r"celltype|annotation|sample|patient|donor|subject|batch|slide|image|imageid|region|roi|fov|tile|core|tissue|"
    r"group|condition|age|sex|year|date|score|confidence|probability|positive|positivity|completeness|neighbou?rs?|"
    r"neighbou?rhood|count|counts|pct|percent|(umap|tsne|pca)\d*|pc\d+|unnamed|cellid|cells|[xy](min|max)"
)
_ID_COLUMN = re.compile(r"cell ?ids|object(id|number)?|cell( name| barcode)?|barcodes?")
_FEATURE_TYPES = {"rna": ("Gene Expression", "GEX"), "protein": ("Antibody Capture", "ADT", "Protein Expression")}


@cache
def _load_marker_names() -> frozenset[str]:
    return frozenset(Path(__file__).with_name("version_1_markers.txt").read_text("utf-8").split())


def _is_marker(name: str) -> bool:
    return normalize_marker_name(name) in _load_marker_names()


def _parse_header(name: str) -> tuple[str, str | None, str | None]:
    marker, words = _CYCLE.sub("", _UNIT.sub("", name)), []
    while match := _TRAILING_QUALIFIER.fullmatch(marker) or _LEADING_QUALIFIER.fullmatch(marker):
        marker = match["rest"]
        words.append(re.sub(r"[\W_]", "", match["word"].lower()))
    statistics = [word for word in words if word not in _COMPARTMENTS]
    compartment = next((_COMPARTMENTS[word] for word in words if word in _COMPARTMENTS), None)
    return marker, compartment, min(statistics, key=lambda word: word == "intensity", default=None)


def _is_annotation(name: str) -> bool:
    words = re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z]{2})(?=[A-Z])", " ", name).lower())
    is_axis = not words or (not {"x", "y", "z"}.isdisjoint(words) and not any(map(str.isdigit, name)))
    has_word = any(map(_ANNOTATION_WORD.fullmatch, words)) or _ID_COLUMN.fullmatch(" ".join(words)) is not None
    return (is_axis or has_word) and not _is_marker(name)


def _name_table_columns(file: CellFile, side: Side) -> dict[int, str]:
    """Return the best columns of each marker or gene."""
    options = file.context.options
    compartments: list[str | None] = [options.compartment] if options.compartment else [None, *_COMPARTMENTS.values()]
    parsed = {index: _parse_header(column.label) for index, column in enumerate(file.columns)}
    has_statistics = len({marker for marker, _, statistic in parsed.values() if statistic and _is_marker(marker)}) > 2
    ranks = {
        index: (has_statistics and not statistic, compartments.index(compartment), _STATISTICS.index(statistic))
        for index, (marker, compartment, statistic) in parsed.items()
        if compartment in compartments
        and statistic in _STATISTICS
        and (file.columns[index].content == "numbers" or (side == "protein" and file.columns[index].content == "index"))
        and file.columns[index].name != options.id_column
        and (side == "protein" or not _is_annotation(marker))
    }
    best_ranks = {parsed[index][0]: ranks[index] for index in sorted(ranks, key=ranks.__getitem__, reverse=True)}
    names = {index: parsed[index][0] for index, rank in ranks.items() if rank == best_ranks[parsed[index][0]]}
    kept = {index: column.name for index, column in enumerate(file.columns) if column.name in options.keep_features}
    return dict(sorted((names | kept).items()))


def classify_stored_columns(file: CellFile, side: Side, linkable_features: Sequence[str]) -> list[Assignment]:
    options, columns = file.context.options, file.columns
    names = _name_table_columns(file, side) if file.is_table else dict(enumerate(column.name for column in columns))
    has_types = any(column.feature_type in types for column in columns for types in _FEATURE_TYPES.values())
    names = {
        index: name
        for index, name in names.items()
        if name not in options.drop_features
        and (not has_types or columns[index].feature_type in _FEATURE_TYPES[side] or name in options.keep_features)
    }
    if side == "protein":
        numbered_names = zip(names, number_duplicates(list(names.values())), strict=True)
        names = {index: names[index] for index, name in numbered_names if name in linkable_features}
        if len(names) != len(linkable_features):
            raise InputError("it no longer has the features that the dataset was prepared from")
    return [
        Assignment("feature" if index in names else "annotation", names.get(index, column.name), "stored dataset")
        for index, column in enumerate(columns)
    ]
