import base64
import json
import stat

import numpy as np
import pytest

from fedmatch.datasets.prepared import load_dataset, verify_dataset
from fedmatch.errors import InputError
from tests.datasets.preparation.fixtures import (
    generate_counts,
    get_feature_names,
    prepare_file,
    prepare_matrix,
    write_matrix,
)


@pytest.fixture
def dataset(tmp_path):
    return prepare_matrix(tmp_path, generate_counts(300)[0])


def test_dataset_is_private_and_read_only(dataset):
    assert stat.S_IMODE(dataset.directory.stat().st_mode) == 0o700
    assert not any(getattr(dataset, name).flags.writeable for name in dataset.checksums)
    assert repr(dataset.secret) not in repr(dataset)


def test_corruption_of_any_array_is_detected(dataset):
    paths = list(dataset.directory.glob("*.npy"))
    assert len(paths) >= 11
    for path in paths:
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        with pytest.raises(InputError, match=path.name):
            verify_dataset(load_dataset(dataset.directory))
        for length in (0, 20, len(content) - 1):
            path.write_bytes(content[:length])
            with pytest.raises(InputError, match="cannot load"):
                load_dataset(dataset.directory)
        path.write_bytes(content)
    verify_dataset(load_dataset(dataset.directory))


@pytest.mark.parametrize(
    ("edit_manifest", "message"),
    [
        (lambda manifest: manifest.update(format_version=99), "format version is 99"),
        (lambda manifest: manifest.update(secret=base64.b64encode(bytes(32)).decode()), "does not match its digest"),
        (lambda manifest: manifest["description"].update(min_metacell_size=50), "does not match its digest"),
        (lambda manifest: manifest["description"]["checksums"].update(neighbors="0"), "does not match its digest"),
        (lambda manifest: manifest.pop("digest"), "missing required field"),
    ],
)
def test_edited_manifest_is_refused(dataset, edit_manifest, message):
    path = dataset.directory / "manifest.json"
    manifest = json.loads(path.read_text())
    edit_manifest(manifest)
    path.write_text(json.dumps(manifest))
    with pytest.raises(InputError, match=message):
        load_dataset(dataset.directory)


def test_donors_and_feature_names_are_stored(tmp_path):
    donors = np.array(["b", "c", "a"] * 100)
    dataset = prepare_file(write_matrix(tmp_path, generate_counts(300)[0], donor=donors), donor_column="donor")
    assert dataset.donor_names == ("a", "b", "c")
    assert np.array(dataset.donor_names)[dataset.restore_input_order(dataset.cell_donors)].tolist() == donors.tolist()
    assert list(dataset.feature_names) == get_feature_names(30)
