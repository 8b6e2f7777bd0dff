"""The `fedmatch` command. Each command imports its heavy modules itself, so that short commands start quickly."""

import atexit
import gc
import io
import sys
from typing import Annotated

import typer

from fedmatch.cli import atlas, backup, certs, cluster, dashboard, match, node, run, serve, simulate, site
from fedmatch.cli.exit_codes import ExitCode, get_exit_code
from fedmatch.cli.run_options import SingleValueCommand
from fedmatch.cli.signals import install_signal_handlers
from fedmatch.errors import FedmatchError
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.protocol.text import check_utf8, escape_text
from fedmatch.system import configure_allocator

_GC_ALLOCATION_COUNT = 20_000
"""With Python's default, the collections during the imports take half a second."""

app = typer.Typer(
    help="Match single cells between a protein site and an RNA site without sharing raw data.",
    epilog="Example: fedmatch match --protein protein.h5ad --rna rna.h5ad --output matched",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command("simulate")(simulate.simulate)
app.command("match", epilog=match.EPILOG)(match.match_datasets)
app.command("init", epilog=node.INIT_EPILOG)(node.create_node)
app.command("check", epilog=node.CHECK_EPILOG)(node.check_node)
app.command("backup", epilog=backup.BACKUP_EPILOG)(backup.back_up_node)
app.command("restore", epilog=backup.RESTORE_EPILOG)(backup.restore_node)
app.command("server", epilog="Example: fedmatch server --directory server-1")(serve.start_server)
app.command("shard", epilog="Example: fedmatch shard --directory shard-1")(serve.start_shard)
app.command("dashboard", epilog=dashboard.EPILOG)(dashboard.start_dashboard)
app.command("datasets", epilog="Example: fedmatch datasets --cluster DIR")(run.list_datasets)
app.add_typer(run.app, name="run")
app.add_typer(atlas.app, name="atlas")
app.add_typer(site.app, name="site")
app.add_typer(cluster.app, name="cluster")
app.add_typer(certs.app, name="certs")


def _reject_repeated_options(group: typer.Typer) -> None:
    for command in group.registered_commands:
        command.cls = SingleValueCommand
    for subgroup in group.registered_groups:
        assert subgroup.typer_instance is not None
        _reject_repeated_options(subgroup.typer_instance)


_reject_repeated_options(app)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"fedmatch {version('fedmatch')} (algorithm version {ALGORITHM_VERSION})")
        raise typer.Exit


@app.callback()
def accept_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Show the version and exit.")
    ] = False,
) -> None:
    pass


def main() -> None:
    # Column names may hold characters that the terminal's encoding lacks.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    install_signal_handlers()
    configure_allocator()
    gc.set_threshold(_GC_ALLOCATION_COUNT)
    atexit.register(gc.freeze)  # The interpreter's shutdown would traverse the objects of all modules several times.
    try:
        try:
            app(prog_name="fedmatch")
        except UnicodeEncodeError as error:  # A path may have any bytes, so arguments cannot be checked beforehand.
            check_utf8(error.object)
            raise
    except MemoryError as error:
        from fedmatch.storage.limits import describe_memory_error

        print(f"error: {describe_memory_error(error)}", file=sys.stderr)
        sys.exit(ExitCode.UNAVAILABLE)
    except (FedmatchError, OSError) as error:
        print(*map(escape_text, f"error: {error}".split("\n")), sep="\n", file=sys.stderr)
        sys.exit(get_exit_code(error) if isinstance(error, FedmatchError) else ExitCode.ERROR)
