"""The parts of a prepared dataset that matching reads."""

from typing import NamedTuple, Protocol

from fedmatch.arrays import Array
from fedmatch.lineages.stored import DatasetLineages
from fedmatch.protocol.spec import Side


class Selection(NamedTuple):
    """The part of a dataset that a run's filter keeps, as boolean arrays."""

    cells: Array
    """In stored order. The other cells stay unmatched."""
    metacells: Array
    """The meta-cells that the partner's cells can be matched to. Unlike `cells`, the partner learns it."""


class SiteDataset(Protocol):
    @property
    def side(self) -> Side: ...
    @property
    def secret(self) -> bytes: ...
    @property
    def linkable_features(self) -> tuple[str, ...]: ...
    @property
    def linkable_values(self) -> Array: ...
    @property
    def linkable_deviations(self) -> Array: ...
    @property
    def feature_baselines(self) -> Array: ...
    @property
    def feature_factors(self) -> Array: ...
    @property
    def metacell_components(self) -> Array: ...
    @property
    def neighbors(self) -> Array: ...
    @property
    def metacell_offsets(self) -> Array: ...
    @property
    def cell_components(self) -> Array: ...
    @property
    def component_scales(self) -> Array: ...
    @property
    def empty_cell_count(self) -> int: ...
    @property
    def shared_metacell_count(self) -> int: ...


class CalledDataset(SiteDataset, Protocol):
    """A whole dataset, with its lineage calls."""

    @property
    def lineages(self) -> DatasetLineages | None: ...
    @property
    def metacell_lineages(self) -> Array | None: ...
    @property
    def metacell_lineage_masks(self) -> Array | None: ...
    @property
    def cell_lineage_masks(self) -> Array | None: ...
