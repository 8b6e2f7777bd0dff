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

PARTNER_TYPE = np.dtype(
    [
        ("words", np.int32, DIRECTION_WORD_COUNT),
        ("factor", np.int32),
        ("population", np.uint32),
        ("lineage_mask", np.int32),
        ("pair_number", np.int32),
    ]
)
"""The `words` have the even dimensions of the direction in their upper halves. A pair's number is its id plus 1."""
FACTOR_SCALE = 512
"""The factor of a perfectly compact partner."""


@compile_borrowing
def _fill_table(vectors: Array, columns: Array, pair_metacells: Array, table: Array) -> None:
    for pair in range(len(vectors)):
        vector, partner, square_sum = vectors[pair], table[pair_metacells[pair]], 0
        for dimension in range(CHOICE_DIMENSION_COUNT):
            square_sum += vector[dimension] * vector[dimension]
        scale = np.float32(DIRECTION_NORM) / np.sqrt(np.float32(max(square_sum, 1)))
        for word in range(DIRECTION_WORD_COUNT):
            partner.words[word] = pack_word(
                scale * np.float32(vector[2 * word + 1]), scale * np.float32(vector[2 * word])
            )
        partner.factor, partner.population, partner.lineage_mask = columns[0, pair], columns[1, pair], columns[2, pair]
        partner.pair_number = pair + 1


def _compute_factors(final_state: Arrays) -> Array:
    """Return the integer factor of the similarities with each pair's partner."""
    levels = decode_values(np.arange(256).astype(np.int8), UNIT_SCALE)
    factors = encode_values(compute_power(levels, METHOD.compactness_exponent), FACTOR_SCALE, np.int16)
    return factors.take(final_state["partner_compactness"])


def build_partner_table(final_state: Arrays, pair_metacells: Array, metacell_count: int) -> Array:
    """Return a `PARTNER_TYPE` for each own meta-cell, with zeros for one that has no pair.

    Similar meta-cells have close indices, so the rows that a meta-cell needs are mostly in the cache.
    """
    table = allocate_zeros(metacell_count, PARTNER_TYPE)
    columns = [
        _compute_factors(final_state),
        final_state["partner_populations"],
        final_state["partner_lineages"],
    ]
    vectors = freeze_array(final_state["partner_vectors"], np.int8)
    _fill_table(vectors, np.array(columns, np.int32), pair_metacells, table)
    return table
