"""A withdrawal should change no other donor's consensus label."""

import pytest

from fedmatch.site.atlas_export import load_atlas
from tests.archives.archive import extract_atlases
from tests.system.commands import run_command, run_json_command


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the votes' weights are fitted again to the other cells")
def test_other_donors_keep_their_atlas_labels(tmp_path):
    directory = extract_atlases(tmp_path / "archive").get_node_directory("protein-2")
    expected = load_atlas(directory, "immune", offline=True).obs["atlas_label"].astype(str)
    donor = run_json_command("site", "donors", "--directory", directory)[0]["ids"][0]
    arguments = "--directory", directory, "--cohort", donor["cohort"], "--donor", donor["id"]
    run_command("site", "withdraw", *arguments, expected_code=3)  # Its servers are stopped.
    actual = load_atlas(directory, "immune", offline=True).obs["atlas_label"].astype(str)
    if len(actual) == len(expected):
        pytest.fail("the withdrawal has erased no cell")
    assert (actual == expected[actual.index]).all()
