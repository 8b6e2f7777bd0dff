"""The score of a new label release, on a dataset whose embedding is its first components."""

import hashlib
from types import SimpleNamespace

import numpy as np
import pytest

from fedmatch.arrays import encode_arrays
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.protocol.releases import CONTENT_VERSION, ReleaseContent, ReleaseRequest
from fedmatch.releases.interfaces import ReceivedRelease
from fedmatch.releases.kinds import apply_releases
from fedmatch.results import receiver
from fedmatch.results.stored import StoredResult

METACELL_COUNT, METACELL_SIZE = 1200, 10
CELL_COUNT = METACELL_COUNT * METACELL_SIZE
TYPES = np.repeat([0, 1, 2], [8000, 3900, 100])
"""Pair `i` has the label of type `i`, and pair 3 a suppressed one."""
IS_WRONG = np.isin(np.arange(CELL_COUNT) // METACELL_SIZE % 100, range(20, 36))
"""Whole neighbourhoods of 16 meta-cells have the label of the other common type."""
PAIRS = np.where(IS_WRONG, 1 - TYPES, TYPES).astype(np.int32)
PAIRS[:10], PAIRS[10:20] = -1, 3
IS_LABELLED = np.arange(CELL_COUNT) >= 20


def create_result(pairs=PAIRS):
    noise = np.frombuffer(hashlib.shake_256(b"cells").digest(CELL_COUNT * DIMENSION_COUNT), np.int8)
    components = (noise.reshape(CELL_COUNT, -1) + 600 * np.eye(DIMENSION_COUNT)[TYPES]).astype(np.int16)
    metacells = np.arange(METACELL_COUNT)
    dataset = SimpleNamespace(
        cell_count=CELL_COUNT,
        metacell_count=METACELL_COUNT,
        cell_order=np.arange(CELL_COUNT),
        cell_components=components,
        metacell_components=components[::METACELL_SIZE].astype(np.float32),
        metacell_offsets=np.arange(0, CELL_COUNT + 1, METACELL_SIZE),
        component_scales=np.ones(DIMENSION_COUNT, np.float32),
        empty_cell_count=0,
        neighbors=(metacells // 4 * 4)[:, None] + np.arange(4),
    )
    arrays = {
        "pair": pairs,
        "score": np.full(CELL_COUNT, 0.81, np.float16),
        "embedding_mean": np.zeros(DIMENSION_COUNT, np.float32),
        "embedding_loadings": np.eye(DIMENSION_COUNT, dtype=np.float32),
        "embedding_metacell_weight": np.array([0.5], np.float32),
    }
    return StoredResult(None, dataset, arrays)


def assign_labels(pairs=PAIRS, indices=slice(None), version=CONTENT_VERSION):
    content = ReleaseContent(encode_arrays({"labels": np.array([0, 1, 2, -1], np.int32)}), ("B", "T", "rare"), version)
    release = ReceivedRelease(ReleaseRequest("0" * 24, "0" * 64, "rna", "labels", ("type",)), lambda: content)
    cells = receiver.create_receiver_cells(create_result(pairs), np.arange(CELL_COUNT)[indices], None)
    return apply_releases([release], cells).labels["type"]


def test_wrong_labels_that_their_neighbours_share_score_below_all_right_ones():
    scores = assign_labels().scores
    assert scores[IS_WRONG].max() < scores[IS_LABELLED & ~IS_WRONG].min()
    assert scores[TYPES == 2].mean() > 0.7
    assert np.ptp(assign_labels(version=3).scores[IS_LABELLED]) < 0.5


def test_cell_keeps_its_pairs_label_and_an_unmatched_one_gets_none():
    field = assign_labels()
    np.testing.assert_array_equal(field.codes, np.where(IS_LABELLED, PAIRS, -1))
    np.testing.assert_array_equal(np.isnan(field.scores), ~IS_LABELLED)


@pytest.mark.parametrize(("pair", "expected"), [(-1, np.nan), (3, np.nan), (0, 0.9), (2, 0.9)])
def test_all_cells_can_have_one_pair(pair, expected):
    np.testing.assert_allclose(assign_labels(np.full(CELL_COUNT, pair, np.int32)).scores, expected, rtol=1e-3)


@pytest.mark.parametrize(("chunk_size", "thread_count"), [(50_000, 1), (777, 4)])
def test_scores_are_fixed_whatever_the_chunks_and_the_input_order(monkeypatch, chunk_size, thread_count):
    """Stored releases export these bits, so a change of the arithmetic needs a new `CONTENT_VERSION`."""
    monkeypatch.setattr(receiver, "_CELLS_PER_CHUNK", chunk_size)
    monkeypatch.setattr(receiver, "MAX_THREAD_COUNT", thread_count)
    indices = np.random.default_rng(chunk_size).permutation(CELL_COUNT)
    scores = assign_labels(indices=indices).scores[np.argsort(indices)][IS_LABELLED]
    assert hashlib.sha256(scores.astype("<f4").tobytes()).hexdigest()[:16] == "5a03acd2bbfaaff4"


def test_chunks_have_the_embedding_of_the_selected_cells_that_are_not_withdrawn(monkeypatch):
    monkeypatch.setattr(receiver, "_CELLS_PER_CHUNK", 777)
    result, random = create_result(), np.random.default_rng(0)
    indices = random.permutation(CELL_COUNT)[:9000]
    is_selected = (random.random(len(indices)) < 0.1) & (indices > 2000)
    chunks = receiver.create_receiver_cells(result, indices, None).map_embedding(is_selected, lambda *chunk: chunk)
    rows, embedding = map(np.concatenate, zip(*chunks, strict=True))
    np.testing.assert_array_equal(np.sort(rows), np.flatnonzero(is_selected))
    np.testing.assert_array_equal(embedding, result.embed_cells()[indices[rows]])
