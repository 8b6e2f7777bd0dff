import pytest

from fedmatch.datasets.redaction import write_redacted_dataset
from fedmatch.errors import UnavailableError
from fedmatch.site.governance import erasure
from fedmatch.site.governance.withdrawal import withdraw_donor
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.stores import repair_site_files
from tests.archives.archive import extract_archive


def test_damaged_redaction_does_not_replace_the_intact_dataset(tmp_path, monkeypatch):
    def write_truncated_dataset(dataset, rows, donors, directory):
        write_redacted_dataset(dataset, rows, donors, directory)
        (path := directory / "cell_name_bytes.npy").write_bytes(path.read_bytes()[:-1])

    layout = load_layout(extract_archive(tmp_path, "0.3.0").get_node_directory("rna"))
    digest = (registration := find_registration(layout, "cells")).info.digest
    withdraw_donor(layout, registration, open_dataset(layout, digest).donor_names[0])
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="failed its verification"):
        patch.setattr(erasure, "write_redacted_dataset", write_truncated_dataset)
        erasure.complete_erasures(layout)
    erasure.complete_erasures(layout)
    assert erasure.is_redacted(layout, digest)
    assert [damage for damage in repair_site_files(layout) if damage.kind == "datasets"] == []
