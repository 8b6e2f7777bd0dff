"""The input of one site, and the cache of its prepared dataset."""

import hashlib
import shutil
import tempfile
import zlib
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Literal, NamedTuple

import anndata
import numpy as np
import pandas as pd

import fedmatch
from benchmarks.accuracy.contamination import Dimming, LineageShare, dim_markers, set_lineage_share
from benchmarks.accuracy.datasets import (
    GRANULOCYTE_LABELS,
    KEPT_FEATURES,
    STATED_SCALES,
    get_lineages,
    list_declared_lineages,
)
from benchmarks.accuracy.independent_generator import simulate_independent_pair
from benchmarks.accuracy.modifications import MODIFIED_SCALES, modify_table
from benchmarks.accuracy.splits import Split, split_table
from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.prepared import PreparedDataset, load_dataset
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.errors import InputError
from fedmatch.lineages.names import GRANULOCYTE, LINEAGES
from fedmatch.links.resolve import read_links
from fedmatch.protocol.spec import SIDES, Side
from fedmatch.site.governance.policy import DEFAULT_MIN_DONOR_COUNT
from fedmatch.synthetic.sites import DONOR_COLUMN, describe_pair
from fedmatch.synthetic.truth import TYPE_NAMES, generate_labels, get_links, list_lineages
from fedmatch.synthetic.writer import write_site

_PREPARATION_PACKAGES = ("datasets", "lineages", "links", "numerics", "synthetic")
_INPUT_MODULES = (
    "contamination.py",
    "datasets.py",
    "independent_generator.py",
    "inputs.py",
    "modifications.py",
    "splits.py",
)
_CACHED_VERSION_COUNT = 4
_REFUSAL_NAME = "refusal.txt"
_SHIFT_FACTOR = 20


Declaration = Literal["undeclared", "declared", "with traces", "one too many", "one too few"]
"""Declarations come from the scoring labels. Only real datasets have the erroneous ones.

"declared" omits the lineage of an input's `lineage_share`, and "with traces" lists it.
"""


class Simulation(NamedTuple):
    scenario: str
    cell_count: int
    seed: int
    is_independent: bool = False
    """Whether it comes from `independent_generator` instead of `fedmatch simulate`."""


@dataclass(frozen=True)
class Subset:
    """The cells of `lineages`. A subset has no cell of unknown lineage, which might belong to any."""

    lineages: tuple[str, ...]
    reduced_lineage: str | None = None
    """One of `lineages`, of which only one cell in 20 is kept."""

    def select_cells(self, dataset_name: str, side: Side, labels: Array) -> Array:
        lineages = pd.Series(labels).map(get_lineages(dataset_name, side))
        is_sampled = np.random.default_rng(0).random(len(labels)) < 1 / _SHIFT_FACTOR
        return (lineages.isin(self.lineages) & ((lineages != self.reduced_lineage) | is_sampled)).to_numpy()


@dataclass(frozen=True)
class Input:
    source: str | Simulation
    """The name of a real dataset, or a simulation."""
    side: Side
    subset: Subset | None = None
    modification: str | None = None
    """A key of `modifications.MODIFICATIONS`."""
    modification_seed: int = 0
    has_donors: bool = False
    """Whether preparation receives the donor column and the default floor, as at a site."""
    declaration: Declaration = "undeclared"
    lineage_share: LineageShare | None = None
    dimming: Dimming | None = None
    has_donor_floor: bool = True
    """False keeps only the donor column of `has_donors`."""
    secret_seed: int | None = None
    """Selects the site's secret. With None, the cells key the noise."""
    split: Split | None = None


class PreparedInput(NamedTuple):
    dataset: PreparedDataset
    labels: Array
    """The cells' labels in stored order."""
    links: list[tuple[str, str]]


@cache
def read_labels(data_directory: Path, dataset_name: str, side: Side) -> pd.Series:
    return pd.read_csv(data_directory / dataset_name / f"{side}_labels.csv", dtype=str).set_index("cell")["label"]


def _hash_source_code() -> str:
    package = Path(fedmatch.__file__).parent
    paths = [path for name in _PREPARATION_PACKAGES for path in sorted((package / name).rglob("*"))]
    paths += [Path(__file__).with_name(name) for name in _INPUT_MODULES]
    contents = [path.read_bytes() for path in paths if path.is_file() and "__pycache__" not in path.parts]
    return hashlib.sha256(b"\0".join(contents)).hexdigest()[:12]


class InputCache:
    """Prepared inputs, under a digest of the code that generates and prepares them."""

    def __init__(self, data_directory: Path, cache_directory: Path) -> None:
        self.data_directory = data_directory
        self._directory = cache_directory / f"code-{_hash_source_code()}"
        self._directory.mkdir(parents=True, exist_ok=True)
        self._directory.touch()
        newest_first = sorted(cache_directory.glob("code-*"), key=lambda path: -path.stat().st_mtime)
        for directory in newest_first[_CACHED_VERSION_COUNT:]:
            shutil.rmtree(directory)

    def _get_directory(self, site_input: Input) -> Path:
        paths = (
            sorted((self.data_directory / site_input.source).iterdir()) if isinstance(site_input.source, str) else []
        )
        key = repr((site_input, [(path.stat().st_size, path.stat().st_mtime_ns) for path in paths]))
        return self._directory / hashlib.sha256(key.encode()).hexdigest()[:16]

    def has_input(self, site_input: Input) -> bool:
        return self._get_directory(site_input).exists()

    def load_input(self, site_input: Input) -> PreparedInput:
        """Raise InputError if preparation has refused `site_input`."""
        directory = self._get_directory(site_input)
        if (directory / _REFUSAL_NAME).exists():
            raise InputError((directory / _REFUSAL_NAME).read_text())
        labels = np.load(directory / "labels.npy")
        return PreparedInput(load_dataset(directory / "dataset"), labels, read_links(directory / "links.csv"))

    def prepare_input(self, site_input: Input, thread_count: int = 1) -> None:
        with tempfile.TemporaryDirectory(dir=self._directory) as temporary_name:
            output_directory = Path(temporary_name, "output")
            output_directory.mkdir()
            path, labels, links = self._write_source(site_input, Path(temporary_name), thread_count)
            pd.DataFrame(links, columns=["protein", "gene"]).to_csv(output_directory / "links.csv", index=False)
            has_floor = site_input.has_donors and site_input.has_donor_floor
            secret = None if site_input.secret_seed is None else np.random.default_rng(site_input.secret_seed).bytes(32)
            options = PrepareOptions(
                site_input.side,
                source=SourceOptions(keep_features=KEPT_FEATURES.get((str(site_input.source), site_input.side), ())),
                extra_genes=tuple(gene for _, gene in links) if site_input.side == "rna" else (),
                donor_column=DONOR_COLUMN if site_input.has_donors else None,
                min_metacell_donors=DEFAULT_MIN_DONOR_COUNT if has_floor else 1,
                mixes_lineages=has_floor,
                lineages=self._declare_lineages(site_input, labels),
                value_scale=MODIFIED_SCALES.get(site_input.modification)
                or STATED_SCALES.get((str(site_input.source), site_input.side)),
            )
            try:
                dataset = prepare_dataset(
                    path, output_directory / "dataset", options, thread_count=thread_count, site_secret=secret
                )
                np.save(output_directory / "labels.npy", labels[dataset.cell_order])
            except InputError as error:
                (output_directory / _REFUSAL_NAME).write_text(str(error))
            if not self.has_input(site_input):  # Another invocation may share the cache.
                output_directory.rename(self._get_directory(site_input))

    def _declare_lineages(self, site_input: Input, labels: Array) -> tuple[str, ...] | None:
        """The surplus lineage is the tissue's most frequent absent one, if any. The omitted one is drawn at random."""
        source, side = site_input.source, site_input.side
        if site_input.declaration == "undeclared":
            return None
        if not isinstance(source, str):
            return list_lineages(describe_pair(source.cell_count, source.seed, source.scenario)[SIDES.index(side)])
        if target := site_input.lineage_share:
            traces = [label for label, lineage in get_lineages(source, side).items() if lineage == target.lineage]
            labels = labels[~np.isin(labels, traces)]
            if site_input.declaration == "with traces":
                labels = np.append(labels, np.intersect1d(traces, read_labels(self.data_directory, source, side)))
        lineages = list_declared_lineages(source, labels)
        if site_input.declaration == "one too many" and lineages:
            tissue = list_declared_lineages(source, read_labels(self.data_directory, source, side))
            lineages.append(next(name for name in (*tissue, *LINEAGES) if name not in lineages))
        elif site_input.declaration == "one too few" and len(lineages) > 1:
            del lineages[zlib.crc32(repr(site_input).encode()) % len(lineages)]
        has_granulocytes = "myeloid" in lineages and np.isin(labels, GRANULOCYTE_LABELS).any()
        return (*lineages, GRANULOCYTE) if has_granulocytes else tuple(lineages)

    def _write_source(
        self, site_input: Input, scratch_directory: Path, thread_count: int
    ) -> tuple[Path, Array, list[tuple[str, str]]]:
        """Return the source file, the label of each of its rows, and the links."""
        source, side, output_path = site_input.source, site_input.side, scratch_directory / "source.h5ad"
        if isinstance(source, str):
            data_directory, name = self.data_directory, source
        elif source.is_independent:
            data_directory, name = scratch_directory, "pair"
            simulate_independent_pair(data_directory / name, source.cell_count, source.seed, source.scenario)
        else:
            site = describe_pair(source.cell_count, source.seed, source.scenario)[SIDES.index(side)]
            write_site(site, output_path, thread_count=thread_count)
            return output_path, np.array(TYPE_NAMES)[generate_labels(site)], get_links(source.scenario)

        path, links = data_directory / name / f"{side}.h5ad", read_links(data_directory / name / "links.csv")
        table = anndata.read_h5ad(path)
        table.obs["label"] = read_labels(data_directory, name, side)
        if site_input.subset:
            table = table[site_input.subset.select_cells(name, side, table.obs["label"].to_numpy())].copy()
        if site_input.split:
            table = split_table(table, site_input.split)
        if site_input.modification:
            genes = [gene for _, gene in links]
            table = modify_table(table, site_input.modification, site_input.modification_seed, name, genes)
        if site_input.lineage_share:
            lineages = table.obs["label"].map(get_lineages(name, side)).fillna("").to_numpy(str)
            table = set_lineage_share(table, lineages, site_input.lineage_share, site_input.modification_seed)
        if site_input.dimming:
            table = dim_markers(table, site_input.dimming, site_input.modification_seed)
        labels = table.obs.pop("label").to_numpy(str)
        if (
            site_input.subset
            or site_input.split
            or site_input.modification
            or site_input.lineage_share
            or site_input.dimming
        ):
            table.write_h5ad(path := output_path)
        return path, labels, links
