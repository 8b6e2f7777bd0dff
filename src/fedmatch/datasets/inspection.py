"""A description of how an input file is interpreted, before it is prepared."""

from pathlib import Path
from typing import NamedTuple

import msgspec

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.base import SourceOptions, ValueScale
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.scale import infer_value_scale
from fedmatch.links.resolve import resolve_links, select_linkable_genes
from fedmatch.links.table import get_linkable_genes
from fedmatch.protocol.spec import Side

_EXAMPLE_CELL_COUNT = 3


class Inspection(msgspec.Struct, frozen=True):
    format: str
    side: Side
    cell_count: int
    features: tuple[str, ...]
    value_scale: ValueScale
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


class SourceNames(NamedTuple):
    features: tuple[str, ...]
    columns: tuple[str, ...]
    has_shared_label: bool
    """Whether the label column exists and enough cells share one of its values for a release."""


def read_source_names(path: Path, options: PrepareOptions, label_column: str | None) -> SourceNames:
    with open_source(path, options.side, options.source) as source:
        has_shared_label = False
        if label_column is not None and label_column in source.column_names:
            has_shared_label = bool(
                (source.read_column(label_column).value_counts() >= options.min_metacell_size).any()
            )
        return SourceNames(source.feature_names, source.column_names, has_shared_label)


def inspect_source(path: Path, side: Side | None, **options: object) -> Inspection:
    """Describe the file `path`. `options` are fields of `SourceOptions`."""
    with open_source(path, side, msgspec.convert(options, SourceOptions)) as source:
        is_protein = source.side == "protein"
        resolved = resolve_links(source.feature_names if is_protein else (), sorted(get_linkable_genes()), None)
        return Inspection(
            format=source.format_name,
            side=source.side,
            cell_count=source.cell_count,
            features=source.feature_names,
            value_scale=infer_value_scale(source),
            dropped_features=source.dropped_features,
            annotation_columns=source.column_names,
            first_cell_names=source.read_cell_names()[:_EXAMPLE_CELL_COUNT].to_pylist(),
            has_coordinates=source.read_coordinates() is not None,
            details=source.details,
            links={link.protein: link.genes for link in resolved.links},
            unlinked_markers=resolved.unlinked_markers,
            linkable_genes=[] if is_protein else select_linkable_genes(source.feature_names, ()),
        )
