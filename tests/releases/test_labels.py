from types import SimpleNamespace

import numpy as np

from fedmatch.arrays import encode_arrays
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.releases.interfaces import ReceivedRelease
from fedmatch.releases.kinds import apply_releases
from tests.results.samples import create_cells, read_all_cells


def assign_labels(pairs):
    """Apply a release as 0.4.0 stored it."""
    content = ReleaseContent(encode_arrays({"labels": np.array([0, 1, -1], np.int32)}), ("B", "T"))
    release = ReceivedRelease(ReleaseRequest("0" * 24, "0" * 64, "rna", "labels", ("type",)), lambda: content)
    cells = create_cells(pairs, metacell_offsets=np.arange(0, 10, 3), neighbors=np.array([[1], [0], [1]]))
    field = apply_releases([release], cells).labels["type"]
    return SimpleNamespace(
        codes=read_all_cells(cells, field.read_codes), scores=read_all_cells(cells, field.compute_scores)
    )


def test_score_falls_where_the_neighbourhood_has_another_label():
    field = assign_labels([0, 0, 1, 0, 2, -1, 1, 1, 1])
    assert field.codes.tolist() == [0, 0, 1, 0, -1, -1, 1, 1, 1]
    np.testing.assert_allclose(2 * field.scores, [0.75, 0.75, 0.25, 0.75, np.nan, np.nan, 0.75, 0.75, 0.75])


def test_cells_without_any_label_have_no_score():
    assert np.isnan(assign_labels([2, -1, 2] * 3).scores).all()
