"""`fedmatch site`: the data steward's commands."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from fedmatch.cli import atlas, donors, governance, inspect, serve, source_options, workers
from fedmatch.cli.lineages import Lineages, parse_required_lineages, print_lineage_table
from fedmatch.cli.options import (
    DEFAULT_METACELL_COUNT,
    MetacellCount,
    NodeDirectory,
    OfflineFlag,
    print_warning,
    split_names,
)
from fedmatch.cli.progress import show_progress, warn_if_stalled
from fedmatch.cli.successors import apply_declarations
from fedmatch.errors import FedmatchError, InputError, PolicyError
from fedmatch.protocol.spec import Side
from fedmatch.storage.paths import make_absolute
from fedmatch.system import count_cores

if TYPE_CHECKING:
    from fedmatch.datasets.prepared import PreparedDataset
    from fedmatch.site.storage.catalog import Registration

app = typer.Typer(
    help="Prepare and serve datasets, export results, and govern what leaves a site.", no_args_is_help=True
)
app.command("inspect")(inspect.inspect_file)
app.command("serve", epilog="Example: fedmatch site serve --directory site")(serve.start_site)
app.command("atlases", epilog="Example: fedmatch site atlases --directory site")(atlas.list_site_atlases)
app.add_typer(governance.app)
app.add_typer(workers.app)
app.add_typer(donors.app, name="donors")

ValueScaleOption = Annotated[
    Literal["counts", "intensities", "log", "scaled"] | None,
    typer.Option(help="The scale of the values, if `site inspect` shows it as ambiguous."),
]


@app.command(
    "prepare",
    epilog="Example: fedmatch site prepare rna.h5ad --directory site --side rna --name pbmc "
    "--donor-column donor --lineages T,NK,B,myeloid",
)
def prepare_file(
    directory: NodeDirectory,
    name: Annotated[str, typer.Option(help="The dataset's name: lower-case letters, digits and hyphens.")],
    paths: source_options.Files = None,
    side: Annotated[Side | None, typer.Option(help="What the file measures.")] = None,
    lineages: Lineages = None,
    is_addition: Annotated[
        bool, typer.Option("--add", help="Add the files to the dataset as a further batch of donors.")
    ] = False,
    metacell_count: MetacellCount = DEFAULT_METACELL_COUNT,
    donor_column: Annotated[str | None, typer.Option(help="The column that identifies each cell's donor.")] = None,
    cohort: donors.Cohort = None,
    map_path: donors.DonorMapPath = None,
    reassigns_donors: donors.ReassignFlag = False,
    unrelated_names: donors.UnrelatedNames = None,
    correct_donors: Annotated[
        bool | None,
        typer.Option(help="Remove each donor's offset; the default with --donor-column."),
    ] = None,
    value_scale: ValueScaleOption = None,
    is_uncorrected: Annotated[
        bool, typer.Option("--not-batch-corrected", help="State that signed or dense RNA values were not corrected.")
    ] = False,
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
    dropped_columns: Annotated[
        list[str] | None,
        typer.Option(
            "--drop-annotation", metavar="COLUMN", help="Do not store this column or glob pattern; repeatable."
        ),
    ] = None,
    links_path: Annotated[
        Path | None, typer.Option("--links", help="CSV whose genes stay linkable, besides those of the built-in table.")
    ] = None,
    thread_count: Annotated[
        int | None,
        typer.Option("--threads", min=1, help="Default: one per core. Each needs 512 MiB of the machine's memory."),
    ] = None,
) -> None:
    """Import files, and reduce them to meta-cells that meet the policy's floors. The policy decides about publishing.

    --side and --lineages are required, except with --add. Repeat the command to take over an edit of the files.
    """
    from fedmatch.datasets.options import PrepareOptions
    from fedmatch.datasets.sources.samples import collect_samples
    from fedmatch.links.resolve import read_links
    from fedmatch.site.commands.additions import add_batch
    from fedmatch.site.commands.prepare import register_dataset
    from fedmatch.site.donors.registry import read_registry
    from fedmatch.site.governance.policy import Policy, load_policy
    from fedmatch.site.governance.staleness import check_site_is_current
    from fedmatch.site.migration.steps import load_migrated_layout
    from fedmatch.site.storage.catalog import find_registration
    from fedmatch.site.storage.datasets import open_dataset

    layout = load_migrated_layout(directory)
    registry = read_registry(layout)
    if not (reassigns_donors and registry.is_outdated):  # Such a site catches up only after this command.
        check_site_is_current(layout)
    try:
        policy = load_policy(layout.policy_path, name) if layout.policy_path.exists() else Policy()
    except PolicyError as error:
        raise PolicyError(f"{layout.policy_path} is invalid: {str(error.__cause__).replace('`$.', '`')}") from error
    rules = policy.get_rules(name)
    if is_addition:
        earlier = find_registration(layout, name).options
        side, donor_column = side or earlier.side, donor_column or earlier.donor_column
    elif side is None:
        raise InputError("--side is required: protein or rna")
    rules.check_donor_column(donor_column)
    declared_lineages = None if is_addition and not lineages else parse_required_lineages(lineages)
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
    options = PrepareOptions(
        side,
        metacell_count=metacell_count,
        min_metacell_size=rules.min_metacell_size,
        min_metacell_donors=rules.min_metacell_donors,
        donor_column=donor_column,
        correct_donors=correct_donors,
        value_scale=value_scale,
        is_uncorrected=is_uncorrected,
        extra_genes=tuple(gene for _, gene in read_links(links_path)) if links_path else (),
        source=source,
        lineages=declared_lineages,
        mixes_lineages=rules.mix_lineages and rules.min_metacell_donors > 1,
    )
    declaration, notes = donors.create_declaration(cohort, map_path, reassigns_donors, unrelated_names), list[str]()
    layout.record_mount_points()
    try:
        with show_progress() as report_progress, source_options.draft_panel_on_error(source):
            registration = (add_batch if is_addition else register_dataset)(
                layout,
                name,
                str(path),
                options,
                thread_count=thread_count or count_cores(),
                report_progress=report_progress,
                sheet_path=str(make_absolute(sheet_path)) if sheet_path else None,
                dropped_columns=dropped_columns or (),
                declaration=declaration,
                report_note=notes.append,
            )
    except FedmatchError:
        if reassigns_donors:  # A killed command may have committed the correction.
            if read_registry(layout).generation > registry.generation:
                print(*notes, "The source is refused, but its correction of the ids is in effect.", sep="\n")
            apply_declarations(layout)
        raise
    info = registration.info
    for note in notes:
        print(note)
    print(f"The values were read as {registration.value_scale}; --value-scale overrides that.")
    _print_dataset(name, open_dataset(layout, info.digest))
    _print_batches(registration)
    if not policy.is_published(name):
        print(f'To publish it, add "{name}" to datasets in {layout.policy_path}.')
    if reassigns_donors or read_registry(layout).dataset_withdrawals != registry.dataset_withdrawals:
        apply_declarations(layout)


def _print_dataset(name: str, dataset: "PreparedDataset") -> None:
    from fedmatch.datasets.composition import compute_composition

    composition = compute_composition(dataset)
    donors = f" of {len(dataset.donor_names):,} donor(s)" if dataset.donor_names else ""
    print(
        f"Prepared {name}: {dataset.cell_count:,} cells{donors}, of which {dataset.shared_cell_count:,} are in "
        f"{dataset.shared_metacell_count:,} shared meta-cells; digest {dataset.digest}."
    )
    print_lineage_table(composition.counts)
    if local_count := dataset.cell_count - dataset.shared_cell_count:
        print(
            f"{local_count:,} cells ({local_count / dataset.cell_count:.1%}) stay local, because too few donors have "
            "similar cells. Such a cell is matched only if it resembles a shared meta-cell."
        )
    if dataset.mixed_lineages:
        print(
            f"Mixed lineages: {', '.join(dataset.mixed_lineages)}. Their cells that differ between donors are shared "
            "as means of three or more donors, as mix_lineages in the policy allows."
        )
    for warning in composition.warnings:
        print_warning(warning)


def _print_batches(registration: "Registration") -> None:
    batches = registration.manifest.batches if registration.manifest else ()
    for number, batch in enumerate(batches if len(batches) > 1 else (), 1):
        cell_count = sum(partition.cell_count for partition in batch.partitions)
        prefix = f", with {batch.name_prefix} before each cell name" if batch.name_prefix else ""
        print(f"Batch {number}: {cell_count:,} cells from {batch.origin.path}{prefix}.")
    for name, error in (item for batch in batches for item in batch.unreadable_columns.items()):
        print_warning(f"column {name!r} was not imported: {error}")
    interpretations = filter(None, (batch.origin.interpretation for batch in batches))
    for warning in dict.fromkeys(text for item in interpretations for text in item.warnings):
        print_warning(warning)


@app.command("detach-source", epilog="Example: fedmatch site detach-source pbmc --directory site")
def detach_dataset_source(
    name: Annotated[str, typer.Argument(help="The dataset's name.")],
    directory: NodeDirectory,
    path: Annotated[Path | None, typer.Option("--file", help="Detach only the batch that has this file.")] = None,
) -> None:
    """Keep a dataset as it was imported, and stop comparing it with its source files."""
    from fedmatch.site.migration.steps import load_migrated_layout
    from fedmatch.site.storage.source_check import detach_source

    detach_source(load_migrated_layout(directory), name, path and make_absolute(path))
    print(
        f"Dataset {name} no longer depends on {path or 'its source'}. Make a new backup, which will include its cells."
    )


@app.command("export", epilog="Example: fedmatch site export RUN_ID --directory site --output result.h5ad")
def export_site_result(
    run_id: Annotated[
        str | None, typer.Argument(metavar="[RUN_ID]", help="The run's id, or its first 8 or more characters.")
    ] = None,
    *,
    directory: NodeDirectory,
    output_path: Annotated[Path, typer.Option("--output", help="The file to write: .h5ad, .csv or .parquet.")],
    atlas_name: Annotated[
        str | None, typer.Option("--atlas", metavar="[RESEARCHER/]NAME", help="Export an atlas instead of a run.")
    ] = None,
    atlas_version: Annotated[int | None, typer.Option(min=1, help="Default: the newest.")] = None,
    dataset: Annotated[str | None, typer.Option(help="Needed only if the atlas has several of this site.")] = None,
    label_column: Annotated[
        str | None, typer.Option(help="Which transferred column becomes match_label. Default: the last one received.")
    ] = None,
    genes: Annotated[
        list[str] | None, typer.Option(metavar="A,B", help="Genes to add from the received profiles, or '*' for all.")
    ] = None,
    gene_sets_path: Annotated[
        Path | None, typer.Option("--gene-sets", help="A GMT file. Each set adds the mean of its genes' profiles.")
    ] = None,
    markers: Annotated[
        list[str] | None, typer.Option(metavar="A,B", help="Markers to add from the received profiles, or '*' for all.")
    ] = None,
    accept_lost_releases: Annotated[
        bool, typer.Option("--accept-lost-releases", help="Export even if delivered labels or genes have been lost.")
    ] = False,
    offline: OfflineFlag = False,
    force: Annotated[bool, typer.Option("--force", help="Also replace an edited export, or another file.")] = False,
) -> None:
    """Write this site's result of a succeeded run, one row for each cell, with the labels and genes received.

    With --atlas, write the consensus of the labels of all partners instead.
    """
    from fedmatch.releases.selection import create_selection
    from fedmatch.site.atlas_export import export_atlas
    from fedmatch.site.export import export_result
    from fedmatch.site.storage.layout import load_readable_layout
    from fedmatch.site.storage.results import expand_site_run_id

    selection = create_selection(split_names(genes), split_names(markers), gene_sets_path)
    has_run_options = label_column is not None or accept_lost_releases or any(selection)
    with warn_if_stalled(directory), show_progress() as report_progress:
        if run_id is not None and (atlas_name, atlas_version, dataset) == (None, None, None):
            run_id = expand_site_run_id(load_readable_layout(directory), run_id)
            warnings = export_result(
                directory,
                run_id,
                output_path,
                label_column,
                accept_lost_releases=accept_lost_releases,
                selection=selection,
                offline=offline,
                force=force,
                report_progress=report_progress,
            )
        elif atlas_name is not None and run_id is None and not has_run_options:
            warnings = export_atlas(
                directory,
                atlas_name,
                output_path,
                atlas_version,
                dataset,
                offline=offline,
                force=force,
                report_progress=report_progress,
            )
        else:
            raise InputError(
                "give either RUN_ID, with --label-column, --genes, --gene-sets, --markers and --accept-lost-releases "
                "if needed, or --atlas NAME, with --atlas-version and --dataset if needed"
            )
    for warning in warnings:
        print_warning(warning)
    print(f"Wrote {output_path}.")
