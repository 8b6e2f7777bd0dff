"""Whether an imputed gene can be used: what the sender measures, and how the receiver reports it.

Both measures depend only on the dataset and the gene, so further runs and requests give no second value. See
journal/gene-quality.md.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.linear_algebra import sum_rows
from fedmatch.numerics.vectors import freeze_array

PREDICTABILITY_STEP_COUNT = 10
MIN_CHECKED_VERSION = 5
"""The first content version whose flags compare each population's released mean with the measured one."""
_MIN_PREDICTABILITY = 0.2
_MAX_NAMED_COUNT = 200
USABLE, UNASSESSED = "usable", "unassessed"
_DESCRIPTIONS = {
    "withheld": "NaN, because too few cells or donors express them, they do not vary, or they were not sent",
    "suppressed": "too low or too high in some populations, because the privacy floors distort them",
    "poorly_predicted": "mostly noise, because they hardly differ between the sender's populations",
    UNASSESSED: "not assessed, because they arrived before release 0.5.0; request them again",
}


class GeneQuality(NamedTuple):
    status: str
    """`USABLE` or a key of `_DESCRIPTIONS`."""
    predictability: float


WITHHELD_QUALITY = GeneQuality("withheld", np.nan)


@compile_borrowing
def _add_to_populations(indices: Array, sizes: Array, values: Array, sums: Array) -> None:
    for metacell, population in enumerate(indices):
        sums[population, 0] += values[metacell]
        sums[population, 1] += values[metacell] * sizes[metacell]


class SharedPopulations(NamedTuple):
    indices: Array
    """The population of each shared meta-cell."""
    metacell_sizes: Array
    sizes: Array
    """`metacell_sizes` and `sizes` count cells."""
    metacell_counts: Array
    contributor_count: int
    """The cells that enter the means. Those outside a sample do not."""

    @classmethod
    def read_dataset(cls, dataset: PreparedDataset) -> "SharedPopulations":
        sizes = np.diff(dataset.metacell_offsets[: dataset.shared_metacell_count + 1]).astype(np.float64)
        indices = np.unique(dataset.metacell_populations[: len(sizes)], return_inverse=True)[1].astype(np.uint32)
        return cls(
            indices, sizes, np.bincount(indices, sizes), np.bincount(indices), len(dataset.find_contributing_cells())
        )

    def sum_values(self, values: Array) -> tuple[Array, Array]:
        """Return each population's float32 mean over its meta-cells, and its float64 sum over its cells."""
        sums = np.zeros((len(self.sizes), 2))
        _add_to_populations(self.indices, self.metacell_sizes, freeze_array(values, np.float32), sums)
        return (sums[:, 0] / self.metacell_counts).astype(np.float32), sums[:, 1]


def compute_predictabilities(sums: Array, deviations: Array, shared: SharedPopulations) -> Array:
    """Return the uint8 number of whole steps in each gene's correlation with the means of the shared populations.

    `sums` is float64[gene, population] from `sum_values`, and `deviations` are those of `PooledFeatures`.
    """
    population_sizes, cell_count = shared.sizes, int(shared.sizes.sum())
    differences = sums / population_sizes - sum_rows(sums)[:, None] / cell_count
    explained = sum_rows(differences * differences * population_sizes) / cell_count
    variances = np.maximum(np.square(deviations, dtype=np.float64), explained)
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


def describe_unchecked_genes(names: Sequence[str], noun: str) -> str:
    return (
        f"these imputed {noun} are marked as usable by release 0.5.0, whose donor floor could move them to another "
        "lineage or erase them in one; once the sender has prepared its dataset again, request them for a new run: "
        f"{join_names(names)}"
    )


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
