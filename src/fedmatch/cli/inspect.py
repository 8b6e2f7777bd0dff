"""The `site inspect` command, and the reader options that it shares with the commands that prepare a file."""

from collections.abc import Collection
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from fedmatch.protocol.spec import Side

_MAX_LISTED_NAMES = 60
_PANEL = "Reading the file"

LayerOption = Annotated[
    str | None,
    typer.Option("--layer", help="h5ad layer to read instead of X; 'raw' for raw.X.", rich_help_panel=_PANEL),
]
CompartmentOption = Annotated[
    Literal["cell", "nucleus", "cytoplasm", "membrane"] | None,
    typer.Option("--compartment", help="Compartment to read; by default the first available.", rich_help_panel=_PANEL),
]
DecimalMarkOption = Annotated[
    Literal[".", ","] | None,
    typer.Option("--decimal-mark", help="Decimal mark of a text table, if it is ambiguous.", rich_help_panel=_PANEL),
]
IdColumnOption = Annotated[
    str | None, typer.Option("--id-column", help="Table column with the cell ids.", rich_help_panel=_PANEL)
]
DropFeatureOption = Annotated[
    list[str] | None, typer.Option("--drop-feature", help="Feature to ignore; repeatable.", rich_help_panel=_PANEL)
]
KeepFeatureOption = Annotated[
    list[str] | None,
    typer.Option("--keep-feature", help="Dropped column to use as a feature; repeatable.", rich_help_panel=_PANEL),
]


def _format_names(names: Collection[str]) -> str:
    listed = ", ".join(list(names)[:_MAX_LISTED_NAMES])
    omitted_count = len(names) - _MAX_LISTED_NAMES
    return f"{listed} and {omitted_count:,} more" if omitted_count > 0 else listed or "none"


def inspect_file(
    file: Annotated[Path, typer.Argument(help="h5ad, 10x HDF5, Matrix Market, CSV, TSV, Parquet or FCS.")],
    side: Annotated[Side | None, typer.Option(help="Read antibodies or genes; inferred by default.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object with complete lists.")] = False,
    layer: LayerOption = None,
    compartment: CompartmentOption = None,
    decimal_mark: DecimalMarkOption = None,
    id_column: IdColumnOption = None,
    drop_features: DropFeatureOption = None,
    keep_features: KeepFeatureOption = None,
) -> None:
    """Show how a file is understood: cells, features, value scale, dropped columns and built-in links.

    Examples:

      fedmatch site inspect measurements.tsv.gz

      fedmatch site inspect filtered_feature_bc_matrix.h5 --side protein --json

      fedmatch site inspect atlas.h5ad --layer counts
    """
    from rich.console import Console
    from rich.table import Table

    from fedmatch.datasets.inspection import inspect_source

    with Console(stderr=True).status("Reading the file"):
        result = inspect_source(
            file,
            side,
            layer=layer,
            compartment=compartment,
            decimal_mark=decimal_mark,
            id_column=id_column,
            drop_features=drop_features or (),
            keep_features=keep_features or (),
        )
    if as_json:
        typer.echo(msgspec.json.encode(result))
        return
    rows = {
        "format": result.format,
        "side": result.side,
        "cells": f"{result.cell_count:,} ({', '.join(result.first_cell_names)}, ...)",
        "value scale": result.value_scale,
        f"features ({len(result.features):,})": _format_names(result.features),
        "coordinates": "present" if result.has_coordinates else "none",
        **result.details,
        "annotation columns": _format_names(result.annotation_columns),
    }
    for reason in dict.fromkeys(result.dropped_features.values()):
        rows[f"dropped: {reason}"] = _format_names(
            [name for name, why in result.dropped_features.items() if why == reason]
        )
    if result.side == "protein":
        links = [f"{marker} -> {', '.join(genes)}" for marker, genes in result.links.items()]
        rows[f"built-in links ({len(links)})"] = "\n".join(links) or "none"
        rows["unlinked markers"] = _format_names(result.unlinked_markers)
    else:
        rows[f"linkable genes ({len(result.linkable_genes)})"] = _format_names(result.linkable_genes)
    table = Table.grid(padding=(0, 2))
    table.add_column(style="bold")
    table.add_column(overflow="fold")
    for row in rows.items():
        table.add_row(*row)
    Console(markup=False, emoji=False, highlight=False).print(table)
