"""`fedmatch backup` and `fedmatch restore`."""

from pathlib import Path
from typing import Annotated

import typer

from fedmatch.cli.options import NodeDirectory
from fedmatch.cli.progress import show_progress, warn_if_stalled
from fedmatch.errors import FedmatchError

BACKUP_EPILOG = "Example: fedmatch backup --directory site --output /backups/site.zip"
RESTORE_EPILOG = "Example: fedmatch restore /backups/site.zip --directory site --mirror /mnt/second-disk/fedmatch"


def back_up_node(
    directory: NodeDirectory,
    output_path: Annotated[Path, typer.Option("--output", help="The ZIP file to write.")],
    includes_cells: Annotated[
        bool, typer.Option("--include-cells", help="Site: also the values that its unchanged sources can give again.")
    ] = False,
) -> None:
    """Write a node's keys, configuration and stored data to one file. The node may be running."""
    from fedmatch.deploy.backup import write_backup
    from fedmatch.deploy.backup_format import format_names

    with warn_if_stalled(directory), show_progress() as report_progress:
        manifest = write_backup(directory, output_path, includes_cells=includes_cells, report_progress=report_progress)
    content = "private key and cell-level data, with all annotations" if manifest.role == "site" else "private key"
    print(f"Wrote {output_path}. It is not encrypted, and holds the {manifest.role}'s {content}.")
    if manifest.included_cell_count:
        reason = "" if includes_cells else ", because no unchanged source has them"
        print(f"It includes the raw values of {manifest.included_cell_count:,} cells{reason}.")
    if manifest.omitted_sources:
        print("It omits the raw values of these sources. Back them up too, or pass --include-cells:")
        print(*(f"  {source}" for source in manifest.omitted_sources), sep="\n")
    if manifest.losses:
        raise FedmatchError(
            f"the node is damaged, so the backup has no intact copy of {format_names(manifest.losses)}; "
            "keep the earlier backups"
        )


def restore_node(
    backup_path: Annotated[Path, typer.Argument(metavar="FILE", help="An output of `fedmatch backup`.")],
    directory: Annotated[Path, typer.Option(help="The node directory to create.")],
    mirror_directory: Annotated[
        Path | None,
        typer.Option("--mirror", help="Site: its surviving mirror, or a new one. Default: as in the backup."),
    ] = None,
    data_directory: Annotated[
        Path | None, typer.Option("--data", help="A new data directory. Default: as in the backup.")
    ] = None,
    accepts_unverified: Annotated[
        bool, typer.Option("--accept-unverified", help="Site: restore a backup of 0.2.0, which lists no members.")
    ] = False,
) -> None:
    """Create a node's directory from a backup. Stop the original node before you start the restored one."""
    from fedmatch.deploy.backup import restore_backup

    with show_progress() as report_progress:
        manifest = restore_backup(
            backup_path,
            directory,
            data_directory=data_directory,
            mirror_directory=mirror_directory,
            accepts_unverified=accepts_unverified,
            report_progress=report_progress,
        )
    print(f"Restored {manifest.role} {manifest.name} in {directory}, as of {manifest.time:%Y-%m-%d %H:%M:%SZ}.")
    if manifest.role == "site":
        print("Start the site before you export or prepare: the servers tell it of later runs and erasures.")
