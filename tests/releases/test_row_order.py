"""Labels and imputed genes do not depend on the order of a source's rows."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.releases import imputation
from fedmatch.releases.columns import label_metacells
from tests.datasets.preparation.fixtures import TYPE_COUNT, generate_counts, prepare_file, write_matrix


@pytest.mark.parametrize("has_donors", [False, True])
def test_equal_cells_with_different_labels_vote_alike_in_any_order(tmp_path, has_donors):
    """The first 100 cells have two further copies, and the next 100 one. Random labels make many votes close."""
    random, columns = np.random.default_rng(0), []
    counts = generate_counts()[0][np.r_[:1000, :100, :200]]
    codes, donors = random.integers(-1, TYPE_COUNT, len(counts)), random.integers(3, size=len(counts)).astype(str)
    for rows in (np.arange(len(counts)), random.permutation(len(counts))):
        path = write_matrix(tmp_path, counts[rows], donor=donors[rows])
        dataset = prepare_file(path, donor_column="donor" if has_donors else None)
        stored_codes = codes[rows][dataset.cell_order]
        columns.append(label_metacells(dataset, "type", range(TYPE_COUNT), stored_codes, dataset.cell_donors))
    assert len(np.unique(columns[0].metacell_codes)) >= TYPE_COUNT
    np.testing.assert_array_equal(columns[0].metacell_codes, columns[1].metacell_codes)


class Chunk(SimpleNamespace):
    def select_cells(self, selection):
        return Chunk(**{name: values[selection] for name, values in vars(self).items()})


@pytest.mark.parametrize("uses_input_order", [False, True])
def test_only_the_landmarks_of_earlier_releases_depend_on_the_row_order(monkeypatch, uses_input_order):
    monkeypatch.setattr(imputation, "_MAX_SAMPLE_SIZE", 300)
    random, count, directions = np.random.default_rng(0), 1000, []
    pairs, embedding = random.integers(-1, 50, count), random.normal(size=(count, DIMENSION_COUNT)).astype(np.float32)
    for rows in (np.arange(count), random.permutation(count)):
        whole = Chunk(rows=rows, pairs=pairs, metacells=np.arange(count) // 10, embedding=embedding)
        chunks = [whole.select_cells(slice(400)), whole.select_cells(slice(400, None))]
        cells = SimpleNamespace(
            row_count=count,
            pair_counts=np.bincount(pairs + 1)[1:],
            iterate_chunks=chunks.__iter__,
            map_chunks=lambda function, chunks=chunks: map(function, chunks),
        )
        directions.append(imputation.find_landmarks(cells, uses_input_order).directions)
    assert np.array_equal(*directions) != uses_input_order
