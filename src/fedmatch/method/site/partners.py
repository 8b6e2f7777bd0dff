"""What a cell needs to know of each pair, in one cache line."""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.lanes import (
    DIRECTION_NORM,
    DIRECTION_WORD_COUNT,
    allocate_zeros,
    pack_word,
)
from fedmatch.method.wire import UNIT_SCALE, decode_values, encode_values
from fedmatch.numerics.elementary import compute_power
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import freeze_array

COLUMN_COUNT = DIRECTION_WORD_COUNT + 4
FACTOR, POPULATION, LINEAGE_MASK, PAIR_NUMBER = range(DIRECTION_WORD_COUNT, COLUMN_COUNT)
"""The columns after the words of the partner's direction. A pair's number is its id plus 1."""
ROW_TYPE = np.dtype([("words", np.int32, COLUMN_COUNT)])
"""A kernel copies a row of this type with one vector instruction."""
FACTOR_SCALE = 512
"""The factor of a perfectly compact partner."""


@compile_borrowing
def _fill_table(vectors: Array, columns: Array, pair_metacells: Array, table: Array) -> None:
    for pair in range(len(vectors)):
        vector, row, square_sum = vectors[pair], table[pair_metacells[pair]], 0
        for dimension in range(CHOICE_DIMENSION_COUNT):
            square_sum += vector[dimension] * vector[dimension]
        scale = np.float32(DIRECTION_NORM) / np.sqrt(np.float32(max(square_sum, 1)))
        for word in range(DIRECTION_WORD_COUNT):
            row[word] = pack_word(scale * np.float32(vector[2 * word + 1]), scale * np.float32(vector[2 * word]))
        for column in range(len(columns)):
            row[DIRECTION_WORD_COUNT + column] = columns[column, pair]


def _compute_factors(final_state: Arrays) -> Array:
    """Return the factor, from 0 to 1, of the similarities with each pair's partner."""
    compactness = decode_values(final_state["partner_compactness"], UNIT_SCALE)
    return compute_power(compactness, METHOD.compactness_exponent)


def build_partner_table(final_state: Arrays, pair_metacells: Array, metacell_count: int) -> Array:
    """Return int32[own meta-cell, COLUMN_COUNT], with zeros for a meta-cell that has no pair.

    Similar meta-cells have close indices, so the rows that a meta-cell needs are mostly in the cache.
    """
    table = allocate_zeros(metacell_count * COLUMN_COUNT, np.int32).reshape(-1, COLUMN_COUNT)
    columns = [
        encode_values(_compute_factors(final_state), FACTOR_SCALE, np.int16),
        final_state["partner_populations"],
        final_state["partner_lineages"],
        np.arange(1, len(pair_metacells) + 1),
    ]
    vectors = freeze_array(final_state["partner_vectors"], np.int8)
    _fill_table(vectors, np.array(columns, np.int32), pair_metacells, table)
    return table
