"""The inputs that determine a run's result, and the public report of each round."""

from typing import Annotated, Literal

import msgspec

ALGORITHM_VERSION = 1
"""Identifies the method and the solver. Any released change to a computed byte needs a new value."""

MIN_LINK_COUNT = 5
MAX_LINK_COUNT = 512
DEFAULT_SAMPLE_SIZE = 4000

Side = Literal["protein", "rna"]
SIDES: tuple[Side, Side] = ("protein", "rna")
PARTNER_SIDES: dict[Side, Side] = {"protein": "rna", "rna": "protein"}


class Link(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """A protein marker and the genes that encode it, spelled as in the two datasets."""

    protein: str
    genes: Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=16)]

    def get_features(self, side: Side) -> tuple[str, ...]:
        return (self.protein,) if side == "protein" else self.genes


class Parameters(msgspec.Struct, frozen=True):
    seed: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] = 0
    sample_size: Annotated[int, msgspec.Meta(ge=100)] | None = DEFAULT_SAMPLE_SIZE
    """Meta-cells per site in the early rounds; None uses all of them in every round."""


class Spec(msgspec.Struct, frozen=True):
    """Everything that a result depends on."""

    protein_dataset: str
    rna_dataset: str
    links: Annotated[tuple[Link, ...], msgspec.Meta(max_length=MAX_LINK_COUNT)]
    parameters: Parameters
    algorithm_version: int = ALGORITHM_VERSION

    def get_dataset(self, side: Side) -> str:
        """Return the digest of the dataset of `side`."""
        return self.protein_dataset if side == "protein" else self.rna_dataset


class RoundReport(msgspec.Struct, frozen=True, gc=False):
    """Totals of one round. They are part of its version and are stored on servers, so they hold no slot."""

    pair_count: int
    pivot_count: int
    is_final: bool
    failure: str | None = None
    """In the final round, the reason why the matching must not be used; None if the quality verdict passed."""
    metrics: dict[str, tuple[float, ...]] = {}
    """Finite values for the run report, such as canonical correlations and agreement per link."""
