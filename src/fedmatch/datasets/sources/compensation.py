"""Compensation of fluorescence values with the spillover matrix of an FCS file."""

import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import ValueScale
from fedmatch.datasets.sources.scale import may_be_logarithms
from fedmatch.errors import InputError
from fedmatch.numerics.linear_algebra import multiply_matrices

DECISION_KEY = "spillover matrix"
APPLIED = "applied"
TRANSFORMED = "not applied to transformed values"
_COMPENSATED = "not applied to compensated values"
SPILLOVER_KEYWORDS = ("spillover", "spill")
_MIN_TESTED_SPILLOVER = 0.05
_BRIGHT_EVENT_SHARE = 0.02
_BACKGROUND_EVENT_SHARE = 0.05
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

    def decide_use(self, blocks: Sequence[Array], value_scale: ValueScale | None, compensate: bool | None) -> str:
        """Return `APPLIED` if the events in `blocks` need the compensation, and otherwise why they do not.

        The standard prescribes uncompensated values, but software often saves the matrix with compensated ones.
        """
        if compensate is False:
            return _COMPENSATED
        events = np.concatenate([block[:, self.column_indices] for block in blocks]).astype(np.float64)
        # Compensation is linear, so it precedes a transformation and is invalid after one.
        if may_be_logarithms(np.nan_to_num(events), value_scale):
            if compensate and value_scale:
                raise InputError(f"--compensate requires linear values, but the stated scale is {value_scale}")
            return TRANSFORMED
        if compensate is None and self._may_be_applied(events):
            raise InputError(
                "it has a spillover matrix, but its values may be compensated already; pass --no-compensate if they "
                "are, as after an export from analysis software, and --compensate if they are the instrument's"
            )
        return APPLIED

    def _may_be_applied(self, events: Array) -> bool:
        """Whether `events` seem compensated, or no coefficient is large enough to tell.

        Compensating twice subtracts a dye's spillover from detectors that no longer hold it. Its brightest events then
        fall below the autofluorescence by about that amount, whereas a single compensation leaves them at or above it.
        """
        events = events - np.maximum(np.sort(events, axis=0)[int(_BACKGROUND_EVENT_SHARE * len(events))], 0)
        compensated = multiply_matrices(events, self.inverse)
        bright_count = max(_MIN_BRIGHT_EVENT_COUNT, int(_BRIGHT_EVENT_SHARE * len(events)))
        pairs = np.argwhere(self.spillover - np.eye(len(self.inverse)) >= _MIN_TESTED_SPILLOVER)
        negative_count = 0
        for dye, detector in pairs:
            bright = compensated[np.argsort(compensated[:, dye], kind="stable")[-bright_count:]]
            is_negative = bright[:, detector] < -0.5 * self.spillover[dye, detector] * np.abs(bright[:, dye])
            negative_count += bool(2 * np.count_nonzero(is_negative) > len(bright))
        # Markers that are expressed together hide the effect, and a wrong coefficient imitates it in one pair.
        return 3 * negative_count >= len(pairs)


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


def _normalize_name(name: str) -> str:
    return re.sub(r"[\W_]", "", name).lower()


def _find_parameter(name: str, detectors: Sequence[str], stains: Sequence[str] | None) -> int | None:
    """Return the parameter that the spillover matrix calls `name`. FlowJo and R replace punctuation in $PnN."""
    # Some instruments list parameter numbers instead of names.
    indices = {str(index + 1): index for index in range(len(detectors))}
    indices |= {detector.strip(): index for index, detector in enumerate(detectors)}
    if name in indices or stains is None or _is_renamed(name, detectors):
        return indices.get(name)
    for names in (detectors, stains):
        matches = [index for index, other in enumerate(names) if _normalize_name(other) == _normalize_name(name)]
        if len(matches) > 1:
            raise InputError(f"{name!r} in its spillover matrix denotes several parameters; export compensated values")
        if matches:
            return matches[0]
    return None


def _is_renamed(name: str, detectors: Sequence[str]) -> bool:
    """FlowJo keeps the matrix, but renames the parameters that it has compensated to Comp-NAME or <NAME>."""
    matches = (re.fullmatch(r"(?i)(?:(?:fj)?comp|<)(.+)", detector.strip()) for detector in detectors)
    return any(match and _normalize_name(match[1]) == _normalize_name(name) for match in matches)


def check_unnamed_matrix(text: str) -> None:
    """Raise InputError unless the value `text` of FCS 3.0's $COMP has no spillover.

    It names no parameters, and programs disagree on its unit and on whether it has been applied.
    """
    size, *fields = text.rstrip(", ").split(",")
    step = int(size) + 1 if size.strip().isdecimal() else len(fields) + 1
    if any(re.search("[1-9]", field) for index, field in enumerate(fields) if index % step):
        raise InputError(
            "its compensation matrix is only in $COMP, which names no parameters and cannot be applied; export "
            "compensated values, or pass --no-compensate if they are compensated already"
        )


def read_compensation(
    keywords: Mapping[str, str], detectors: Sequence[str], stains: Sequence[str] | None
) -> tuple[Compensation | None, list[str]]:
    """Return the compensation of `detectors`, or None without spillover, and the matrix's names of no parameter.

    If `stains` is None, a name must be a number or equal one of `detectors`.
    """
    results = (_parse_compensation(keywords[key], detectors, stains) for key in SPILLOVER_KEYWORDS if key in keywords)
    return next((result for result in results if result[0] or result[1]), (None, []))


def _parse_compensation(
    text: str, detectors: Sequence[str], stains: Sequence[str] | None
) -> tuple[Compensation | None, list[str]]:
    size, *fields = (field.strip() for field in text.strip().rstrip(",").split(","))
    if not size.isdecimal() or len(fields) != int(size) * (int(size) + 1):
        raise InputError(f"its spillover matrix has the size {size!r}, but {len(fields)} names and coefficients")
    names, spillover = fields[: int(size)], np.array(fields[int(size) :], float).reshape(int(size), int(size))
    found = [_find_parameter(name, detectors, stains) for name in names]
    indices = {row: index for row, index in enumerate(found) if index is not None}
    has_spillover = (spillover != np.eye(len(names))).any(axis=1)
    unknown_names = [
        name
        for row, name in enumerate(names)
        if row not in indices and has_spillover[row] and not _is_renamed(name, detectors)
    ]
    spillover = spillover[np.ix_(list(indices), list(indices))]
    if np.array_equal(spillover, np.eye(len(indices))):
        return None, unknown_names
    return Compensation(list(indices.values()), spillover, _invert_matrix(spillover)), unknown_names
