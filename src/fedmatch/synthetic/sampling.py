"""Counter-based random numbers from integer and IEEE 754 arithmetic alone.

numpy's distributions call libm, whose results differ between CPUs. Here a value is a pure function of a stream's key,
a row id and a column index, so it does not depend on the CPU, the block size or the thread count.
"""

import hashlib
from dataclasses import dataclass

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel

TABLE_SIZE = 4096
"""Entries in the gene table of one program; `_sample_transcripts` takes 12 random bits for each transcript."""

_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
_MULTIPLIER = np.uint64(6364136223846793005)  # Knuth's 64-bit linear congruential generator
_MAX_POISSON_RATE = 600.0


@compile_kernel
def _mix_bits(state: np.uint64) -> np.uint64:
    """The output function of the SplitMix64 generator."""
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return state ^ (state >> np.uint64(31))


@compile_kernel
def _fill_random(key: np.uint64, row_ids: Array, is_normal: bool, output: Array) -> None:
    for row in range(len(row_ids)):
        row_state = _mix_bits(key + np.uint64(row_ids[row]) * _INCREMENT)
        for column in range(output.shape[1]):
            bits = np.int64(_mix_bits(row_state + np.uint64(column + 1) * _INCREMENT) >> np.uint64(4))
            if is_normal:
                # The sum of five 12-bit uniform values, standardised (Irwin-Hall distribution).
                total = (bits & 4095) + (bits >> 12 & 4095) + (bits >> 24 & 4095) + (bits >> 36 & 4095) + (bits >> 48)
                output[row, column] = (total - 10237.5) * (1 / 2643.96)
            else:
                output[row, column] = (bits >> 20) * (1 / 1099511627776)


def compute_exponential(values: Array) -> Array:
    """Return exp(`values`) by scaling and squaring. The relative error is under 1e-7 from -10 to 10."""
    result = np.array(values, np.float64, order="C")
    _exponentiate(result.reshape(-1))
    return result


@compile_kernel
def _exponentiate(values: Array) -> None:
    for index in range(len(values)):
        scaled = values[index] * (1 / 4096)
        power = 1 + scaled * (1 + scaled * (1 / 2 + scaled * (1 / 6 + scaled * (1 / 24))))
        for _ in range(12):
            power *= power
        values[index] = power


@compile_kernel
def _invert_poisson(rates: Array, zero_probabilities: Array, quantiles: Array, counts: Array) -> None:
    for index in range(len(rates)):
        probability = zero_probabilities[index]
        remainder = quantiles[index] - probability
        count = 0
        while remainder > 0 and (count < rates[index] or probability > 1e-9):
            count += 1
            probability *= rates[index] / count
            remainder -= probability
        counts[index] = count


@compile_kernel
def _sample_transcripts(
    key: np.uint64,
    row_ids: Array,
    program_counts: Array,
    gene_tables: Array,
    gene_counts: Array,
    values: Array,
    indices: Array,
    offsets: Array,
) -> None:
    """Fill a CSR matrix. `gene_counts` is a zeroed work array; `values` and `indices` need one spare entry."""
    end = np.uint64(0)
    for row in range(len(row_ids)):
        state = _mix_bits(key + np.uint64(row_ids[row]) * _INCREMENT)
        for program in range(len(gene_tables)):
            for _ in range(program_counts[row, program]):
                state = state * _MULTIPLIER + _INCREMENT
                gene_counts[gene_tables[program, state >> np.uint64(52)]] += 1
        start = end
        for gene in range(len(gene_counts)):
            indices[end] = gene
            end += np.uint64(gene_counts[gene] > 0)
        for entry in range(start, end):
            values[entry] = min(gene_counts[np.uint32(indices[entry])], 255)
        for gene in range(len(gene_counts)):
            gene_counts[gene] = 0
        offsets[row + 1] = end


@dataclass(frozen=True)
class RandomStream:
    """A named source of random matrices. `rows` is a row count or an int64 array of row ids."""

    name: str

    def derive(self, *parts: object) -> "RandomStream":
        """Return an independent stream."""
        return RandomStream("/".join(map(str, (self.name, *parts))))

    def draw_uniform(self, rows: int | Array, column_count: int, low: float = 0, high: float = 1) -> Array:
        return low + (high - low) * self._draw_matrix(rows, column_count, is_normal=False)

    def draw_normal(self, rows: int | Array, column_count: int) -> Array:
        return self._draw_matrix(rows, column_count, is_normal=True)

    def draw_sparse(self, row_count: int, column_count: int, density: float) -> Array:
        """Return normal values, of which the share `density` is nonzero."""
        is_nonzero = self.derive("mask").draw_uniform(row_count, column_count) < density
        return is_nonzero * self.draw_normal(row_count, column_count)

    def draw_scalar(self, low: float, high: float) -> float:
        return float(self.draw_uniform(1, 1, low, high)[0, 0])

    def draw_permutation(self, size: int) -> Array:
        return np.argsort(self.draw_uniform(1, size)[0], kind="stable")

    def draw_poisson(self, row_ids: Array, rates: Array) -> Array:
        """Return uint16 Poisson counts. Rates saturate at 600, below the underflow of exp(-rate)."""
        flat_rates = np.minimum(rates, _MAX_POISSON_RATE).ravel()
        counts = np.empty(rates.shape, np.uint16)
        quantiles = self._draw_matrix(row_ids, rates.shape[1], is_normal=False).ravel()
        _invert_poisson(flat_rates, compute_exponential(-flat_rates), quantiles, counts.reshape(-1))
        return counts

    def draw_transcripts(
        self, row_ids: Array, program_counts: Array, gene_tables: Array, gene_count: int
    ) -> tuple[Array, Array, Array]:
        """Draw `program_counts[row, program]` genes from `gene_tables[program]`; return the CSR arrays."""
        capacity = int(program_counts.sum(dtype=np.int64)) + 1
        values, indices = np.empty(capacity, np.uint8), np.empty(capacity, np.int32)
        offsets = np.zeros(len(row_ids) + 1, np.int64)
        gene_counts = np.zeros(gene_count, np.uint16)
        _sample_transcripts(
            self._compute_key(), row_ids, program_counts, gene_tables, gene_counts, values, indices, offsets
        )
        return values[: offsets[-1]], indices[: offsets[-1]], offsets

    def _compute_key(self) -> np.uint64:
        return np.uint64(int.from_bytes(hashlib.sha256(self.name.encode()).digest()[:8], "little"))

    def _draw_matrix(self, rows: int | Array, column_count: int, is_normal: bool) -> Array:
        row_ids = np.arange(rows) if isinstance(rows, int) else rows
        output = np.empty((len(row_ids), column_count))
        _fill_random(self._compute_key(), row_ids, is_normal, output)
        return output
