"""Which labels the sites send, and the label map, which joins their vocabularies."""

import math
import os
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, get_args

from fedmatch.delimited import is_comment_name, read_records
from fedmatch.errors import InputError
from fedmatch.protocol.atlas import LabelRule
from fedmatch.protocol.spec import SIDES
from fedmatch.protocol.text import check_utf8

LabelMap = str | os.PathLike[str] | Mapping[str | tuple[str, str], str | None]
"""A CSV file, or the atlas's label for each label or (site, label). None is the target of a label without a vote."""
LabelSenders = Literal["protein", "rna", "both"]
_COLUMNS = "label", "atlas_label"


def _read_rules(path: Path) -> list[LabelRule]:
    rules = []
    for line_number, fields in read_records(path, _COLUMNS):
        row = {name.lower(): field for name, field in fields.items()}
        # A misspelt `site` would apply a rule to all sites.
        if unknown_columns := [name for name in row if name not in (*_COLUMNS, "site") and not is_comment_name(name)]:
            raise InputError(
                f"{path} has the unknown column {unknown_columns[0]!r}; expected label,atlas_label,site,notes"
            )
        if not row["label"]:
            raise InputError(f"{path}, line {line_number}: the label field is empty")
        rules.append(LabelRule(row.get("site", ""), row["label"], row["atlas_label"]))
    if not rules:
        raise InputError(f"{path} has no rows below its header")
    return rules


def _convert_rule(source: object, target: object) -> LabelRule:
    if isinstance(target, float) and math.isnan(target):  # pandas reads an empty field so.
        target = None
    match source, target:
        case (str() as label, str() | None):
            return LabelRule("", label, str(target or ""))
        case ((str() as site, str() as label), str() | None):
            return LabelRule(site, label, str(target or ""))
    raise InputError(f"label_map must map a label or (site, label) to a string or None, got {source!r}: {target!r}")


def create_label_rules(label_map: LabelMap) -> tuple[LabelRule, ...]:
    """Return sorted rules, or raise `InputError` if a label has two targets."""
    if isinstance(label_map, str | os.PathLike):
        rules = _read_rules(Path(label_map))
    elif hasattr(label_map, "items"):
        rules = [_convert_rule(*item) for item in label_map.items()]
    else:
        raise InputError(f"label_map must be a path or a mapping, got {type(label_map).__name__}")
    targets: dict[tuple[str, str], str] = {}
    for rule in rules:
        check_utf8(rule.site, rule.label, rule.atlas_label)
        if "\0" in rule.atlas_label:  # HDF5 cannot store it.
            raise InputError(f"the label map's target {rule.atlas_label!r} contains a NUL character; remove it")
        if (target := targets.setdefault((rule.site, rule.label), rule.atlas_label)) != rule.atlas_label:
            raise InputError(f"the label map gives {rule.label!r} two targets: {target!r} and {rule.atlas_label!r}")
    return tuple(sorted(set(rules)))


def convert_label_options(
    label_column: str | None,
    site_label_columns: Mapping[str, str | None] | None,
    labels_from: LabelSenders | None,
    label_map: LabelMap | None,
) -> dict[str, Any]:
    """Return the fields of `AtlasSettings` for the options that are not None."""
    if labels_from not in (None, *get_args(LabelSenders)):
        raise InputError(f"labels_from must be 'protein', 'rna' or 'both', got {labels_from!r}")
    if site_label_columns is not None and not isinstance(site_label_columns, Mapping):
        raise InputError(f"site_label_columns must map sites to columns, got {type(site_label_columns).__name__}")
    check_utf8(label_column, *(site_label_columns or {}), *(site_label_columns or {}).values())
    fields = {
        "label_column": label_column,
        "site_label_columns": {site: column or "" for site, column in (site_label_columns or {}).items()},
        "label_senders": labels_from and (SIDES if labels_from == "both" else (labels_from,)),
        "label_map": None if label_map is None else create_label_rules(label_map),
    }
    return {name: value for name, value in fields.items() if value is not None}


def map_labels(rules: Iterable[LabelRule], site: str, labels: Sequence[str]) -> tuple[list[str], list[str]]:
    """Return the atlas's label for each of the `labels` of `site`, and those that the map omits, which stay unchanged.

    A label that is already one of the map's targets does not count as omitted.
    """
    rules = sorted(rules)  # The rules of a site follow, and replace, those for all sites.
    targets = {rule.label: rule.atlas_label for rule in rules if rule.site in ("", site)}
    known_labels = targets.keys() | {rule.atlas_label for rule in rules}
    omitted_labels = [label for label in labels if rules and label not in known_labels]
    return [targets.get(label, label) for label in labels], omitted_labels
