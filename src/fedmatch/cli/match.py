"""`fedmatch match`: one run from files to files."""

import os
from pathlib import Path
from typing import Annotated

import typer

from fedmatch.cli import inspect
from fedmatch.cli.options import (
    DEFAULT_METACELL_COUNT,
    GeneList,
    JsonFlag,
    LabelColumn,
    LinksPath,
    MetacellCount,
    SampleSize,
    Seed,
    parse_genes,
    parse_sample_size,
    print_json,
    print_links,
)
from fedmatch.cli.progress import show_progress
from fedmatch.cli.site import ValueScaleOption
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from fedmatch.system import PARENT_PID_VARIABLE

EPILOG = "Example: fedmatch match --protein codex.csv --rna rna.h5ad --output matched --transfer-label cell_type"

_LayerOption = Annotated[str | None, typer.Option(help="h5ad layer to read instead of X; 'raw' for raw.X.")]


def match_datasets(
    protein_path: Annotated[Path, typer.Option("--protein", help="The protein dataset.")],
    rna_path: Annotated[Path, typer.Option("--rna", help="The RNA dataset.")],
    output_directory: Annotated[Path, typer.Option("--output", help="For protein.h5ad, rna.h5ad and run.json.")],
    links_path: LinksPath = None,
    label_column: LabelColumn = None,
    genes: GeneList = None,
    shard_count: Annotated[int, typer.Option("--shards", min=1, max=64, help="Shard processes.")] = 1,
    seed: Seed = 0,
    sample_size: SampleSize = str(DEFAULT_SAMPLE_SIZE),
    metacell_count: MetacellCount = DEFAULT_METACELL_COUNT,
    protein_scale: ValueScaleOption = None,
    rna_scale: ValueScaleOption = None,
    protein_layer: _LayerOption = None,
    rna_layer: _LayerOption = None,
    compartment: inspect.CompartmentOption = None,
    decimal_mark: inspect.DecimalMarkOption = None,
    id_column: inspect.IdColumnOption = None,
    drop_features: inspect.DropFeatureOption = None,
    keep_features: inspect.KeepFeatureOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Match two files that you hold, on site, server and shard processes that this command starts and stops.

    --transfer-label sends the column from each file that has it to the other one.

    --compartment, --id-column, --drop-feature and --keep-feature apply to the protein file.
    """
    from fedmatch.deploy.match import match_files
    from fedmatch.site.storage.catalog import create_options

    os.environ[PARENT_PID_VARIABLE] = str(os.getpid())  # The nodes then also stop after a SIGKILL of this process.
    protein_source = {
        "layer": protein_layer,
        "compartment": compartment,
        "decimal_mark": decimal_mark,
        "id_column": id_column,
        "drop_features": drop_features,
        "keep_features": keep_features,
    }
    rna_source = {"layer": rna_layer, "decimal_mark": decimal_mark}

    with show_progress() as report_progress:
        plan, status, value_scales = match_files(
            {"protein": protein_path, "rna": rna_path},
            {
                "protein": create_options(
                    "protein", protein_source, metacell_count=metacell_count, value_scale=protein_scale
                ),
                "rna": create_options("rna", rna_source, metacell_count=metacell_count, value_scale=rna_scale),
            },
            output_directory,
            links_path=links_path,
            label_column=label_column,
            imputed_genes=() if genes is None else parse_genes(genes),
            shard_count=shard_count,
            seed=seed,
            sample_size=parse_sample_size(sample_size),
            report_progress=report_progress,
        )
    for side, value_scale in value_scales.items():
        typer.echo(f"The {side} values were read as {value_scale}; --{side}-scale overrides that.", err=True)
    print_links(plan.links)
    if status.warning:
        typer.echo(f"warning: {status.warning}", err=True)
    if as_json:
        print_json(status)
    else:
        print(f"Matched in {status.rounds} rounds and {status.run_seconds:.2f} s; version {status.version}.")
        print(f"Wrote protein.h5ad, rna.h5ad and run.json to {output_directory}.")
