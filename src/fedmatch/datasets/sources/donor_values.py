"""Checks that each value of a donor column is one person. Any other value would count towards the donor floor."""

import re
import shlex
from collections.abc import Collection, Iterable, Sequence

from fedmatch.datasets.donor_ids import normalize_id, normalize_numeric_id
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.datasets.sources.vocabulary import split_words
from fedmatch.errors import InputError

_MIN_MEAN_CELL_COUNT = 10
_MAX_UNCHECKED_DONOR_COUNT = 20
# What vireo, demuxlet, souporcell, HTODemux, MULTI-seq, Cell Ranger and debarcoders write instead of a donor.
_PLACEHOLDER_WORD = re.compile(
    r"\b((doublet|multiplet|singlet)s?|(un|not |non )(assigned|known|determined|classified|identified|labell?ed|"
    r"matched|specified|resolved|available|applicable|reported|collected|provided|called|tagged|hashed)|ambiguous|"
    r"missing|debris|low ?quality|no (call|match|donor|tag|hash|data|id))\d*\b"
)
_PLACEHOLDER_VALUE = re.compile(
    r"|n ?a|n ?d|nan|none|null|unk|undefined|dbl|amb|sng|neg|negatives?|blanks?|empty|others?|multi(ple)?|mix(ed)?|"
    r"pool(ed)?|ambient|failed|excluded"
)
_CELL_COLUMN = re.compile(
    r"(cell|object|event) ?(id|number|label|index|type)s?|(seurat |meta ?)?clusters?|(leiden|louvain)\b.*"
)


def check_spellings(column: str, values: Iterable[object]) -> None:
    """Raise InputError if distinct `values` differ only in case, Unicode form, punctuation or the form of a number."""
    spellings: dict[str, object] = {}
    for value in values:
        for form in (normalize_id(value), normalize_numeric_id(str(value))):
            if (first := spellings.setdefault(form, value)) != value:
                raise InputError(
                    f"column {column!r} has the values {first!r} and {value!r}, which seem to be one donor in two "
                    "spellings; give each donor one spelling, and different donors clearly different ones"
                )


def _is_placeholder(value: str) -> bool:
    text = " ".join(split_words(value))
    return bool(_PLACEHOLDER_WORD.search(text) or _PLACEHOLDER_VALUE.fullmatch(text) or re.fullmatch(r"-[\d.]+", value))


def _is_combination(value: str, values: Collection[str]) -> bool:
    """Whether `value` starts with one of `values` and ends with another, as the doublets 0/1 and HTO-A_HTO-B do."""
    separators = list(re.finditer(r"(?:[^\w.]|_)+", value))
    first, last = {value[: match.start()] for match in separators}, {value[match.end() :] for match in separators}
    return any(start != end and start in values and end in values for start in first for end in last)


def list_invalid_values(values: Sequence[str]) -> list[str]:
    """Return those of the distinct `values` of a donor column that denote no single donor."""
    value_set = set(values)
    return [value for value in values if _is_placeholder(value) or _is_combination(value, value_set)]


def check_donor_values(column: str, values: Sequence[str], cell_count: int) -> None:
    """Raise InputError unless the distinct `values` of `column` can be different donors of `cell_count` cells."""
    max_donor_count = max(_MAX_UNCHECKED_DONOR_COUNT, cell_count // _MIN_MEAN_CELL_COUNT)
    if len(values) > max_donor_count or _CELL_COLUMN.fullmatch(" ".join(split_words(column))):
        raise InputError(
            f"donor column {column!r} seems to describe cells rather than donors: it has {len(values):,} values for "
            f"{cell_count:,} cells; pass the column that identifies each cell's donor"
        )
    if invalid_values := list_invalid_values(values):
        exclusion = ",".join(value.replace(",", r"\,") for value in invalid_values if value.strip())
        option = f" with --exclude {shlex.quote(f'{column}={exclusion}')}" if exclusion else ""
        raise InputError(
            f"donor column {column!r} has values that denote no single donor: {list_names(invalid_values)}; "
            f"give those cells their donors' ids, or leave them out{option}"
        )
    check_spellings(column, values)
