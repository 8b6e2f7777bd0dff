"""A researcher signs the runs of an atlas, so it can name a finished run on a dataset that starts no further run."""

from contextlib import nullcontext

import msgspec
import pytest

from fedmatch.errors import PolicyError
from fedmatch.protocol.atlas import PopulationRequest
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.governance.atlas_releases import AtlasDataset, authorize_populations, authorize_summary
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from tests.archives.archive import RELEASES, extract_archive


@pytest.mark.parametrize("release", RELEASES)
def test_atlas_releases_need_a_dataset_with_the_present_floors(tmp_path, release):
    archive = extract_archive(tmp_path / "archive", release)
    layout = load_layout(archive.get_node_directory("rna"))
    policy = msgspec.structs.replace(load_policy(layout.policy_path), atlas_embedding=True, atlas_populations=True)
    write_policy(layout.policy_path, policy)
    registry, run = DatasetRegistry(layout, "rna", 1), read_site_record(layout, archive.run_ids["succeeded"])
    dataset = AtlasDataset("immune", "cells", (run.request,), "")
    request = PopulationRequest("", "cells", (archive.links[0][1],))
    expectation = pytest.raises(PolicyError, match="weaker floors") if release < "0.4.0" else nullcontext()
    with expectation:
        authorize_populations(registry, dataset, request)
    with expectation:
        authorize_summary(registry, dataset)
