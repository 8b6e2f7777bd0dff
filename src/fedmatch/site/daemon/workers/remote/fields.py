"""The fields of a dataset that a remote worker may read: exactly those of the method's `CalledDataset`."""

from typing import Any, get_type_hints

from fedmatch.method.site.dataset import CalledDataset

FIELD_TYPES: dict[str, Any] = {
    name: get_type_hints(value.fget)["return"]
    for name in dir(CalledDataset)
    if isinstance(value := getattr(CalledDataset, name, None), property)
}
