"""Each cell's choice among the candidates of its group.

A cell's scores are those of its meta-cell plus `residual @ loadings`. They are never computed: the loadings are
multiplied by each candidate's direction once for the group, and a cell multiplies its residual by those few rows.
The length of its scores is estimated from that of the residual, and from one more row for the group's direction.

A choice is a uint16: the index of the candidate, plus `INDEX_LIMIT` times the similarity in units of
`1 / SIMILARITY_SCALE`. The similarity is the cosine times the partner's factor, and 0 if that is not positive.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.site.candidates import CANDIDATE_COUNT, Candidates
from fedmatch.method.site.groups import Groups
from fedmatch.method.site.lanes import (
    DIRECTION_NORM,
    DIRECTION_WORD_COUNT,
    MIN_NORM,
    Record,
    Scratch,
    multiply_rows,
    pack_columns,
    pack_word,
    swap_halves,
    unpack_word,
)
from fedmatch.method.site.partners import FACTOR_SCALE
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined
from fedmatch.numerics.linear_algebra import multiply_matrices, sum_rows
from fedmatch.numerics.residuals import COMPONENT_COUNT, MIDDLE_LEVEL, WORD_COUNT, decode_levels
from fedmatch.numerics.vectors import compute_mean, compute_row_dots, freeze_array, transform_rows

INDEX_LIMIT = 16
SIMILARITY_SCALE = 2048
MEAN_WIDTH = 2 * INDEX_LIMIT
"""The int16 values of a mean direction: the lower halves of its words, and from the middle on their upper halves."""
_ROW_COUNT = CANDIDATE_COUNT + 1
"""The last row belongs to the group's own direction."""
_LEVEL_WORD_COUNT = COMPONENT_COUNT // 2
_TILE_SIZE = 32
"""Cells of one group whose residuals are multiplied together."""
_BATCH_SIZE = 16
"""Cells of one meta-cell that choose together."""
_MAX_ROW_NORM = 600
"""The largest norm of a row's integer weights. Their dot product with any centred levels then fits into an int16."""
_MAX_LOADING_NORM = 180
"""The largest norm of a component's integer loadings. Their dot product with a direction then fits into an int16."""
_MIN_SQUARE_SHARE = np.float32(0.3)
"""The least share of a cell's squared length if its residual were orthogonal to its meta-cell; it bounds the error of
the estimate.
"""
_MAX_SQUARE_SUM = round(_LEVEL_WORD_COUNT * MIDDLE_LEVEL**2)
"""`(level - MIDDLE_LEVEL) ** 2` is `MIDDLE_LEVEL ** 2 - level * (15 - level)`."""
_MEAN_SHIFT = 7

_CHOOSER_TYPE = np.dtype(
    [
        ("loadings", np.int32, (DIRECTION_WORD_COUNT, COMPONENT_COUNT)),
        ("dots", np.int32, COMPONENT_COUNT),
        ("weights", np.int32, (_ROW_COUNT, _LEVEL_WORD_COUNT)),
        ("partners", np.int32, (_ROW_COUNT, INDEX_LIMIT)),
        ("words", np.int32, (WORD_COUNT - 1, _TILE_SIZE)),
        ("levels", np.int32, (_LEVEL_WORD_COUNT, _TILE_SIZE)),
        # A batch that starts in the last lanes of a tile reads on into the next row or field. Integers that it took
        # for steps would be subnormal, and slow.
        ("sums", np.int32, (_ROW_COUNT, _TILE_SIZE)),
        ("steps", np.float32, _TILE_SIZE + _BATCH_SIZE),
        ("squares", np.int32, _TILE_SIZE),
        ("factors", np.int32, INDEX_LIMIT),
        ("origins", np.int32, INDEX_LIMIT),
        ("utilities", np.float32, INDEX_LIMIT),
        ("tags", np.int32, INDEX_LIMIT),
        ("counts", np.int32, INDEX_LIMIT),
        ("mean", np.int32, INDEX_LIMIT),
        ("gain", np.float32),
        ("weight_factor", np.float32),
        ("sum_factor", np.float32),
        ("residual_variance", np.float32),
    ]
)


@compile_inlined
def _load_candidates(chooser: Record, table: Array, rows: Array, biases: Array, center: Record) -> None:
    """Write the `weights` of the levels for each row, and the `origins` that centre the levels."""
    for index in range(CANDIDATE_COUNT):
        partner = table[rows[index]]
        for word in range(DIRECTION_WORD_COUNT):
            chooser.partners[index, word] = partner.words[word]
        chooser.factors[index] = partner.factor
        chooser.tags[index] = np.int32(biases[index] * np.float32(2**16)) * INDEX_LIMIT + index
    for word in range(DIRECTION_WORD_COUNT):
        chooser.partners[CANDIDATE_COUNT, word] = swap_halves(center.words[word])
    chooser.factors[CANDIDATE_COUNT] = FACTOR_SCALE
    for row in range(_ROW_COUNT):
        multiply_rows(chooser.partners[row], chooser.loadings, 0, chooser.dots)
        scale, total = chooser.weight_factor * np.float32(chooser.factors[row]), np.int32(0)
        for word in range(_LEVEL_WORD_COUNT):
            odd, even = chooser.dots[_LEVEL_WORD_COUNT + word], chooser.dots[word]
            chooser.weights[row, word] = weight = pack_word(scale * np.float32(odd), scale * np.float32(even))
            total = np.int32(total + weight)
        low, high = unpack_word(total)
        chooser.origins[row] = -(low + high) * int(MIDDLE_LEVEL * 2**16) - low * int(MIDDLE_LEVEL)


@compile_inlined
def _multiply_residuals(chooser: Record, residuals: Array, steps: Array, first: int, count: int) -> None:
    """Write the `sums` and the `steps` of `count` cells, and the `squares` of the levels of their even components."""
    for lane in range(count):
        cell = np.uint64((first + lane) * WORD_COUNT)
        for word in range(WORD_COUNT - 1):
            chooser.words[word, lane] = residuals[cell + np.uint64(word)]
        chooser.steps[lane] = steps[cell + np.uint64(WORD_COUNT - 1)]
    for lane in range(_TILE_SIZE):
        total = np.int32(0)
        for row in range(_LEVEL_WORD_COUNT):
            levels = np.int32(chooser.words[row // 4, lane] >> row % 4 * 4) & 0x000F000F
            chooser.levels[row, lane] = levels
            total = np.int32(total + levels * (levels ^ 0x000F000F))
        chooser.squares[lane] = _MAX_SQUARE_SUM - (total & 0xFFFF)
    for row in range(_ROW_COUNT):
        multiply_rows(chooser.weights[row], chooser.levels, chooser.origins[row], chooser.sums[row])


@compile_inlined
def _choose_batch(chooser: Record, start: np.uint64, norm: np.float32, center_norm: np.float32, choices: Array) -> None:
    """Write a batch of `choices` from the lane `start` on, for a meta-cell of the length `norm`."""
    typical_norm, gain = np.sqrt(norm * norm + chooser.residual_variance), chooser.gain
    sum_factor, center_factor = chooser.sum_factor / typical_norm, np.float32(2) * chooser.sum_factor * center_norm
    for index in range(_BATCH_SIZE):
        lane = start + np.uint64(index)
        step = chooser.steps[lane]
        scale, best, tag = step * sum_factor, np.float32(-np.inf), np.int32(0)
        for row in range(CANDIDATE_COUNT):
            utility = np.float32(chooser.sums[row, lane]) * scale + chooser.utilities[row]
            row_tag = chooser.tags[row]
            tag, best = row_tag if utility > best else tag, utility if utility > best else best
        square = norm * norm + gain * np.float32(chooser.squares[lane]) * step * step
        square = max(
            square + np.float32(chooser.sums[CANDIDATE_COUNT, lane]) * step * center_factor, _MIN_SQUARE_SHARE * square
        )
        dot = (best - np.float32(tag) * np.float32(2**-16 / INDEX_LIMIT)) * typical_norm
        similarity = dot / max(np.sqrt(square), MIN_NORM)
        similarity = min(similarity if similarity > 0 else np.float32(0), np.float32(1))
        choices[index] = np.int32(similarity * np.float32(SIMILARITY_SCALE)) * INDEX_LIMIT + (tag & INDEX_LIMIT - 1)


@compile_inlined
def _average_partners(chooser: Record, cell_count: int, mean: Array) -> None:
    """Write the mean direction of the partners that `counts` has for a meta-cell to `mean`."""
    weight = np.float32(2**_MEAN_SHIFT) / np.float32(max(cell_count, 1))
    for index in range(len(mean) // 2):
        chooser.counts[index] = np.int32(np.float32(chooser.counts[index]) * weight + np.float32(0.5))
    multiply_rows(chooser.counts, chooser.partners, 0, chooser.mean)
    for word in range(len(mean) // 2):
        low, high = unpack_word(np.int32(chooser.mean[word] + (0x00010001 << _MEAN_SHIFT - 1)))
        mean[word], mean[INDEX_LIMIT + word] = low >> _MEAN_SHIFT, high >> _MEAN_SHIFT


@compile_borrowing
def _choose_pairs(
    records: Array,
    table: Array,
    residuals: Array,
    steps: Array,
    offsets: Array,
    bounds: Array,
    vectors: Array,
    centers: Array,
    rows: Array,
    biases: Array,
    utilities: Array,
    choices: Array,
    means: Array,
) -> None:
    chooser = records[0]
    for group in range(len(centers)):
        _load_candidates(chooser, table, rows[group], biases[group], centers[group])
        origin = tile_stop = first = bounds[offsets[group], 0]
        group_stop = bounds[offsets[group + 1] - 1, 1]
        for metacell in range(np.uint64(offsets[group]), np.uint64(offsets[group + 1])):
            for index in range(CANDIDATE_COUNT):
                chooser.utilities[index], chooser.counts[index] = utilities[metacell, index], 0
            while first < bounds[metacell, 1]:
                if first == tile_stop:
                    origin, tile_stop = first, min(first + _TILE_SIZE, group_stop)
                    _multiply_residuals(chooser, residuals, steps, first, tile_stop - first)
                count = min(_BATCH_SIZE, min(tile_stop, bounds[metacell, 1]) - first)
                batch = choices[np.uint64(first) :]
                _choose_batch(chooser, np.uint64(first - origin), vectors[metacell].norm, centers[group].norm, batch)
                for index in range(count):
                    chooser.counts[batch[index] & INDEX_LIMIT - 1] += 1
                first += count
            _average_partners(chooser, bounds[metacell, 1] - bounds[metacell, 0], means[metacell])


def _bound_spectral_norm(matrix: Array) -> float:
    """Return the eighth root of the sum of the singular values' eighth powers, and at least 1."""
    gram = multiply_matrices(matrix.T, matrix)
    square = multiply_matrices(gram, gram)
    return max(float(np.sqrt(np.sqrt(np.sqrt(sum_rows(np.square(square).reshape(1, -1))[0])))), 1.0)


def _measure_gain(residuals: Array, loadings: Array) -> float:
    """Return the ratio of the `residuals`' squared lengths in the embedding to their `squares`."""
    levels = decode_levels(residuals)
    return (
        compute_mean(np.square(transform_rows(levels, loadings)))
        * loadings.shape[1]
        / (compute_mean(np.square(levels[:, ::2])) * _LEVEL_WORD_COUNT)
    )


class Chooser:
    """`sample` has some residuals, `deviations` are the units of their components, and `table` is the partner table."""

    def __init__(self, loadings: Array, sample: Array, deviations: Array, table: Array) -> None:
        loadings = (loadings * deviations[:, None])[:COMPONENT_COUNT]
        squares = np.maximum(compute_row_dots(loadings, loadings), MIN_NORM)
        self.residual_variance = compute_mean(squares) * len(squares)
        """The mean squared length of a cell's residual in the embedding, if its components are uncorrelated."""
        word_scale = _MAX_LOADING_NORM / np.sqrt(float(squares.max()))
        loadings = np.pad(loadings, [(0, COMPONENT_COUNT - len(loadings)), (0, 0)])
        integers = np.rint(np.float32(word_scale) * loadings)
        words, row_scale = pack_columns(integers), word_scale * _MAX_ROW_NORM / _bound_spectral_norm(integers)
        self._table = table
        self._scratch = Scratch(
            _CHOOSER_TYPE,
            loadings=np.vstack([words[::2], words[1::2]]).T,
            gain=_measure_gain(sample, loadings),
            weight_factor=row_scale / (word_scale * (DIRECTION_NORM * FACTOR_SCALE << 16)),
            sum_factor=2**-16 / row_scale,
            residual_variance=self.residual_variance,
        )

    def choose_pairs(
        self, groups: Groups, vectors: Array, centers: Array, candidates: Candidates, residuals: Array, means: Array
    ) -> Array:
        """Return the choice of each cell of `residuals`, and write each meta-cell's mean partner direction to `means`.

        The choice of a cell outside the `groups` is undefined.
        """
        words, choices = freeze_array(residuals, np.int32).ravel(), np.empty(len(residuals) + _BATCH_SIZE, np.uint16)
        _choose_pairs(
            self._scratch.records,
            self._table,
            words,
            words.view(np.float32),
            groups.offsets,
            groups.bounds,
            vectors,
            centers,
            *candidates,
            choices,
            means,
        )
        return choices[: len(residuals)]
