"""The arrays that a site may send in each step of each round."""

from typing import NamedTuple

from fedmatch.arrays import Arrays
from fedmatch.errors import InputError
from fedmatch.method.wire import COMPONENT_COUNT, FINAL_ROUND_INDEX


class Field(NamedTuple):
    data_type: str
    shape: tuple[int | str, ...]
    """A name stands for a length: "rows" is a number of meta-cells, and "links" the number of the run's links."""


Schema = dict[str, Field]

_SCORES: Schema = {"scores": Field("int16", ("rows", COMPONENT_COUNT))}
_SAMPLE: Schema = {"masses": Field("uint16", ("rows",)), "links": Field("int8", ("rows", "links"))}
_EMBEDDING: Schema = {
    "vectors": Field("int8", ("rows", COMPONENT_COUNT)),
    "correlations": Field("int16", (COMPONENT_COUNT,)),
    "link_agreement": Field("int16", ("links",)),
}


def get_schemas(round_index: int) -> tuple[Schema, ...]:
    """Return the schema of each step of a round. The last step is the summary; the others go to the partner."""
    if round_index == 0:
        return (_SAMPLE | {"link_reliabilities": Field("int16", ("links",))},)
    if round_index < FINAL_ROUND_INDEX:
        return _SCORES, _SCORES, _SAMPLE | _EMBEDDING
    if round_index == FINAL_ROUND_INDEX:
        return _SCORES, _SCORES, _EMBEDDING | {"compactness": Field("int8", ("rows",))}
    return ()


def check_message(
    arrays: Arrays, round_index: int, step_index: int, is_summary: bool, *, metacell_count: int, link_count: int
) -> None:
    """Raise InputError unless `arrays` are exactly those of the step, with at most `metacell_count` rows."""
    schemas = get_schemas(round_index)
    if not 0 <= step_index < len(schemas) or is_summary != (step_index == len(schemas) - 1):
        raise InputError(f"round {round_index} has no step {step_index} with is_summary={is_summary}")
    schema = schemas[step_index]
    if arrays.keys() != schema.keys():
        raise InputError(f"the message has the arrays {sorted(arrays)}; expected {sorted(schema)}")
    lengths: dict[int | str, int] = {"links": link_count}
    for name, (data_type, shape) in schema.items():
        array = arrays[name]
        expected = tuple(
            lengths.setdefault(length, actual) if isinstance(length, str) else length
            for length, actual in zip(shape, array.shape, strict=False)
        )
        if array.dtype != data_type or array.ndim != len(shape) or array.shape != expected:
            raise InputError(f"array {name!r} is {array.dtype}{list(array.shape)}; expected {data_type}{list(shape)}")
    if lengths.get("rows", 0) > metacell_count:
        raise InputError(f"the message has {lengths['rows']} rows; metacell_count is {metacell_count}")
