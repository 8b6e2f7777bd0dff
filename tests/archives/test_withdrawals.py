"""The sites of every release migrate, export as before and accept a withdrawal, with and without their sources."""

import shutil

import anndata
import pytest

from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.errors import InputError
from fedmatch.protocol.spec import SIDES
from fedmatch.site.export import load_result
from fedmatch.site.migration.steps import load_migrated_layout
from fedmatch.site.storage.catalog import find_registration, list_all_registrations
from tests.archives.archive import RELEASES, extract_archive
from tests.archives.exports import assert_same_export
from tests.site.migration.old_sites import withdraw_donor
from tests.site.sites import remove_servers

DONOR = "donor-3"


@pytest.mark.parametrize("has_sources", [True, False])
@pytest.mark.parametrize("release", RELEASES)
def test_migrated_sites_export_the_same_and_then_lose_exactly_one_donor(tmp_path, release, has_sources):
    archive = extract_archive(tmp_path, release)
    donors = {side: anndata.read_h5ad(tmp_path / "sources" / f"{side}.h5ad").obs["donor"] for side in SIDES}
    if not has_sources:
        shutil.rmtree(tmp_path / "sources")
    has_cells = has_sources or release >= "0.5.0"
    layouts = {side: remove_servers(load_migrated_layout(archive.get_node_directory(side))) for side in SIDES}
    for layout in layouts.values():
        assert {version.manifest is not None for version in list_all_registrations(layout)} == {has_cells}
    for run_name, side in archive.list_results():
        actual = load_result(layouts[side].directory, archive.run_ids[run_name])
        assert_same_export(actual, archive.read_export(run_name, side))

    for side, layout in layouts.items():
        if release == "0.1.0" and not has_sources:  # Only the source says which cells are the donor's.
            with pytest.raises(InputError, match="put its source back"):
                withdraw_site_donor(layout.directory, "cells", DONOR)
            continue
        # This dataset of release 0.1.0 has the same ids in a column, but no donors.
        assert withdraw_donor(layout, "cells", DONOR) == ["table"] * ((release, side) == ("0.1.0", "protein"))
        registration, expected_names = find_registration(layout, "cells"), donors[side].index[donors[side] != DONOR]
        assert bool(registration.predecessors) == has_cells
        assert not has_cells or registration.manifest.cell_count == len(expected_names)
        for run_name in (name for name, site in archive.list_results() if site == side):
            expected, actual = (
                archive.read_export(run_name, side),
                load_result(layout.directory, archive.run_ids[run_name]),
            )
            if run_name == "tumour" or (run_name, side) == ("withdrawn", "rna"):  # They used other datasets.
                assert_same_export(actual, expected)
            else:
                assert list(actual.obs_names) == list(expected_names)
                assert list(actual.obs["match_pair"]) == list(expected.obs["match_pair"][expected_names])
