"""The options that say how files are read, which `site inspect`, `site prepare` and `match` share."""

import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import Annotated, Any, Literal

import typer

from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.errors import InputError
from fedmatch.storage.paths import make_absolute


def _create_option(name: str, help_text: str, **settings: Any) -> Any:
    return typer.Option(name, help=help_text, rich_help_panel="Reading the files", **settings)


LAYER_HELP = "The AnnData matrix to read: X, raw, a layer, obsm/KEY or a MuData modality. Default: inferred."
METADATA_HELP = "Table with a row for each cell name; its other columns annotate the cells."
EXCLUDE_HELP = "Leave out the cells with these values, such as doublets; repeatable."

Files = Annotated[
    list[Path] | None,
    typer.Argument(metavar="FILE...", help="One file, or one for each image or sample.", show_default=False),
]
Layer = Annotated[str | None, _create_option("--layer", LAYER_HELP)]
Compartment = Annotated[
    Literal["cell", "nucleus", "cytoplasm", "membrane"] | None,
    _create_option("--compartment", "Compartment to read; by default the first available."),
]
DecimalMark = Annotated[
    Literal[".", ","] | None, _create_option("--decimal-mark", "Decimal mark of a text table, if it is ambiguous.")
]
Compensate = Annotated[
    bool | None,
    _create_option("--compensate/--no-compensate", "Whether to apply an FCS file's spillover matrix."),
]
IdColumn = Annotated[str | None, _create_option("--id-column", "Table column with the cell ids.")]
DropFeatures = Annotated[
    list[str] | None, _create_option("--drop-feature", "Name or glob of features to ignore; repeatable.")
]
KeepFeatures = Annotated[
    list[str] | None, _create_option("--keep-feature", "Name or glob of other columns to use as features; repeatable.")
]
PanelPath = Annotated[Path | None, _create_option("--panel", "CSV that states the roles of columns.", metavar="CSV")]
Exclusions = Annotated[list[str] | None, _create_option("--exclude", EXCLUDE_HELP, metavar="COLUMN=V1,V2")]
MinCounts = Annotated[
    int | None, _create_option("--min-counts", "Leave out cells with fewer counts, such as empty droplets.", min=0)
]
MetadataPath = Annotated[Path | None, _create_option("--cell-metadata", METADATA_HELP, metavar="TABLE")]
AcceptMissingChunks = Annotated[
    bool, _create_option("--accept-missing-chunks", "Declare a Zarr store complete: its absent chunks are zeros.")
]
SheetPath = Annotated[
    Path | None,
    _create_option(
        "--samples", "CSV with the column file; its other columns annotate each file's cells.", metavar="CSV"
    ),
]
NamePattern = Annotated[
    str | None, _create_option("--name-pattern", "Take annotations from the file names, as in '{donor}_{site}.csv'.")
]


def _parse_exclusion(text: str) -> Exclusion:
    column, _, values = (part.strip() for part in text.partition("="))
    exclusion = Exclusion(column, tuple(value.strip().replace(r"\,", ",") for value in re.split(r"(?<!\\),", values)))
    if not (column and all(exclusion.values)):
        raise InputError(f"an exclusion must have the form COLUMN=V1,V2, got {text!r}")
    return exclusion


def create_source_options(
    *,
    drop_features: Sequence[str] | None = None,
    keep_features: Sequence[str] | None = None,
    panel_path: Path | None = None,
    exclusions: Sequence[str] | None = None,
    metadata_path: Path | None = None,
    **fields: Any,
) -> SourceOptions:
    """Convert command-line values; `fields` are further fields of `SourceOptions`."""
    from fedmatch.datasets.sources.panel import read_panel

    return SourceOptions(
        drop_features=tuple(drop_features or ()),
        keep_features=tuple(keep_features or ()),
        panel=read_panel(panel_path) if panel_path else (),
        exclusions=tuple(map(_parse_exclusion, exclusions or ())),
        cell_metadata=str(make_absolute(metadata_path)) if metadata_path else None,
        **fields,
    )


@contextmanager
def draft_panel_on_error(options: SourceOptions, panel_path: Path | None = None) -> Iterator[None]:
    """If roles are unknown, write a panel file to `panel_path` or under a new name in the working directory."""
    from fedmatch.datasets.sources.panel import PanelRequiredError, write_panel

    try:
        yield
    except PanelRequiredError as error:
        paths = (Path("panel.csv" if number == 1 else f"panel-{number}.csv") for number in count(1))
        path = panel_path or next(path for path in paths if not path.exists())
        try:
            write_panel(path, error.columns, options.get_marker_genes())
            advice = f"Correct the roles in {path}, which was just written, and pass --panel {path}"
        except OSError as write_error:
            advice = f"Pass --keep-feature or --drop-feature; writing a panel file failed: {write_error}"
        raise InputError(f"{error}. {advice}") from error
