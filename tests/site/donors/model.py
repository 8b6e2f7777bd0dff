"""What a site has to hold: a dictionary from persons to cells, which shares no code with the registry."""

from dataclasses import dataclass, field
from pathlib import Path

import anndata
import numpy as np
import pandas as pd

from tests.datasets.preparation.fixtures import generate_counts, get_feature_names

_SAMPLE_SIZE, _FEATURE_COUNT = 45, 12


@dataclass(eq=False)
class Sample:
    """Cells that have one value of the donor column. `owner_ids` are pairs of cohort and id; a pool has several."""

    number: int
    value: str
    owner_ids: tuple[tuple[str, str], ...]

    def list_cell_names(self):
        return [f"sample{self.number}-{index}" for index in range(_SAMPLE_SIZE)]


@dataclass
class Batch:
    path: Path
    options: list
    samples: list[Sample]
    """The samples of the file, also the omitted ones."""
    imported_content: bytes | None = None
    """None once the source is detached."""

    def write_source(self, note):
        counts = np.vstack([generate_counts(_SAMPLE_SIZE, _FEATURE_COUNT, item.number)[0] for item in self.samples])
        names = pd.Index([name for item in self.samples for name in item.list_cell_names()], dtype=object)
        columns = {"donor": np.repeat([item.value for item in self.samples], _SAMPLE_SIZE), "note": note}
        features = pd.DataFrame(index=pd.Index(get_feature_names(_FEATURE_COUNT), dtype=object))
        cells = anndata.AnnData(counts, pd.DataFrame(columns, names), features)
        cells[np.random.default_rng(0).permutation(len(cells))].copy().write_h5ad(self.path)

    def has_edited_source(self):
        return self.path.exists() and self.imported_content not in (None, self.path.read_bytes())


@dataclass
class Dataset:
    batches: list[Batch] = field(default_factory=list)
    samples: set[Sample] = field(default_factory=set)
    """The samples that a new run has to use."""
    allows_swap: bool = True


@dataclass
class Version:
    samples: set[Sample]
    run_id: str
    has_withdrawal: bool = False


@dataclass
class Model:
    """A restore replaces it by a copy, except for `withdrawn_ids`."""

    person_ids: dict[tuple[str, str], frozenset[tuple[str, str]]] = field(default_factory=dict)
    """All ids of the person of each id."""
    withdrawn_ids: set[tuple[str, str]] = field(default_factory=set)
    datasets: dict[str, Dataset] = field(default_factory=dict)
    versions: dict[tuple[str, str], Version] = field(default_factory=dict)
    """The versions by name and digest."""

    def link_ids(self, *ids):
        person = frozenset(ids).union(*(self.person_ids.get(item, ()) for item in ids))
        self.person_ids |= dict.fromkeys(person, person)

    def is_withdrawn(self, *ids):
        return any(not self.withdrawn_ids.isdisjoint(self.person_ids.get(item, [item])) for item in ids)

    def erase_samples(self):
        self.withdrawn_ids.update([item for item in self.person_ids if self.is_withdrawn(item)])
        for holder in (*self.datasets.values(), *self.versions.values()):
            erased = {item for item in holder.samples if self.is_withdrawn(*item.owner_ids)}
            holder.samples = holder.samples - erased
            if erased and isinstance(holder, Version):
                holder.has_withdrawal = True


def list_cell_names(samples):
    return sorted(name for item in samples for name in item.list_cell_names())
