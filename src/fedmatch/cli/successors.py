"""Prepares the successors of datasets whose persons have changed, and reports on them."""

from collections.abc import Iterable
from contextlib import suppress
from typing import TYPE_CHECKING

from fedmatch.cli.lineages import print_lineage_table
from fedmatch.cli.progress import show_progress
from fedmatch.errors import FedmatchError, PolicyError
from fedmatch.system import count_cores

if TYPE_CHECKING:
    from fedmatch.datasets.options import PrepareOptions
    from fedmatch.site.donors.records import DonorId
    from fedmatch.site.storage.catalog import Registration
    from fedmatch.site.storage.layout import SiteLayout


def _raise_floors(layout: "SiteLayout", registration: "Registration") -> "PrepareOptions":
    """Return the options of `registration` with the floors that the policy has since raised, and its mixing."""
    from msgspec.structs import replace

    from fedmatch.site.governance.policy import load_policy

    options = registration.options
    with suppress(PolicyError):
        rules = load_policy(layout.policy_path).get_rules(registration.info.name)
        options = replace(
            options,
            min_metacell_size=max(options.min_metacell_size, rules.min_metacell_size),
            min_metacell_donors=max(
                options.min_metacell_donors, rules.min_metacell_donors if options.donor_column else 1
            ),
        )
        options = replace(options, mixes_lineages=rules.mix_lineages and options.min_metacell_donors > 1)
    return options


def prepare_successors(layout: "SiteLayout", registrations: Iterable["Registration"]) -> None:
    """The change of persons is complete without a successor, so a failure is only reported."""
    from fedmatch.site.commands.prepare import prepare_successor
    from fedmatch.site.storage.datasets import mark_unpublished

    for registration in registrations:
        name, options = registration.info.name, _raise_floors(layout, registration)
        try:
            with show_progress() as report_progress:
                successor = prepare_successor(
                    layout, name, thread_count=count_cores(), report_progress=report_progress, options=options
                )
        except FedmatchError as error:
            mark_unpublished(layout, registration.info.digest)
            print(f"Dataset {name} has no successor, so it is no longer published: {error}")
        else:
            print(f"New runs of {name} use its successor, with {successor.info.cell_count:,} shared cells.")


def print_successor_preview(layout: "SiteLayout", registration: "Registration", person: "DonorId") -> None:
    from fedmatch.datasets.composition import compute_composition
    from fedmatch.site.commands.donors import preview_successor

    name, options = registration.info.name, _raise_floors(layout, registration)
    try:
        with (
            show_progress() as report_progress,
            preview_successor(
                layout, registration, options, person, thread_count=count_cores(), report_progress=report_progress
            ) as dataset,
        ):
            counts, shared_count = compute_composition(dataset).counts, dataset.shared_cell_count
    except FedmatchError as error:
        print(f"Dataset {name} would have no successor, and no longer be published: {error}")
    else:
        print(
            f"The successor of {name} would share {shared_count:,} cells, instead of {registration.info.cell_count:,}."
        )
        print_lineage_table(counts)


def apply_declarations(layout: "SiteLayout") -> None:
    """Erase the cells that now belong to withdrawn persons, and replace the datasets whose persons have changed."""
    from fedmatch.site.donors.registry import read_registry
    from fedmatch.site.governance.erasure import complete_erasures
    from fedmatch.site.migration.partitions import align_versions
    from fedmatch.site.storage.catalog import list_registrations

    align_versions(layout, count_cores())
    registry = read_registry(layout)
    if keys := {(item.dataset_name, item.digest) for item in registry.dataset_withdrawals}:
        complete_erasures(layout)
    outdated = [
        item
        for item in list_registrations(layout)
        if (item.info.name, item.info.digest) in keys or item.info.digest in registry.overcounting_digests
    ]
    prepare_successors(layout, outdated)
