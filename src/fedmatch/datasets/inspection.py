"""A description of how an input file is interpreted, before it is prepared."""

import re
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.base import SourceOptions, ValueScale
from fedmatch.datasets.sources.checks import EmptyDropletsError
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.panel import ColumnReport, PanelRequiredError
from fedmatch.datasets.sources.scale import AmbiguousScaleError, infer_value_scale
from fedmatch.datasets.store.changes import detect_changes
from fedmatch.datasets.store.manifest import Origin
from fedmatch.errors import InputError
from fedmatch.links.channels import identify_channels
from fedmatch.links.resolve import select_linkable_genes
from fedmatch.protocol.spec import Side

_EXAMPLE_CELL_COUNT = 3


class Inspection(msgspec.Struct, frozen=True):
    format: str
    side: Side
    cell_count: int
    features: tuple[str, ...]
    value_scale: ValueScale | Literal["ambiguous"]
    dropped_features: dict[str, str]
    annotation_columns: tuple[str, ...]
    first_cell_names: list[str]
    has_coordinates: bool
    details: dict[str, str]
    links: dict[str, tuple[str, ...]]
    """On the protein side, the genes that the built-in table gives each marker."""
    unlinked_markers: tuple[str, ...]
    linkable_genes: list[str]
    """On the RNA side, the features that the built-in table can link."""
    warnings: tuple[str, ...]


class SourceNames(NamedTuple):
    features: tuple[str, ...]
    columns: tuple[str, ...]
    shared_labels: tuple[str, ...]
    """The label columns that exist, and in which enough cells share a value for a release."""
    filter_values: frozenset[str]
    """The values of the filter's column, if it exists."""
    cell_count: int


def read_source_names(
    path: Path, options: PrepareOptions, label_columns: Sequence[str], filter_column: str | None = None
) -> SourceNames:
    """Return the names in a file of `match`, whose --min-counts applies only to the RNA side."""
    try:
        source = open_source(path, options.side, options.source, value_scale=options.value_scale)
    except EmptyDropletsError as error:
        if options.side == "rna":
            raise
        raise InputError(str(error).rpartition(", or pass")[0]) from error
    except InputError as error:
        if options.side == "rna" and isinstance(error, PanelRequiredError):  # --panel applies to the protein file.
            raise InputError(f"{error}. Pass --rna-keep-feature for a gene, and else --rna-drop-feature") from error
        if options.side == "rna":
            error.args = (re.sub(r"--(?=(drop|keep)-feature)", "--rna-", str(error)),)
        raise
    with source:
        shared_labels = tuple(
            column
            for column in label_columns
            if column in source.column_names
            and (source.read_column(column).value_counts() >= options.min_metacell_size).any()
        )
        values = source.read_column(filter_column).categories if filter_column in source.column_names else ()
        filter_values = frozenset(map(str, values))
        return SourceNames(source.feature_names, source.column_names, shared_labels, filter_values, source.cell_count)


def _list_links(markers: Sequence[str], marker_genes: dict[str, tuple[str, ...]]) -> dict[str, tuple[str, ...]]:
    """Return the genes of each marker: the mouse's if more of the markers exist only in mice than only in humans."""
    known = {name: item.marker for name, item in zip(markers, identify_channels(markers), strict=True) if item.marker}
    is_mouse = sum(bool(marker.mouse_genes) - bool(marker.genes) for marker in known.values()) > 0
    links = {
        name: marker.get_genes("mouse" if is_mouse else "human") or marker.genes or marker.mouse_genes
        for name, marker in known.items()
    }
    links |= {name: marker_genes[name] for name in markers if name in marker_genes}
    return {name: tuple(sorted(links[name])) for name in sorted(links) if links[name]}


def inspect_source(path: Path, side: Side | None, options: SourceOptions) -> tuple[Inspection, list[ColumnReport]]:
    """Describe the source `path` and each of its columns."""
    with detect_changes(Origin(str(path), options)), open_source(path, side, options) as source:
        markers = source.feature_names if source.side == "protein" else ()
        links = _list_links(markers, options.get_marker_genes())
        value_scale: ValueScale | Literal["ambiguous"]
        scale_warnings = []
        try:
            value_scale = infer_value_scale(source)
        except AmbiguousScaleError as error:
            option = f"--value-scale {error.suggestion}"
            advice = f"{option} to `site prepare`, or --{source.side}-scale {error.suggestion} to `match`"
            value_scale, scale_warnings = "ambiguous", [str(error).replace(option, advice)]
        inspection = Inspection(
            format=source.format_name,
            side=source.side,
            cell_count=source.cell_count,
            features=source.feature_names,
            value_scale=value_scale,
            dropped_features=source.dropped_features,
            annotation_columns=source.column_names,
            first_cell_names=source.read_cell_names()[:_EXAMPLE_CELL_COUNT].to_pylist(),
            has_coordinates=source.read_coordinates() is not None,
            details=source.details,
            links=links,
            unlinked_markers=tuple(marker for marker in markers if marker not in links),
            linkable_genes=[] if markers else select_linkable_genes(source.feature_names, ()),
            warnings=(*scale_warnings, *source.warnings),
        )
        return inspection, source.describe_columns()
