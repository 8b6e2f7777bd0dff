"""A successor is read as its predecessor was, if the readers' rules have changed since."""

import pytest
from msgspec.structs import replace

from fedmatch.datasets.sources import file_source
from fedmatch.datasets.sources.columns import classify_columns
from fedmatch.site.commands.prepare import restore_dataset
from fedmatch.site.storage.catalog import find_registration, write_registration
from tests.site.governance.cohorts import Site, create_cohort


@pytest.mark.parametrize(("role", "has_donor_files"), [("unknown", False), ("unknown", True), ("ignore", True)])
def test_successor_keeps_a_feature_that_the_rules_now_reject(tmp_path, monkeypatch, role, has_donor_files):
    def reject_first_column(*arguments):
        result = classify_columns(*arguments)
        result.assignments[0] = result.assignments[0]._replace(role=role)
        return result

    site, get_interpretation = Site(tmp_path), file_source.FileSource.get_interpretation
    # Release 0.3.0 stored no `header_indices`.
    monkeypatch.setattr(
        file_source.FileSource,
        "get_interpretation",
        lambda source: replace(get_interpretation(source), header_indices=()),
    )
    (site.prepare_files if has_donor_files else site.prepare_cells)("blood", create_cohort())
    registration = find_registration(site.layout, "blood")
    expected_features = registration.interpretation.features
    write_registration(site.layout, replace(registration, interpretation=None))  # Only its manifests had one.
    monkeypatch.setattr(file_source, "classify_columns", reject_first_column)
    if has_donor_files:
        (site.directory / "file1.h5ad").unlink()
    for donor in ("P1", "P0"):
        site.withdraw_donor("blood", donor)
        assert site.is_usable("blood")
    successor = find_registration(site.layout, "blood")
    assert successor.interpretation.features == expected_features
    assert site.count_cells("blood") == [0, 0, 200, 200, 200, 200]
    restore_dataset(site.layout, successor, thread_count=1)
