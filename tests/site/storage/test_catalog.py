import json
import shutil

import pytest

from fedmatch.checksums import append_checksum
from fedmatch.datasets.options import PrepareOptions
from fedmatch.errors import InputError
from fedmatch.site.commands.imports import restore_cells
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.storage.catalog import create_catalog_store, find_registration, get_registration_path
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.synthetic.sites import SyntheticSite
from tests.site.sites import create_site


def test_a_synthetic_source_without_a_generator_version_is_generated_as_it_was_prepared(tmp_path):
    layout, site = create_site(tmp_path), SyntheticSite("rna", 400, 1, 1, generator_version=1)
    registration = register_dataset(layout, "synthetic", site, PrepareOptions("rna"), thread_count=1)
    path = get_registration_path(layout, "synthetic")
    fields = json.loads(path.read_text())
    del fields["source"]["generator_version"], fields["crc32"]
    (layout.mirror_directory / "catalog" / path.name).unlink()
    path.write_text(json.dumps(fields))
    assert find_registration(layout, "synthetic") == registration
    for root in layout.cell_roots:
        shutil.rmtree(root)
    restore_cells(layout, find_registration(layout, "synthetic"), thread_count=1)
    with open_version_cells(layout, registration) as source:
        assert len(source.feature_names) == 5000


def test_only_a_corrected_declaration_supersedes_a_usable_dataset(tmp_path):
    layout, site = create_site(tmp_path), SyntheticSite("protein", 400, 1, 1)

    def register_source(source, *lineages, **options):
        return register_dataset(
            layout, "declared", source, PrepareOptions("protein", lineages=lineages, **options), thread_count=1
        )

    first = register_source(site, "T", "B")
    second = register_source(site, "T", "NK", "B", "myeloid")
    assert [item.info for item in second.predecessors] == [first.info]
    assert [item.info for item in register_source(site, "T", "B").list_versions()] == [second.info, first.info]
    with pytest.raises(InputError, match="another name"):
        register_source(site, "T", metacell_count=20)
    with pytest.raises(InputError, match="another name"):
        register_source(SyntheticSite("protein", 400, 2, 1), "T")


def test_catalog_of_a_later_release_is_refused(tmp_path):
    layout = create_site(tmp_path)
    register_dataset(layout, "cells", SyntheticSite("protein", 400, 1, 1), PrepareOptions("protein"), thread_count=1)
    fields = json.loads(get_registration_path(layout, "cells").read_text())
    assert fields["format_version"] == 5
    del fields["crc32"]
    content = append_checksum(json.dumps(fields | {"format_version": 6}).encode())
    create_catalog_store(layout).write_file("cells.json", content)
    with pytest.raises(InputError, match="format version is 6"):
        find_registration(layout, "cells")
