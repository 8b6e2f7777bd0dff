"""Whether an imputed gene can be used: what the sender measures, and how the receiver reports it.

Both measures depend only on the dataset and the gene, so further runs and requests give no second value. See
journal/gene-quality.md.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import PooledFeatures
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.linear_algebra import sum_rows

PREDICTABILITY_STEP_COUNT = 10
_MIN_PREDICTABILITY = 0.2
_MAX_NAMED_COUNT = 200
USABLE, UNASSESSED = "usable", "unassessed"
_DESCRIPTIONS = {
    "withheld": "NaN, because too few cells or donors express them, they do not vary, or they were not sent",
    "suppressed": "too low, because the privacy floors remove most of their signal",
    "poorly_predicted": "mostly noise, because they hardly differ between the sender's populations",
    UNASSESSED: "not assessed, because they arrived before release 0.5.0; request them again",
}


class GeneQuality(NamedTuple):
    status: str
    """`USABLE` or a key of `_DESCRIPTIONS`."""
    predictability: float


WITHHELD_QUALITY = GeneQuality("withheld", np.nan)


class SharedPopulations(NamedTuple):
    indices: Array
    """The population of each shared meta-cell."""
    metacell_sizes: Array
    sizes: Array
    """Both count cells."""
    metacell_counts: Array
    contributor_count: int
    """The cells that enter the means. Those outside a sample do not."""

    @classmethod
    def read_dataset(cls, dataset: PreparedDataset) -> "SharedPopulations":
        sizes = np.diff(dataset.metacell_offsets[: dataset.shared_metacell_count + 1]).astype(np.float64)
        indices = np.unique(dataset.metacell_populations[: len(sizes)], return_inverse=True)[1]
        return cls(
            indices, sizes, np.bincount(indices, sizes), np.bincount(indices), len(dataset.find_contributing_cells())
        )

    def average_values(self, values: Array) -> Array:
        """Return the float32 mean of each population's meta-cells."""
        return (np.bincount(self.indices, values) / self.metacell_counts).astype(np.float32)


def compute_predictabilities(genes: PooledFeatures, shared: SharedPopulations) -> Array:
    """Return the uint8 number of whole steps in each gene's correlation with the means of the shared populations."""
    (populations, sizes, population_sizes, *_), cell_count = shared, int(shared.sizes.sum())
    sums = np.array([np.bincount(populations, means * sizes) for means in genes.values])
    differences = sums / population_sizes - sum_rows(sums)[:, None] / cell_count
    explained = sum_rows(differences * differences * population_sizes) / cell_count
    variances = np.maximum(np.square(genes.deviations, dtype=np.float64), explained)
    chance_share = (len(population_sizes) - 1) / shared.contributor_count
    shares = np.maximum(explained / np.where(variances > 0, variances, 1) - chance_share, 0)
    return (PREDICTABILITY_STEP_COUNT * np.sqrt(shares)).astype(np.uint8)


def assess_gene(is_withheld: bool, is_suppressed: bool, step_count: int) -> GeneQuality:
    if is_withheld:
        return WITHHELD_QUALITY
    predictability = step_count / PREDICTABILITY_STEP_COUNT
    if is_suppressed:
        return GeneQuality("suppressed", predictability)
    return GeneQuality(USABLE if predictability >= _MIN_PREDICTABILITY else "poorly_predicted", predictability)


def join_names(names: Sequence[str]) -> str:
    """An export of all profiles can have thousands."""
    omitted_count = len(names) - _MAX_NAMED_COUNT
    return ", ".join(names[:_MAX_NAMED_COUNT]) + f" and {omitted_count:,} more" * (omitted_count > 0)


def describe_unusable_genes(qualities: Mapping[str, GeneQuality], noun: str = "genes") -> str | None:
    """Name the genes, because a CSV file has no metadata that could list them."""
    groups: dict[str, Sequence[str]] = {
        status: names
        for status in _DESCRIPTIONS
        if (names := [name for name, quality in qualities.items() if quality.status == status])
    }
    if not groups:
        return None
    causes = ". ".join(f"These are {_DESCRIPTIONS[status]}: {join_names(names)}" for status, names in groups.items())
    return f"do not rely on {sum(map(len, groups.values()))} of the {len(qualities)} imputed {noun}. {causes}"
