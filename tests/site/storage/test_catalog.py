import json

from fedmatch.datasets.options import PrepareOptions
from fedmatch.site.storage.catalog import get_registration_path, read_registration, register_dataset
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.sources import open_verified_source
from fedmatch.synthetic.sites import SyntheticSite
from tests.site.sites import create_site


def test_a_synthetic_source_without_a_generator_version_is_generated_as_it_was_prepared(tmp_path):
    layout, site = create_site(tmp_path), SyntheticSite("rna", 400, 1, 1, generator_version=1)
    registration = register_dataset(layout, "synthetic", site, PrepareOptions("rna"), thread_count=1)
    path = get_registration_path(layout, "synthetic")
    fields = json.loads(path.read_text())
    del fields["source"]["generator_version"]
    path.write_text(json.dumps(fields))
    assert read_registration(path) == registration
    with open_verified_source(layout, open_dataset(layout, registration.info.digest)) as source:
        assert len(source.feature_names) == 5000
