"""Stores a long value that several versions of a dataset have in common once in their catalog file.

Each added batch makes a version that lists all earlier batches, and their features take a megabyte each.
"""

from typing import Any

import msgspec

_SHARED_KEYS = frozenset({"features", "feature_names", "linkable_features", "samples", "file_choices", "partitions"})
_MIN_SHARED_LENGTH = 20
_REFERENCE_KEY = "shared_value"


def extract_shared_values(document: Any) -> tuple[Any, list[Any]]:
    """Return `document`, which consists of builtin types, with references to the second result."""
    values: list[Any] = []
    indices: dict[bytes, int] = {}

    def convert_value(value: Any, key: str = "") -> Any:
        if key in _SHARED_KEYS and isinstance(value, dict | list | tuple) and len(value) >= _MIN_SHARED_LENGTH:
            if (index := indices.setdefault(msgspec.json.encode(value), len(values))) == len(values):
                values.append(value)
            return {_REFERENCE_KEY: index}
        if isinstance(value, dict):
            return {name: convert_value(item, name) for name, item in value.items()}
        return list(map(convert_value, value)) if isinstance(value, list | tuple) else value

    return convert_value(document), values


def resolve_reference(fields: dict[str, Any], values: list[Any]) -> Any:
    """Return the value that the JSON object `fields` refers to, or else `fields`."""
    index = fields.get(_REFERENCE_KEY)
    return values[index] if isinstance(index, int) else fields
