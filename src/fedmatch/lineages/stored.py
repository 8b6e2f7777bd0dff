"""What a prepared dataset stores of its lineage calls."""

from typing import NamedTuple

import msgspec

from fedmatch.arrays import Array


class DatasetLineages(msgspec.Struct, frozen=True, omit_defaults=True):
    shared: tuple[str, ...]
    """The dataset's lineages: the declared, or else the detected, lineages of its shared meta-cells."""
    possible: tuple[str, ...]
    """`shared`, plus any that an undeclared dataset may hold among its unknown meta-cells but has no feature for."""
    is_declared: bool
    is_callable: bool
    """Whether the tables recognise enough of the shared meta-cells to tell their lineages apart."""
    detected: tuple[str, ...]
    """What the tables find without the declaration. It includes local meta-cells, so it must not leave the site."""
    testable: tuple[str, ...]
    """The lineages for which the source has a defining marker or a gene program."""
    unconfirmed: tuple[str, ...] = ()
    """The declared lineages that the shared meta-cells may hold, but that have no distinct population among them."""
    omitted: tuple[str, ...] = ()
    """Detected lineages that the declaration lacks, if they make up much of the shared meta-cells."""
    covered: tuple[str, ...] = ()
    """The declared lineages whose cells the tables recognise so completely that no unknown meta-cell is of them."""
    local: tuple[str, ...] = ()
    """The declared lineages that the donor floor keeps local as a whole, or whose features it erases."""
    is_mixed: bool = False
    """Whether any lineage is mixed. The shares of the shared populations are then not those of the tissue."""
    declares_granulocytes: bool = False


class LineageMasks(NamedTuple):
    """The uint16 masks of each meta-cell. Those of a shared meta-cell do not depend on any local one."""

    likely: Array
    """The lineages that fit about as well as the best one; all of them if the meta-cell is unknown."""
    evident: Array
    """The lineages with strong evidence."""
    permitted: Array
    """The lineages that are not ruled out."""
