"""`fedmatch match`: one run from files to files."""

import os
from pathlib import Path
from typing import Annotated

import typer

from fedmatch.cli import source_options
from fedmatch.cli.lineages import Lineages, print_lineage_table
from fedmatch.cli.options import (
    DEFAULT_METACELL_COUNT,
    JsonFlag,
    LinksPath,
    MetacellCount,
    SampleSize,
    Seed,
    parse_genes,
    parse_sample_size,
    print_json,
    print_links,
    print_warning,
)
from fedmatch.cli.progress import show_progress
from fedmatch.cli.run_options import (
    AcceptConflictingLinks,
    AcceptInconclusive,
    ProteinRegion,
    ProteinWhere,
    RnaRegion,
    RnaWhere,
)
from fedmatch.cli.site import ValueScaleOption
from fedmatch.lineages.declarations import parse_lineages
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from fedmatch.system import PARENT_PID_VARIABLE

EPILOG = "Example: fedmatch match --protein codex.csv --rna rna.h5ad --output matched --transfer-label cell_type"

_LayerOption = Annotated[str | None, typer.Option(help=source_options.LAYER_HELP)]
_Exclusions = Annotated[list[str] | None, typer.Option(metavar="COLUMN=V1,V2", help=source_options.EXCLUDE_HELP)]
_MetadataPath = Annotated[Path | None, typer.Option(metavar="TABLE", help=source_options.METADATA_HELP)]
_RnaFeatures = Annotated[list[str] | None, typer.Option(metavar="GLOB", help="The same for the RNA file.")]
_DonorColumn = Annotated[
    str | None, typer.Option(metavar="COLUMN", help="The column of each cell's donor, whose offset is then removed.")
]
_LabelColumns = Annotated[
    list[str] | None,
    typer.Option("--transfer-label", metavar="COLUMN", help="An annotation column to transfer; repeatable."),
]
_GeneLists = Annotated[
    list[str] | None, typer.Option("--impute-genes", metavar="A,B", help="Genes to impute onto the protein cells.")
]


def match_datasets(
    protein_path: Annotated[Path, typer.Option("--protein", help="The protein dataset.")],
    rna_path: Annotated[Path, typer.Option("--rna", help="The RNA dataset.")],
    output_directory: Annotated[Path, typer.Option("--output", help="For both results, their reports and run.json.")],
    links_path: LinksPath = None,
    label_columns: _LabelColumns = None,
    genes: _GeneLists = None,
    protein_lineages: Lineages = None,
    rna_lineages: Lineages = None,
    protein_donor_column: _DonorColumn = None,
    rna_donor_column: _DonorColumn = None,
    protein_cell_metadata: _MetadataPath = None,
    rna_cell_metadata: _MetadataPath = None,
    shard_count: Annotated[int, typer.Option("--shards", min=1, max=64, help="Shard processes.")] = 1,
    seed: Seed = 0,
    sample_size: SampleSize = str(DEFAULT_SAMPLE_SIZE),
    metacell_count: MetacellCount = DEFAULT_METACELL_COUNT,
    protein_where: ProteinWhere = None,
    rna_where: RnaWhere = None,
    protein_region: ProteinRegion = None,
    rna_region: RnaRegion = None,
    accept_inconclusive: AcceptInconclusive = False,
    accept_conflicting_links: AcceptConflictingLinks = False,
    protein_exclude: _Exclusions = None,
    rna_exclude: _Exclusions = None,
    protein_scale: ValueScaleOption = None,
    rna_scale: ValueScaleOption = None,
    protein_layer: _LayerOption = None,
    rna_layer: _LayerOption = None,
    compartment: source_options.Compartment = None,
    decimal_mark: source_options.DecimalMark = None,
    id_column: source_options.IdColumn = None,
    compensate: source_options.Compensate = None,
    drop_features: source_options.DropFeatures = None,
    keep_features: source_options.KeepFeatures = None,
    rna_drop_feature: _RnaFeatures = None,
    rna_keep_feature: _RnaFeatures = None,
    panel_path: source_options.PanelPath = None,
    min_counts: source_options.MinCounts = None,
    accept_missing_chunks: source_options.AcceptMissingChunks = False,
    as_json: JsonFlag = False,
    force: Annotated[bool, typer.Option("--force", help="Also replace outputs that have been edited.")] = False,
) -> None:
    """Match two files that you hold, on site, server and shard processes that this command starts and stops.

    With --protein-lineages and --rna-lineages, only the common lineages are matched. Without both, the run fails if
    one file seems to have a lineage that the other lacks.

    --transfer-label sends the column from each file that has it to the other one.

    --compartment, --id-column, --drop-feature, --keep-feature and --panel apply to the protein file, and
    --min-counts to the RNA file.
    """
    from fedmatch.datasets.options import PrepareOptions
    from fedmatch.deploy.match import match_files

    os.environ[PARENT_PID_VARIABLE] = str(os.getpid())  # The nodes then also stop after a SIGKILL of this process.
    protein_source = source_options.create_source_options(
        layer=protein_layer,
        compartment=compartment,
        decimal_mark=decimal_mark,
        id_column=id_column,
        compensate=compensate,
        drop_features=drop_features,
        keep_features=keep_features,
        panel_path=panel_path,
        exclusions=protein_exclude,
        metadata_path=protein_cell_metadata,
        accept_missing_chunks=accept_missing_chunks,
    )
    rna_source = source_options.create_source_options(
        layer=rna_layer,
        drop_features=rna_drop_feature,
        keep_features=rna_keep_feature,
        decimal_mark=decimal_mark,
        exclusions=rna_exclude,
        min_counts=min_counts,
        metadata_path=rna_cell_metadata,
        accept_missing_chunks=accept_missing_chunks,
    )
    protein_options = PrepareOptions(
        "protein",
        metacell_count,
        donor_column=protein_donor_column,
        value_scale=protein_scale,
        source=protein_source,
        lineages=parse_lineages(protein_lineages, "--protein-lineages"),
    )
    rna_options = PrepareOptions(
        "rna",
        metacell_count,
        donor_column=rna_donor_column,
        value_scale=rna_scale,
        source=rna_source,
        lineages=parse_lineages(rna_lineages, "--rna-lineages"),
    )
    with show_progress() as report_progress, source_options.draft_panel_on_error(protein_source):
        plan, status, inputs = match_files(
            {"protein": protein_path, "rna": rna_path},
            {"protein": protein_options, "rna": rna_options},
            output_directory,
            force=force,
            links_path=links_path,
            label_columns=tuple(dict.fromkeys(label_columns or ())),
            imputed_genes=() if genes is None else parse_genes(",".join(genes)),
            shard_count=shard_count,
            seed=seed,
            sample_size=parse_sample_size(sample_size),
            accept_inconclusive=accept_inconclusive,
            protein_where=protein_where,
            rna_where=rna_where,
            protein_region=protein_region,
            rna_region=rna_region,
            accept_conflicting_links=accept_conflicting_links,
            report_progress=report_progress,
            report_warning=print_warning,
        )
    for side, (value_scale, _) in inputs.items():
        typer.echo(f"The {side} values were read as {value_scale}; --{side}-scale overrides that.", err=True)
    print_links(plan.links)
    print_warning(status.warning)
    if as_json:
        print_json(status)
    else:
        for side, (_, lineage_counts) in inputs.items():
            print(f"The {side} cells:")
            print_lineage_table(lineage_counts)
        for exclusion in status.unmatched_lineages + status.unmatched_populations:
            print(f"Unmatched: {exclusion}.")
        print(f"Matched in {status.rounds} rounds and {status.run_seconds:.2f} s; version {status.version}.")
        print(
            f"Wrote protein.h5ad, rna.h5ad, the reports protein.html and rna.html, and run.json to {output_directory}."
        )
