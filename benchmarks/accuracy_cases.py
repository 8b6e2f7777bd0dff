"""The cases of the accuracy benchmark, their input files and the cache of their prepared datasets."""

import hashlib
import shutil
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal

import anndata
import numpy as np
import pandas as pd

import fedmatch
from benchmarks.accuracy_generator import simulate_independent_pair
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.links.resolve import read_links
from fedmatch.protocol.spec import SIDES
from fedmatch.synthetic.writer import simulate_pair

REAL_DATASETS = ("teaseq", "teaseq_shifted", "mimitou", "mimitou_shifted")
SHUFFLED_RUN_COUNT = 20
INVARIANT_VARIANTS = ("scaled-marker", "sorted-input")
UNRELATED_VARIANTS = ("unrelated-genes", "permuted-values")
MAX_CONTROL_CELL_COUNT = 100_000

Group = Literal["real", "tuning", "held-out", "independent"]
BIOLOGY_SEEDS = {"tuning": (1, 2, 3), "held-out": (101, 102, 103), "independent": (201, 202, 203)}


@dataclass(frozen=True)
class Case:
    group: Group
    name: str
    """A real dataset or a scenario."""
    cell_count: int = 0
    biology_seed: int = 0
    variant: str = ""
    """A modification of the input, or "shuffled-links"."""
    run_seed: int = 0

    @property
    def key(self) -> str:
        parts = [self.group, self.name]
        if self.group != "real":
            parts += [str(self.cell_count), f"biology-{self.biology_seed}"]
        return ".".join(filter(None, [*parts, self.variant, self.run_seed and f"seed-{self.run_seed}"]))

    @property
    def is_negative_control(self) -> bool:
        return self.variant not in ("", *INVARIANT_VARIANTS)

    def get_input_case(self) -> "Case":
        """Return the case that has the same input files and no run options."""
        return replace(self, run_seed=0, variant="" if self.variant == "shuffled-links" else self.variant)

    def get_paired_case(self) -> "Case":
        """Return the case that holds this one's true partners. A real shifted dataset has each cell on one side."""
        return replace(self, name=self.name.removesuffix("_shifted"))


def list_controls(cases: list[Case]) -> list[Case]:
    """Return the control runs: modified inputs and shuffled links for the small ones among `cases`."""
    candidates = [
        case
        for case in cases
        if case.group == "real"
        or (
            case.name in ("balanced", "shifted")
            and case.cell_count <= MAX_CONTROL_CELL_COUNT
            and case.biology_seed == BIOLOGY_SEEDS[case.group][0]
        )
    ]
    if not candidates:
        return []
    controls = [replace(case, variant=name) for case in candidates for name in INVARIANT_VARIANTS + UNRELATED_VARIANTS]
    return controls + [
        replace(candidates[index % len(candidates)], variant="shuffled-links", run_seed=index + 1)
        for index in range(SHUFFLED_RUN_COUNT)
    ]


def shuffle_links(links: list[tuple[str, str]], seed: int) -> list[tuple[str, str]]:
    """Permute the genes so that no marker keeps a gene of its own."""
    generator = np.random.default_rng(seed)
    while True:
        order = generator.permutation(len(links))
        shuffled = [(marker, links[index][1]) for (marker, _), index in zip(links, order, strict=True)]
        if set(shuffled).isdisjoint(links):
            return shuffled


def hash_source_code() -> str:
    """Return a digest of the code that generates and prepares the inputs."""
    package = Path(fedmatch.__file__).parent
    paths = [
        path for name in ("synthetic", "datasets", "links", "numerics") for path in sorted((package / name).rglob("*"))
    ]
    paths += [Path(__file__), Path(__file__).with_name("accuracy_generator.py")]
    contents = [path.read_bytes() for path in paths if path.is_file() and "__pycache__" not in path.parts]
    return hashlib.sha256(b"\0".join(contents)).hexdigest()[:12]


def prepare_case(case: Case, data_directory: Path, cache_directory: Path, thread_count: int) -> None:
    """Fill `cache_directory / case.key` with both prepared datasets, `links.csv` and `truth.npz`, unless it exists."""
    if (cache_directory / case.key).exists():
        return
    cache_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=cache_directory) as temporary_name:
        input_directory, output_directory = Path(temporary_name, "input"), Path(temporary_name, "output")
        if case.group == "real":
            shutil.copytree(data_directory / case.name, input_directory, copy_function=shutil.copyfile)
            input_directory.chmod(0o700)
        elif case.group == "independent":
            simulate_independent_pair(input_directory, case.cell_count, case.biology_seed, case.name)
        else:
            simulate_pair(input_directory, case.cell_count, case.biology_seed, case.name, thread_count=thread_count)
        if case.variant:
            _modify_input(input_directory, case.variant)

        genes = tuple(gene for _, gene in read_links(input_directory / "links.csv"))
        labels = {}
        for side in SIDES:
            options = PrepareOptions(side, extra_genes=genes if side == "rna" else ())
            dataset = prepare_dataset(
                input_directory / f"{side}.h5ad", output_directory / side, options, thread_count=thread_count
            )
            labels[side] = _read_labels(input_directory, side).loc[dataset.read_cell_names().to_pandas()]
        _write_truth(output_directory / "truth.npz", labels["protein"], labels["rna"])
        shutil.copy(input_directory / "links.csv", output_directory)
        output_directory.rename(cache_directory / case.key)


def _read_labels(directory: Path, side: str) -> pd.Series:
    return pd.read_csv(directory / f"{side}_labels.csv", dtype=str).set_index("cell")["label"]


def _write_truth(path: Path, protein_labels: pd.Series, rna_labels: pd.Series) -> None:
    """Store label codes and the input rows of the cells that both sides measured."""
    type_names = pd.Index(sorted({*protein_labels, *rna_labels}))
    paired_names = protein_labels.index.intersection(rna_labels.index)
    np.savez(
        path,
        protein_labels=type_names.get_indexer(protein_labels).astype(np.int32),
        rna_labels=type_names.get_indexer(rna_labels).astype(np.int32),
        protein_partner_rows=protein_labels.index.get_indexer(paired_names).astype(np.int32),
        rna_partner_rows=rna_labels.index.get_indexer(paired_names).astype(np.int32),
    )


def _modify_input(directory: Path, variant: str) -> None:
    generator = np.random.default_rng(0)
    tables = {side: anndata.read_h5ad(directory / f"{side}.h5ad") for side in SIDES}
    protein, rna = tables["protein"], tables["rna"]
    links = pd.read_csv(directory / "links.csv")
    if variant == "scaled-marker":
        values = protein.to_df().astype(np.float32)
        values[values[links["protein"].unique()].mean().idxmax()] *= 1000
        protein.X = values.to_numpy()
    elif variant == "sorted-input":
        for side, table in tables.items():
            tables[side] = table[_read_labels(directory, side).sort_values(kind="stable").index].copy()
    elif variant == "permuted-values":
        # Every marker keeps its distribution, but the cells have no types.
        protein.X = generator.permuted(protein.to_df().to_numpy(), axis=0)
    elif variant == "unrelated-genes":
        # Both sides keep their types, but the links name arbitrary well-detected genes.
        detection_counts = pd.Series(np.asarray((rna.X > 0).sum(axis=0)).ravel(), rna.var_names)
        candidates = detection_counts.drop(links["gene"]).nlargest(1000).index
        links["gene"] = generator.choice(candidates, len(links), replace=False)
    else:
        raise ValueError(f"unknown variant {variant!r}")
    links.to_csv(directory / "links.csv", index=False)
    for side, table in tables.items():
        table.write_h5ad(directory / f"{side}.h5ad")
