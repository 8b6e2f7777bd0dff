import numpy as np
import pytest

from fedmatch.datasets.prepared import load_dataset
from fedmatch.datasets.redaction import write_redacted_dataset
from fedmatch.errors import UnavailableError
from fedmatch.lineages.names import UNKNOWN_INDEX
from fedmatch.site.governance import erasure
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_archive
from tests.datasets.preparation.fixtures import get_members
from tests.site.sites import commit_withdrawal


def test_damaged_redaction_does_not_replace_the_intact_dataset(tmp_path, monkeypatch):
    def write_truncated_dataset(dataset, rows, *directories):
        write_redacted_dataset(dataset, rows, *directories)
        (path := directories[-1] / "cell_name_bytes.npy").write_bytes(path.read_bytes()[:-1])

    layout = load_layout(extract_archive(tmp_path, "0.3.0").get_node_directory("rna"))
    digest = find_registration(layout, "cells").info.digest
    commit_withdrawal(layout, "cells")
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="failed its verification"):
        patch.setattr(erasure, "write_redacted_dataset", write_truncated_dataset)
        erasure.complete_erasures(layout)
    erasure.complete_erasures(layout)
    assert erasure.is_redacted(layout, digest)
    assert [damage for damage in repair_site_files(layout) if damage.kind == "datasets"] == []


def test_lineages_of_metacells_without_a_remaining_cell_are_erased(tmp_path):
    layout = load_layout(extract_archive(tmp_path / "archive", "0.3.0").get_node_directory("protein"))
    dataset = open_dataset(layout, find_registration(layout, "cells").info.digest)
    metacell = np.flatnonzero(dataset.metacell_lineages != UNKNOWN_INDEX)[0]
    write_redacted_dataset(dataset, get_members(dataset)[metacell], tmp_path / "redacted")
    expected = np.where(np.arange(dataset.metacell_count) == metacell, UNKNOWN_INDEX, dataset.metacell_lineages)
    np.testing.assert_array_equal(load_dataset(tmp_path / "redacted").metacell_lineages, expected)
