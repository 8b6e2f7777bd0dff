"""`fedmatch site donors`, and the options of `site prepare` that declare persons."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedmatch.cli.options import JsonFlag, NodeDirectory, PublishFlag, print_json
from fedmatch.cli.progress import show_progress
from fedmatch.cli.successors import apply_declarations
from fedmatch.errors import InputError
from fedmatch.system import count_cores

if TYPE_CHECKING:
    from fedmatch.site.donors.declaration import Declaration
    from fedmatch.site.donors.records import DonorId
    from fedmatch.site.storage.layout import SiteLayout

app = typer.Typer(epilog="Example: fedmatch site donors --directory site")

Cohort = Annotated[
    str | None,
    typer.Option(help="The namespace of the donor ids: an existing one for the same persons, a new one for others."),
]
DonorMapPath = Annotated[
    Path | None,
    typer.Option("--donor-map", help="CSV with the columns donor,cohort,person, for ids that are pseudonyms or pools."),
]
ReassignFlag = Annotated[
    bool, typer.Option("--reassign-donors", help="Give cells that the site stores under wrong ids to these donors.")
]
UnrelatedNames = Annotated[
    list[str] | None,
    typer.Option(
        "--unrelated-to", metavar="DATASET", help="A dataset that has equal cell names or ids only by chance."
    ),
]


def create_declaration(
    cohort: str | None, map_path: Path | None, reassigns_donors: bool, unrelated_names: list[str] | None
) -> "Declaration":
    from fedmatch.site.donors.declaration import Declaration, read_donor_map

    donor_map = read_donor_map(map_path) if map_path else {}
    return Declaration(cohort, donor_map, reassigns_donors, tuple(unrelated_names or ()))


@app.callback(invoke_without_command=True)
def list_donors(
    context: typer.Context,
    directory: Annotated[Path | None, typer.Option(help="Directory of the node.")] = None,
    as_json: JsonFlag = False,
) -> None:
    """List the site's persons with their ids and datasets; link two of them, or give a dataset its donors."""
    from fedmatch.site.donors.listing import list_persons
    from fedmatch.site.migration.steps import load_migrated_layout

    if context.invoked_subcommand:
        return
    if directory is None:
        context.fail("Missing option '--directory'.")
    persons = list_persons(load_migrated_layout(directory))
    if as_json:
        print_json(persons)
        return
    print(f"{len(persons):,} person(s), of whom {sum(person.is_withdrawn for person in persons):,} have withdrawn.")
    for person in persons:
        ids = " = ".join(f"{item.cohort}:{item.id}" for item in person.ids)
        datasets = ", ".join(
            dict.fromkeys(item.dataset + f" (pool {item.donor})" * item.is_pool for item in person.datasets)
        )
        print(f"  {ids}  {'withdrawn' if person.is_withdrawn else datasets or 'no dataset'}")


def _parse_id(text: str) -> "DonorId":
    from fedmatch.site.donors.records import DonorId

    cohort, _, value = text.partition(":")
    if not value:
        raise InputError(f"expected COHORT:ID, as `fedmatch site donors` prints it, got {text!r}")
    return DonorId.create(cohort, value)


@app.command("link", epilog="Example: fedmatch site donors link default:P017 trial:S4 --directory site")
def link_donors(
    first: Annotated[str, typer.Argument(metavar="COHORT:ID")],
    second: Annotated[str, typer.Argument(metavar="COHORT:ID")],
    directory: NodeDirectory,
    may_publish: PublishFlag = False,
) -> None:
    """State for good that two ids are one person. A dataset whose floors counted both is prepared again."""
    from fedmatch.site.donors.links import link_persons
    from fedmatch.site.donors.registry import read_registry
    from fedmatch.site.governance.confirmation import confirm_withdrawals
    from fedmatch.site.governance.staleness import check_site_is_current
    from fedmatch.site.migration.steps import load_migrated_layout

    if not read_registry(layout := load_migrated_layout(directory)).is_outdated:  # Else it catches up only afterwards.
        check_site_is_current(layout)
    link_persons(layout, _parse_id(first), _parse_id(second))
    print(f"{first} and {second} are one person.")
    apply_declarations(layout)
    confirm_withdrawals(layout, may_publish=may_publish, subject="link")


def assign_column(layout: "SiteLayout", name: str, donor_column: str, declaration: "Declaration") -> None:
    from fedmatch.site.commands.donors import assign_donors
    from fedmatch.site.migration.partitions import assign_versions
    from fedmatch.site.storage.catalog import find_registration

    notes: list[str] = []
    if find_registration(layout, name).options.donor_column == donor_column:
        notes = assign_versions(layout, count_cores())  # Only an earlier version can lack them.
    else:
        with show_progress() as report_progress:
            assign_donors(
                layout,
                name,
                donor_column,
                declaration,
                thread_count=count_cores(),
                report_progress=report_progress,
                report_note=notes.append,
            )
    print(f"Dataset {name} now has the donors of its column {donor_column!r}.", *notes, sep="\n")
    apply_declarations(layout)


@app.command("assign", epilog="Example: fedmatch site donors assign blood --donor-column patient --directory site")
def assign_dataset_donors(
    name: Annotated[str, typer.Argument(metavar="DATASET", help="A dataset that was prepared without donors.")],
    directory: NodeDirectory,
    donor_column: Annotated[str, typer.Option(help="The stored column that identifies each cell's donor.")],
    cohort: Cohort = None,
    map_path: DonorMapPath = None,
    reassigns_donors: ReassignFlag = False,
    unrelated_names: UnrelatedNames = None,
) -> None:
    """Prepare a dataset again with donors, without its source, so that withdrawals cover it and its earlier runs."""
    from fedmatch.site.governance.staleness import check_site_is_current
    from fedmatch.site.migration.steps import load_migrated_layout

    check_site_is_current(layout := load_migrated_layout(directory))
    assign_column(layout, name, donor_column, create_declaration(cohort, map_path, reassigns_donors, unrelated_names))


@app.command("clear", epilog="Example: fedmatch site donors clear blood --directory site")
def clear_dataset(name: Annotated[str, typer.Argument(metavar="DATASET")], directory: NodeDirectory) -> None:
    """State that a dataset of an earlier release holds none of the withdrawn persons that it is suspected to hold."""
    from fedmatch.site.migration.blocks import clear_datasets
    from fedmatch.site.migration.steps import load_migrated_layout
    from fedmatch.site.storage.catalog import find_registration

    versions = find_registration(layout := load_migrated_layout(directory), name).list_versions()
    was_suspected = clear_datasets(layout, {version.info.digest for version in versions})
    print(f"Dataset {name} {'is no longer' if was_suspected else 'was not'} suspected to hold a withdrawn person.")
