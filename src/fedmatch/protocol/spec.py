"""The inputs that determine a run's result, and the public report of each round.

Append new fields with a default that keeps the earlier behaviour: digests omit them at that value (see `versions.py`).
"""

from typing import Annotated, Literal

import msgspec

from fedmatch.protocol.text import escape_text

ALGORITHM_VERSION = 6
"""Identifies the method and the solver. Any released change to a computed byte needs a new value."""

MIN_LINK_COUNT = 5
MAX_LINK_COUNT = 512
MAX_FILTER_VALUE_COUNT = 256
MIN_SAMPLE_SIZE = 100
DEFAULT_SAMPLE_SIZE = 4000

Side = Literal["protein", "rna"]
SIDES: tuple[Side, Side] = ("protein", "rna")
PARTNER_SIDES: dict[Side, Side] = {"protein": "rna", "rna": "protein"}
_AnnotationText = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]


class Link(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """A protein marker and the genes that encode it, spelled as in the two datasets."""

    protein: str
    genes: Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=16)]

    def get_features(self, side: Side) -> tuple[str, ...]:
        return (self.protein,) if side == "protein" else self.genes


class Parameters(msgspec.Struct, frozen=True):
    seed: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] = 0
    sample_size: Annotated[int, msgspec.Meta(ge=MIN_SAMPLE_SIZE)] | None = DEFAULT_SAMPLE_SIZE
    """Meta-cells per site in the early rounds; None uses all of them in every round."""
    accept_inconclusive: bool = False
    """Whether a run with an inconclusive quality verdict succeeds with a warning instead of failing."""


class CellFilter(msgspec.Struct, frozen=True):
    """Restricts a side's result to the cells whose annotation `column` has one of `values`."""

    column: _AnnotationText
    values: Annotated[tuple[_AnnotationText, ...], msgspec.Meta(min_length=1, max_length=MAX_FILTER_VALUE_COUNT)]
    is_region: bool = False
    """Whether the values denote a part of the tissue or of the cohort, with all its cell types, and not cell types."""

    def __str__(self) -> str:
        return f"{self.column}={','.join(self.values)}"


class Spec(msgspec.Struct, frozen=True):
    """Everything that a result depends on."""

    protein_dataset: str
    rna_dataset: str
    links: Annotated[tuple[Link, ...], msgspec.Meta(max_length=MAX_LINK_COUNT)]
    parameters: Parameters
    algorithm_version: int = ALGORITHM_VERSION
    protein_where: CellFilter | None = None
    rna_where: CellFilter | None = None

    def get_dataset(self, side: Side) -> str:
        """Return the digest of the dataset of `side`."""
        return self.protein_dataset if side == "protein" else self.rna_dataset

    def describe_filters(self) -> tuple[str, ...]:
        """The values may be another researcher's text."""
        filters = ((side, item) for side in SIDES if (item := self.get_filter(side)))
        return tuple(escape_text(f"{side} {'region ' * item.is_region}{item}") for side, item in filters)

    def get_filter(self, side: Side) -> CellFilter | None:
        return self.protein_where if side == "protein" else self.rna_where

    def selects_region(self, side: Side) -> bool:
        return (cell_filter := self.get_filter(side)) is not None and cell_filter.is_region


class RoundReport(msgspec.Struct, frozen=True, gc=False):
    """Totals of one round. They are part of its version and are stored on servers, so they hold no slot."""

    pair_count: int
    pivot_count: int
    is_final: bool
    failure: str | None = None
    """In the final round, the reason why the matching must not be used; None if the quality verdict passed."""
    metrics: dict[str, tuple[float, ...]] = {}
    """Finite values for the run report, such as canonical correlations and agreement per link."""
    warning: str | None = None
    """In the final round of a run that accepts an inconclusive quality verdict, why the matching needs confirmation."""
