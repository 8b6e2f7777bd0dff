"""The `site inspect` command."""

from collections.abc import Collection
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedmatch.cli import source_options
from fedmatch.cli.options import print_warning
from fedmatch.protocol.spec import Side

_MAX_LISTED_NAMES = 60


def _format_names(names: Collection[str]) -> str:
    listed = ", ".join(list(names)[:_MAX_LISTED_NAMES])
    omitted_count = len(names) - _MAX_LISTED_NAMES
    return f"{listed} and {omitted_count:,} more" if omitted_count > 0 else listed or "none"


def inspect_file(
    paths: source_options.Files = None,
    side: Annotated[Side | None, typer.Option(help="Read antibodies or genes; inferred by default.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object with complete lists.")] = False,
    draft_path: Annotated[
        Path | None, typer.Option("--write-panel", metavar="CSV", help="Write the role of each column to a new file.")
    ] = None,
    layer: source_options.Layer = None,
    compartment: source_options.Compartment = None,
    decimal_mark: source_options.DecimalMark = None,
    id_column: source_options.IdColumn = None,
    compensate: source_options.Compensate = None,
    drop_features: source_options.DropFeatures = None,
    keep_features: source_options.KeepFeatures = None,
    panel_path: source_options.PanelPath = None,
    exclusions: source_options.Exclusions = None,
    min_counts: source_options.MinCounts = None,
    metadata_path: source_options.MetadataPath = None,
    accept_missing_chunks: source_options.AcceptMissingChunks = False,
    sheet_path: source_options.SheetPath = None,
    name_pattern: source_options.NamePattern = None,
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
    from fedmatch.datasets.sources.panel import write_panel
    from fedmatch.datasets.sources.samples import collect_samples

    path, samples = collect_samples(paths or (), sheet_path, name_pattern)
    source = source_options.create_source_options(
        layer=layer,
        compartment=compartment,
        decimal_mark=decimal_mark,
        id_column=id_column,
        compensate=compensate,
        drop_features=drop_features,
        keep_features=keep_features,
        panel_path=panel_path,
        exclusions=exclusions,
        min_counts=min_counts,
        metadata_path=metadata_path,
        accept_missing_chunks=accept_missing_chunks,
        samples=samples,
    )
    with Console(stderr=True).status("Reading"), source_options.draft_panel_on_error(source, draft_path):
        result, columns = inspect_source(path, side, source)
    if draft_path is not None:
        write_panel(draft_path, columns, source.get_marker_genes())
    for warning in result.warnings:
        print_warning(warning)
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
