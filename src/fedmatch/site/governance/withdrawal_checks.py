"""What has to be known before a withdrawal, and what it leaves in doubt. Unknown never means that nothing is there."""

from contextlib import suppress

from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.site.donors.records import DonorId
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.migration.blocks import Suspicion, add_suspicions
from fedmatch.site.storage.catalog import Registration, list_all_registrations, list_registrations
from fedmatch.site.storage.cells import open_cells
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import check_source_is_imported, check_source_is_unchanged


def check_all_sources(layout: SiteLayout) -> None:
    """Raise `InputError` if a source with donors has an edit, which could name the person for the first time."""
    attributions = read_registry(layout).attributions
    for item in list_registrations(layout):
        if item.options.donor_column or (item.info.name, item.info.digest) in attributions:
            check_source_is_imported(item)
            check_source_is_unchanged(layout, item)


def _has_id(layout: SiteLayout, version: Registration, column: str, forms: set[str]) -> bool:
    if not (version.manifest and version.manifest.has_column(column)):
        return False
    with suppress(InputError, DamagedDatasetError), open_cells(layout, version.info.name, version.manifest) as cells:
        return not forms.isdisjoint(map(normalize_id, cells.read_column(column).categories))
    return True


def suspect_datasets_without_donors(layout: SiteLayout, person: DonorId) -> None:
    """Suspect each that has one of the ids of `person` in a column that is a donor column of another dataset."""
    registry = read_registry(layout)
    forms = {item.normal_form for item in registry.person_ids[person]}
    columns = sorted({item.donor_column for item in registry.attributions.values() if item.donor_column})
    add_suspicions(
        layout,
        (
            Suspicion(person, None, *key)
            for version in list_all_registrations(layout)
            if (key := (version.info.name, version.info.digest)) not in registry.attributions
            if any(_has_id(layout, version, column, forms) for column in columns)
        ),
    )
