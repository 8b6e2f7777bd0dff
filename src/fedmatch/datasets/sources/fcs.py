"""Flow and mass cytometry files.

The DATA segment is decoded by row ranges. FlowIO would load all of it, and ignore $PnDATATYPE and mixed byte orders.
"""

from copy import copy
from decimal import Decimal
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.cell_file import Column, MatrixFile, ReadContext, list_names
from fedmatch.datasets.sources.compensation import (
    APPLIED,
    DECISION_KEY,
    Compensation,
    check_unnamed_matrix,
    read_compensation,
)
from fedmatch.datasets.sources.fcs_keywords import check_delimiters, locate_data, read_bytes, read_keywords
from fedmatch.datasets.sources.matrices import Matrix, densify, sample_blocks
from fedmatch.errors import InputError
from fedmatch.links.channels import find_marker
from fedmatch.links.tags import is_metal

_FLOAT_BITS = {"F": "32", "D": "64"}
_SAMPLE_BLOCK_SIZE = 1024


class _Parameter(NamedTuple):
    data_type: str
    byte_count: int
    """0 for ASCII values that are separated by delimiters."""
    value_range: float
    decades: float
    minimum: float
    gain: float


def _parse_numbers(keywords: dict[str, str], key: str, default: str) -> list[float]:
    try:
        return list(map(float, keywords.get(key, default).split(",")))
    except ValueError as error:
        raise InputError(f"${key.upper()} is {keywords[key]!r}, which is no number; export the file again") from error


def _describe_parameter(number: int, keywords: dict[str, str]) -> _Parameter:
    data_type = keywords.get(f"p{number}datatype", keywords["datatype"]).strip().upper()
    size = keywords[f"p{number}b"].strip()
    if data_type == "A":
        byte_count = 0 if size == "*" else int(size)
    elif size == _FLOAT_BITS.get(data_type) or (data_type == "I" and size in map(str, range(8, 65, 8))):
        byte_count = int(size) // 8
    else:
        raise InputError(f"parameter {number} has the unsupported data type {data_type!r} with {size} bits")
    decades, minimum = [*_parse_numbers(keywords, f"p{number}e", "0"), 0][:2]
    is_time = keywords.get(f"p{number}n", "").lower() == "time"
    (gain,) = [1] if is_time else _parse_numbers(keywords, f"p{number}g", "1")
    # Linear floats do not depend on the range, for which R may write NA.
    (value_range,) = _parse_numbers(keywords, f"p{number}r", "") if decades or data_type not in _FLOAT_BITS else [0]
    return _Parameter(data_type, byte_count, value_range, decades, minimum or 1, gain or 1)


@cache
def _raise_ten(exponent: float) -> float:
    """The pow of the C library differs between CPUs."""
    return float(10 ** Decimal(exponent))


def _convert_to_linear(values: Array, parameter: _Parameter) -> Array:
    """Undo logarithmic amplification or gain."""
    if parameter.decades <= 0:
        return values / parameter.gain
    levels, inverse = np.unique(values, return_inverse=True)
    powers = [_raise_ten(parameter.decades * float(level) / parameter.value_range) for level in levels]
    return parameter.minimum * np.array(powers)[inverse]


class _EventMatrix:
    def __init__(self, path: Path, keywords: dict[str, str]) -> None:
        self._path, self.row_count = path, int(keywords.get("tot", 0))
        self.dtype: type[np.floating] = np.float32
        self.parameters = [_describe_parameter(n, keywords) for n in range(1, int(keywords["par"]) + 1)]
        self._offsets = np.cumsum([0, *(parameter.byte_count for parameter in self.parameters)]).tolist()
        self._byte_order = [int(position) for position in keywords["byteord"].split(",")]
        if sorted(self._byte_order) != list(range(1, len(self._byte_order) + 1)):
            raise InputError(f"$BYTEORD {keywords['byteord']!r} is no permutation")
        self._delimited_values = None
        self.compensation: Compensation | None = None
        self._start, end = locate_data(path, keywords, self.row_count * self._offsets[-1])
        if self._offsets[-1] == 0:
            fields = read_bytes(path, self._start, end - self._start + 1).tobytes().replace(b",", b" ").split()
            self._delimited_values = np.array(fields, float).reshape(self.row_count or -1, len(self.parameters))
            self._capacity = len(self._delimited_values)
        else:
            self._capacity = max(0, min(end + 1, path.stat().st_size) - self._start) // self._offsets[-1]
        if "tot" not in keywords:  # It is optional in FCS 2.0.
            self.row_count = self._capacity

    def check_event_count(self) -> None:
        """Raise InputError if the DATA segment has more than padding after its declared events."""
        row_size, extra_count = self._offsets[-1], min(self._capacity - self.row_count, _SAMPLE_BLOCK_SIZE)
        if extra_count > 0:
            rest = read_bytes(self._path, self._start + self.row_count * row_size, extra_count * row_size)
            if rest.tobytes().strip(b"\0 ") or not row_size:
                raise InputError(
                    f"$TOT declares {self.row_count:,} events, but its DATA segment holds {self._capacity:,}; "
                    "export the file again"
                )

    def _get_byte_positions(self, byte_count: int) -> list[int]:
        """Return the positions of a value's bytes, from the least significant one."""
        order = self._byte_order
        if len(order) == byte_count:
            return np.argsort(order).tolist()
        if byte_count > 2 and order not in (sorted(order), sorted(order, reverse=True)):
            raise InputError(f"$BYTEORD {order} does not define the order of {byte_count} bytes")
        return list(range(byte_count))[:: -1 if order[0] > order[min(1, len(order) - 1)] else 1]

    def _decode_values(self, content: Array, parameter: _Parameter) -> Array:
        if parameter.data_type == "A":
            return np.ascontiguousarray(content).view(f"S{parameter.byte_count}")[:, 0].astype(float)
        content = np.ascontiguousarray(content[:, self._get_byte_positions(parameter.byte_count)])
        if parameter.data_type in _FLOAT_BITS:
            return content.view(f"<f{parameter.byte_count}")[:, 0]
        integers = np.pad(content, ((0, 0), (0, 8 - parameter.byte_count))).view("<u8")[:, 0]
        # Bits above the range are not part of the value.
        return integers & np.uint64(2 ** min(64, (int(parameter.value_range) - 1).bit_length()) - 1)

    def read_rows(self, start: int, stop: int) -> Array:
        if self._delimited_values is None:
            row_size = self._offsets[-1]
            rows = read_bytes(self._path, self._start + start * row_size, (stop - start) * row_size)
            contents = np.split(rows.reshape(-1, row_size), self._offsets[1:-1], axis=1)
            columns = list(map(self._decode_values, contents, self.parameters))
        else:
            columns = list(self._delimited_values[start:stop].T)
        events = np.stack(list(map(_convert_to_linear, columns, self.parameters)), axis=1, dtype=self.dtype)
        return self.compensation.compensate_events(events) if self.compensation else events


def _select_name_keyword(detectors: list[str], stains: list[str]) -> str:
    """Return the keyword that names more markers. Some programs exchange $PnN and $PnS."""
    pairs = [
        (detector, stain) for detector, stain in zip(detectors, stains, strict=True) if stain and not is_metal(detector)
    ]
    surplus = sum(bool(find_marker(detector)) - bool(find_marker(stain)) for detector, stain in pairs)
    return "$PnN" if surplus > 1 else "$PnS"


class FcsFile(MatrixFile):
    format_name = "FCS"

    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context)
        keywords = self._read_keywords()
        if int(keywords.get("nextdata", 0)):
            raise InputError("it holds several data sets; export each to its own file")
        if keywords.get("mode", "L").strip().upper() != "L":
            raise InputError("it holds histograms instead of a list of events")
        self._events = _EventMatrix(path, keywords)
        self._ignore_float_amplification()
        self._check_event_count()
        numbers = range(1, int(keywords["par"]) + 1)
        detectors = [keywords.get(f"p{number}n", "") for number in numbers]
        stains = [keywords.get(f"p{number}s", "").strip() for number in numbers]
        self._select_compensation(keywords, detectors, stains)
        if self._choose("names", lambda: _select_name_keyword(detectors, stains)) == "$PnN":
            detectors, stains = [stain or name for stain, name in zip(stains, detectors, strict=True)], detectors
            self.details["feature names"] = "$PnN"
        # FCS 3.2 has a keyword for the target of the antibody.
        self.columns = [
            Column(stain or detector, alias=keywords.get(f"p{number}analyte", "").strip(), detector=detector)
            for number, detector, stain in zip(numbers, detectors, stains, strict=True)
        ]

    def _read_keywords(self) -> dict[str, str]:
        check_delimiters(self.path)
        return read_keywords(self.path, includes_supplement=True)

    def _ignore_float_amplification(self) -> None:
        """Floating-point values are linear by definition, but programs keep the instrument's $PnE beside them."""
        for index, parameter in enumerate(parameters := self._events.parameters):
            if parameter.data_type in _FLOAT_BITS and parameter.decades > 0:
                parameters[index] = parameter._replace(decades=0, gain=1)
                self.warnings.append("floating-point values are read as linear, although their $PnE is logarithmic")

    def _check_event_count(self) -> None:
        self._events.check_event_count()

    def _read_compensation(
        self, keywords: dict[str, str], detectors: list[str], stains: list[str] | None
    ) -> tuple[Compensation | None, list[str]]:
        compensation, unknown_names = read_compensation(keywords, detectors, stains)
        if compensation is None and "comp" in keywords and self.context.options.compensate is not False:
            check_unnamed_matrix(keywords["comp"])
        if compensation is None and self.context.options.compensate:
            self.warnings.append("--compensate has no effect on a file without spillover between its parameters")
        return compensation, unknown_names

    def _select_compensation(self, keywords: dict[str, str], detectors: list[str], stains: list[str] | None) -> None:
        compensation, unknown_names = self._read_compensation(keywords, detectors, stains)
        if unknown_names:
            self.warnings.append(
                f"the spillover matrix names {list_names(unknown_names)}, which are not among the file's parameters, "
                "so their spillover is not compensated"
            )
        if compensation and self._events.row_count:
            blocks = map(densify, sample_blocks(self._events, _SAMPLE_BLOCK_SIZE))
            stated = self.context.value_scale, self.context.options.compensate
            self.details[DECISION_KEY] = self._choose(
                DECISION_KEY, lambda: compensation.decide_use(list(blocks), *stated)
            )
            self._events.compensation = compensation if self.details[DECISION_KEY] == APPLIED else None

    def _open_matrix(self, dtype: type[np.floating]) -> Matrix:
        events = copy(self._events)
        events.dtype = dtype
        return events
