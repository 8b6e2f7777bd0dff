"""The arrays that a site may send in each step of each round."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Arrays
from fedmatch.errors import InputError
from fedmatch.lineages.names import CALL_NAMES
from fedmatch.method.directions import DIRECTION_BYTE_COUNT
from fedmatch.method.lineages import LineageHeader
from fedmatch.method.packing import LINK_CODE, SCORE_CODE
from fedmatch.numerics.embedding import DIMENSION_COUNT

FINAL_ROUND_INDEX = 8
"""Earlier rounds match samples and only fit the model; this one matches every meta-cell."""
EXCHANGE_ROUND_INDEX = 1
"""This round begins with an exchange of scores. In later ones, the previous assignment has brought the partner's."""
MAX_POPULATION_COUNT = 127


class Field(NamedTuple):
    data_type: str
    shape: tuple[int | str, ...]
    """A name stands for a length: "rows", "groups" and "populations" of meta-cells, or "links" and "link bytes"."""


Schema = dict[str, Field]

_SCORES: Schema = {"scores": Field("int8", ("rows", DIMENSION_COUNT))}
_HEADER: Schema = {"lineage_header": Field("uint16", (len(LineageHeader._fields),))}
_OVERLAP = _HEADER | {
    "lineage_counts": Field("int32", (5, len(CALL_NAMES))),
    "granulocyte_counts": Field("int32", (2,)),
}
_SAMPLE: Schema = {"lineages": Field("uint16", ("rows",)), "masses": Field("uint16", ("rows",))}
_FILTER: Schema = {"selection_digest": Field("uint8", (32,))}
_POPULATIONS: Schema = {
    "population_shares": Field("int16", ("populations",)),
    "population_links": Field("int8", ("populations", "links")),
}
_FIRST_SUMMARY = _SAMPLE | _POPULATIONS | _OVERLAP | {"links": Field("int8", ("rows", "links"))}
_FIT: Schema = {
    "correlations": Field("int16", (DIMENSION_COUNT,)),
    "link_agreement": Field("int16", ("links",)),
}
_EARLY_SUMMARY = (_SAMPLE | _FIT) | {
    "link_codes": Field("uint8", ("rows", "link bytes")),
    "link_peaks": Field("uint8", ("rows",)),
    "link_middles": Field("int8", ("rows",)),
    "score_codes": Field("uint8", ("rows", SCORE_CODE.count_row_bytes(DIMENSION_COUNT))),
    "score_peaks": Field("uint8", ("rows",)),
    "weights": Field("int16", (DIMENSION_COUNT,)),
    "penalty": Field("int16", (DIMENSION_COUNT, DIMENSION_COUNT)),
}
_FINAL_SUMMARY = (_FIT | _POPULATIONS) | {
    "direction_codes": Field("uint8", ("rows", DIRECTION_BYTE_COUNT)),
    "direction_peaks": Field("uint8", ("rows",)),
    "population_signatures": Field("int8", ("populations", "links")),
    "population_vectors": Field("int8", ("populations", DIMENSION_COUNT)),
    "population_selection": Field("int8", ("populations",)),
    "population_type_shares": Field("int8", ("populations",)),
    "population_coreceptors": Field("int8", ("populations",)),
    "is_region": Field("uint8", (1,)),
    "is_mixed": Field("uint8", (1,)),
    "groups": Field("uint8", ("rows",)),
    "group_populations": Field("int8", ("groups",)),
    "group_lineages": Field("uint16", ("groups",)),
    "compactness": Field("int8", ("rows",)),
}


def get_schemas(round_index: int) -> tuple[Schema, ...]:
    """Return the schema of each step of a round. The last step is the summary; the others go to the partner."""
    if round_index == 0:
        return _HEADER, _FIRST_SUMMARY
    if round_index > FINAL_ROUND_INDEX:
        return ()
    summary = _FINAL_SUMMARY if round_index == FINAL_ROUND_INDEX else _EARLY_SUMMARY
    return (_SCORES, summary) if round_index == EXCHANGE_ROUND_INDEX else (summary,)


def create_empty_summary(link_count: int) -> Arrays:
    """Return a valid summary of round 0 that holds no data, for a site that has nothing to match."""
    lengths: dict[int | str, int] = {"rows": 1, "populations": 1, "links": link_count}
    return {
        name: np.ones([lengths.get(length) or int(length) for length in shape], data_type)
        for name, (data_type, shape) in get_schemas(0)[-1].items()
    }


def check_message(
    arrays: Arrays, round_index: int, step_index: int, is_summary: bool, *, metacell_count: int, link_count: int
) -> None:
    """Raise InputError unless `arrays` are exactly those of the step, with at most `metacell_count` rows."""
    schemas = get_schemas(round_index)
    if not 0 <= step_index < len(schemas) or is_summary != (step_index == len(schemas) - 1):
        raise InputError(f"round {round_index} has no step {step_index} with is_summary={is_summary}")
    schema = schemas[step_index]
    if round_index == 0 and is_summary and _FILTER.keys() <= arrays.keys():
        schema = schema | _FILTER
    if arrays.keys() != schema.keys():
        raise InputError(f"the message has the arrays {sorted(arrays)}; expected {sorted(schema)}")
    lengths: dict[int | str, int] = {"links": link_count, "link bytes": LINK_CODE.count_row_bytes(link_count)}
    for name, (data_type, shape) in schema.items():
        array = arrays[name]
        expected = tuple(
            lengths.setdefault(length, actual) if isinstance(length, str) else length
            for length, actual in zip(shape, array.shape, strict=False)
        )
        if array.dtype != data_type or array.ndim != len(shape) or array.shape != expected:
            raise InputError(
                f"array {name!r} is {array.dtype}{list(array.shape)}; expected {data_type}{list(shape)} with {lengths}"
            )
    population_limit = min(metacell_count, MAX_POPULATION_COUNT)
    limits = {"rows": metacell_count, "populations": population_limit, "groups": 2 * population_limit}
    for dimension, limit in limits.items():
        if not 0 < lengths.get(dimension, 1) <= limit:
            raise InputError(f"the message has {lengths[dimension]} {dimension}; expected 1 to {limit}")
