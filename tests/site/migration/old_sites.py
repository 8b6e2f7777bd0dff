"""What the tests of the migration ask of a site."""

from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.site.migration.blocks import describe_block
from fedmatch.site.storage.catalog import list_all_registrations, list_registrations
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.site.storage.datasets import open_dataset


def withdraw_donor(layout, name, donor):
    withdraw_site_donor(layout.directory, name, donor)


def read_prepared_names(layout):
    """Return by dataset name the cell names that any of its prepared versions still has."""
    names = {}
    for version in list_all_registrations(layout):
        cell_names = open_dataset(layout, version.info.digest).read_cell_names().to_pylist()
        names.setdefault(version.info.name, set()).update(filter(None, cell_names))
    return names


def read_stored_names(layout, version):
    with open_version_cells(layout, version) as cells:
        return cells.read_cell_names().to_pylist()


def list_blocked_names(layout):
    return sorted(item.info.name for item in list_registrations(layout) if describe_block(layout, item.info.digest))


def find_files(layout, text):
    """Return the site's files that contain `text`."""
    return [path for path in layout.directory.rglob("*") if path.is_file() and text.encode() in path.read_bytes()]
