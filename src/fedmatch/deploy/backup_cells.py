"""Which imported cells a site's backup holds. Values that an unchanged source gives again can be left out."""

from collections.abc import Iterator
from typing import NamedTuple

from fedmatch.errors import FedmatchError
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.cells import list_missing_names
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import list_reimportable_names
from fedmatch.system import count_cores


class CellSelection(NamedTuple):
    omitted_paths: frozenset[str] = frozenset()
    """The paths relative to the data directory and to the mirror."""
    omitted_sources: tuple[str, ...] = ()
    """Every file that the import of the omitted values requires, also sample sheets and metadata tables."""
    included_cell_count: int = 0


def select_cells(layout: SiteLayout, includes_cells: bool) -> CellSelection:
    """Call it with `lock_datasets` held. The annotations are always included."""
    omitted_names = set() if includes_cells else list_reimportable_names(layout)
    sources, cell_counts = set[str](), dict[str, int]()
    for version in list_all_registrations(layout):
        for batch in version.manifest.batches if version.manifest else ():
            counts = {f"{version.info.name}/{item.values_name}": item.cell_count for item in batch.partitions}
            cell_counts |= {name: count for name, count in counts.items() if name not in omitted_names}
            if not omitted_names.isdisjoint(counts):
                sources.update(file.path for file in batch.origin.files)
    paths = frozenset(f"{layout.cell_roots[0].name}/{name}" for name in omitted_names)
    return CellSelection(paths, tuple(sorted(sources)), sum(cell_counts.values()))


def import_missing_cells(layout: SiteLayout) -> Iterator[str]:
    """Import the values that neither disk has from their sources, and yield the cause of each failure."""
    for version in reversed(list_all_registrations(layout)):
        if list_missing_names(layout, version):
            from fedmatch.site.commands.imports import restore_cells  # The readers take a second to import.

            try:
                restore_cells(layout, version, thread_count=count_cores())
            except (FedmatchError, OSError) as error:
                yield str(error)
