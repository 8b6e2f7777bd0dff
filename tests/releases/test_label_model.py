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
from fedmatch.results import cells as cells_module
from tests.results.samples import create_cells, read_all_cells

METACELL_COUNT, METACELL_SIZE = 1200, 10
CELL_COUNT = METACELL_COUNT * METACELL_SIZE
TYPES = np.repeat([0, 1, 2], [8000, 3900, 100])
"""Pair `i` has the label of type `i`, and pair 3 a suppressed one."""
IS_WRONG = np.isin(np.arange(CELL_COUNT) // METACELL_SIZE % 100, range(20, 36))
"""Whole neighbourhoods of 16 meta-cells have the label of the other common type."""
PAIRS = np.where(IS_WRONG, 1 - TYPES, TYPES).astype(np.int32)
PAIRS[:10], PAIRS[10:20] = -1, 3
IS_LABELLED = np.arange(CELL_COUNT) >= 20


NOISE = np.frombuffer(hashlib.shake_256(b"cells").digest(CELL_COUNT * DIMENSION_COUNT), np.int8)
COMPONENTS = (NOISE.reshape(CELL_COUNT, -1) + 600 * np.eye(DIMENSION_COUNT)[TYPES]).astype(np.int16)


def create_receiver(pairs=PAIRS, **fields):
    return create_cells(
        pairs,
        scores=0.81,
        pair_count=4,
        cell_components=COMPONENTS,
        metacell_components=COMPONENTS[::METACELL_SIZE].astype(np.float32),
        metacell_offsets=np.arange(0, CELL_COUNT + 1, METACELL_SIZE),
        neighbors=(np.arange(METACELL_COUNT) // 4 * 4)[:, None] + np.arange(4),
        **fields,
    )


def assign_labels(pairs=PAIRS, version=CONTENT_VERSION, **fields):
    content = ReleaseContent(encode_arrays({"labels": np.array([0, 1, 2, -1], np.int32)}), ("B", "T", "rare"), version)
    release = ReceivedRelease(ReleaseRequest("0" * 24, "0" * 64, "rna", "labels", ("type",)), lambda: content)
    field = apply_releases([release], cells := create_receiver(pairs, **fields)).labels["type"]
    return SimpleNamespace(
        codes=read_all_cells(cells, field.read_codes), scores=read_all_cells(cells, field.compute_scores)
    )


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
    monkeypatch.setattr(cells_module, "_CELLS_PER_CHUNK", chunk_size)
    monkeypatch.setattr(cells_module, "MAX_THREAD_COUNT", thread_count)
    order = np.random.default_rng(chunk_size).permutation(CELL_COUNT).astype(np.int32)
    scores = assign_labels(cell_order=order).scores[IS_LABELLED]
    assert hashlib.sha256(scores.astype("<f4").tobytes()).hexdigest()[:16] == "5a03acd2bbfaaff4"


@pytest.mark.parametrize(("chunk_size", "selected_share"), [(777, 0.1), (CELL_COUNT, 0.0005)])
def test_chunks_have_the_embedding_of_the_selected_cells_that_are_not_withdrawn(
    monkeypatch, chunk_size, selected_share
):
    random = np.random.default_rng(0)
    expected = read_all_cells(create_receiver(), lambda chunk: chunk.embedding)
    metacell_components = np.repeat(COMPONENTS[::METACELL_SIZE], METACELL_SIZE, axis=0)
    np.testing.assert_allclose(expected, COMPONENTS + 0.5 * metacell_components, atol=1e-2)
    monkeypatch.setattr(cells_module, "_CELLS_PER_CHUNK", chunk_size)
    order, withdrawn_rows = random.permutation(CELL_COUNT).astype(np.int32), np.arange(0, CELL_COUNT, 4)
    indices = np.delete(np.argsort(order), withdrawn_rows)
    is_selected = (random.random(len(indices)) < selected_share) & (indices > 2000)
    cells = create_receiver(cell_order=order, withdrawn_rows=withdrawn_rows)
    chunks = [chunk.select_cells(is_selected[chunk.rows]) for chunk in cells.iterate_chunks()]
    rows, embedding = (np.concatenate([getattr(chunk, name) for chunk in chunks]) for name in ("rows", "embedding"))
    assert len(rows) > 1
    np.testing.assert_array_equal(np.sort(rows), np.flatnonzero(is_selected))
    np.testing.assert_array_equal(embedding, expected[indices[rows]])
