"""What two sites tell each other of their lineages before the first summary."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.names import FULL_MASK, encode_lineages
from fedmatch.lineages.stored import DatasetLineages
from fedmatch.method.parameters import METHOD
from fedmatch.method.wire import get_indices


class LineageHeader(NamedTuple):
    """The fields of `DatasetLineages` that may leave a site, with masks for the lists."""

    shared: int
    possible: int
    is_declared: int
    is_callable: int
    unidentified: int
    """The part of `shared` for which the dataset has no features, or only markers of some subtypes."""
    unconfirmed: int
    omitted: int
    local: int
    is_exempt: int
    """Whether the tables do not apply, so that a run may succeed without checking the lineages."""
    declares_granulocytes: int
    has_only_granulocytes: int = 0
    """Whether its shared meta-cells have granulocytes, and no distinct population of other myeloid cells."""

    def excludes_granulocytes(self, partner: "LineageHeader") -> bool:
        """Return whether a run with the `partner` leaves out this site's granulocytes."""
        return bool(self.is_declared and partner.is_declared and not partner.declares_granulocytes)

    def restrict_lineages(self, partner: "LineageHeader") -> "LineageHeader":
        """Return it without `myeloid` if a run with the `partner` leaves out all its cells."""
        if not (self.has_only_granulocytes and self.excludes_granulocytes(partner)):
            return self
        names, mask = ("shared", "possible", "unidentified", "unconfirmed"), ~encode_lineages(("myeloid",))
        return self._replace(**{name: getattr(self, name) & mask for name in names})


def create_header(
    lineages: DatasetLineages, declaration: tuple[str, ...] | None, partly_marked: tuple[str, ...]
) -> LineageHeader:
    """`declaration` is empty for tissue outside the tables, and None if there is none."""
    shared = encode_lineages(lineages.shared)
    untestable = shared & ~encode_lineages(lineages.testable)
    return LineageHeader(
        shared=shared,
        possible=encode_lineages(lineages.possible),
        is_declared=lineages.is_declared,
        is_callable=lineages.is_callable,
        unidentified=untestable | shared & encode_lineages(partly_marked if lineages.is_declared else ()),
        unconfirmed=untestable | encode_lineages(lineages.unconfirmed),
        omitted=encode_lineages(lineages.omitted),
        local=encode_lineages(lineages.local),
        is_exempt=declaration == () or not lineages.testable,
        declares_granulocytes=lineages.declares_granulocytes,
    )


def encode_header(header: LineageHeader) -> Arrays:
    return {"lineage_header": np.array(header, np.uint16)}


def decode_header(arrays: Arrays) -> LineageHeader:
    return LineageHeader(*get_masks(arrays, "lineage_header", len(LineageHeader._fields)).tolist())


def has_too_few_metacells(lineage_counts: Array) -> bool:
    """`lineage_counts` begins with a row for the shared meta-cells, and one for those that the partner cannot match."""
    total, unshared_count = lineage_counts[:2].sum(axis=1)
    return bool(total - unshared_count < min(METHOD.min_metacell_count, total))


def get_masks(arrays: Arrays, name: str, length: int) -> Array:
    """Return the received lineage masks `name`."""
    return get_indices(arrays, name, FULL_MASK + 1, length, np.uint16)
