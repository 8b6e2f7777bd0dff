import json

import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.errors import InputError
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.storage.catalog import find_registration, get_registration_path
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.sources import open_verified_source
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
    with open_verified_source(layout, registration, open_dataset(layout, registration.info.digest)) as source:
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
