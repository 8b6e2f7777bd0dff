"""Compensation of fluorescence values with the spillover matrix of an FCS file."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.errors import InputError
from fedmatch.numerics.linear_algebra import multiply_matrices

_KEYWORDS = ("spillover", "spill")
_MIN_TESTED_SPILLOVER = 0.05
_BRIGHT_EVENT_SHARE = 0.02
_MIN_BRIGHT_EVENT_COUNT = 5


class Compensation(NamedTuple):
    column_indices: list[int]
    spillover: Array
    """[dye, detector]: the signal of a dye in a detector, relative to that in its own."""
    inverse: Array

    def compensate_events(self, events: Array) -> Array:
        compensated = events.copy()
        compensated[:, self.column_indices] = multiply_matrices(events[:, self.column_indices], self.inverse)
        return compensated

    def is_applied(self, blocks: Iterable[Array]) -> bool:
        """Whether the events in `blocks` are compensated already; software often keeps the matrix when it saves them.

        Compensating twice subtracts a dye's spillover from detectors that no longer hold it. Its brightest events then
        fall below zero by about that amount, whereas a single compensation leaves them at or above zero.
        """
        events = np.concatenate([np.empty((0, len(self.inverse))), *(b[:, self.column_indices] for b in blocks)])
        compensated = multiply_matrices(events, self.inverse)
        bright_count = max(_MIN_BRIGHT_EVENT_COUNT, int(_BRIGHT_EVENT_SHARE * len(events)))
        pairs = np.argwhere(self.spillover - np.eye(len(self.inverse)) >= _MIN_TESTED_SPILLOVER)
        negative_count = 0
        for dye, detector in pairs:
            bright = compensated[np.argsort(compensated[:, dye], kind="stable")[-bright_count:]]
            is_negative = bright[:, detector] < -0.5 * self.spillover[dye, detector] * np.abs(bright[:, dye])
            negative_count += bool(2 * np.count_nonzero(is_negative) > len(bright))
        # Markers that are expressed together hide the effect, and a wrong coefficient imitates it in one pair.
        return 3 * negative_count > len(pairs)


def _invert_matrix(matrix: Array) -> Array:
    """Gauss-Jordan elimination, whose result, unlike LAPACK's, is the same on every CPU."""
    size = len(matrix)
    rows = np.hstack([matrix, np.eye(size)])
    for column in range(size):
        pivot = column + np.argmax(np.abs(rows[column:, column]))
        if not abs(rows[pivot, column]) > 1e-9:
            raise InputError("its spillover matrix is singular; export compensated values")
        pivot_row = rows[pivot] / rows[pivot, column]
        rows[pivot] = rows[column]
        rows -= rows[:, [column]] * pivot_row
        rows[column] = pivot_row
    return rows[:, size:]


def read_compensation(keywords: Mapping[str, str], detectors: Sequence[str]) -> Compensation | None:
    """Return the compensation of the columns `detectors`; None if the file has no spillover between them."""
    text = next(filter(None, (keywords.get(key, "").strip() for key in _KEYWORDS)), "0")
    size, *fields = (field.strip() for field in text.rstrip(",").split(","))
    if not size.isdecimal() or len(fields) != int(size) * (int(size) + 1):
        raise InputError(f"its spillover matrix has the size {size!r}, but {len(fields)} names and coefficients")
    names, spillover = fields[: int(size)], np.array(fields[int(size) :], float).reshape(int(size), int(size))
    # Some instruments list parameter numbers instead of names.
    indices = {str(index + 1): index for index in range(len(detectors))}
    indices |= {name.strip(): index for index, name in enumerate(detectors)}
    # FlowJo keeps the matrix, but renames the parameters that it has compensated.
    kept = [index for index, name in enumerate(names) if name in indices]
    spillover = spillover[np.ix_(kept, kept)]
    if np.array_equal(spillover, np.eye(len(kept))):
        return None
    return Compensation([indices[names[index]] for index in kept], spillover, _invert_matrix(spillover))
