"""The public datasets: their lineages, their value scales and the figures of other methods."""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from fedmatch.datasets.sources.base import ValueScale
from fedmatch.lineages.names import LINEAGES
from fedmatch.protocol.spec import SIDES, Side


class Peer(NamedTuple):
    """The best quoted figures of a centralised method, from protein to RNA. The benchmark does not run it."""

    name: str
    accuracy: float
    macro_recall: float


class RealDataset(NamedTuple):
    peer: Peer | None
    lineages: dict[str, tuple[str, ...]]
    """The labels of each lineage (model-labelled). A label that is not listed has an unknown lineage."""
    arcsinh_cofactor: float | None = None
    """None if the protein values are already transformed."""
    scored_sides: tuple[Side, ...] = SIDES
    noisy_protein_labels: tuple[str, ...] = ()
    """The lineage of these labels counts as unknown."""
    patient_specific_labels: tuple[str, ...] = ()
    """Populations that differ between patients, which may stay unmatched."""
    donor_sides: tuple[Side, ...] = ()
    """The sides whose file has a column `donor` with three or more donors."""


def _list_clusters(*numbers: int) -> tuple[str, ...]:
    return tuple(f"c{sample}_{number}" for sample in (1, 2) for number in numbers)


GRANULOCYTE_LABELS = ("Neutrophils", "Neutrophil", "Mast")
_TEASEQ_LINEAGES = {
    "T": ("T.CD4.Memory", "T.CD4.Naive", "T.CD8.Effector", "T.CD8.Naive"),
    "B": ("B.Naive", "B.Activated"),
    "myeloid": ("Mono.CD14", "Mono.CD16", "DC.Myeloid"),
    "NK": ("NK",),
}
_MIMITOU_LINEAGES = {
    "T": _list_clusters(0, 1, 2, 5, 6, 7, 8, 11),
    "B": _list_clusters(4),
    "myeloid": _list_clusters(9),
    "NK": _list_clusters(3),
}

REAL_DATASETS = {
    "mibi_breast": RealDataset(
        Peer("Harmony, MaxFuse", 0.59, 0.66),
        {
            "tumour": ("Tumour",),
            "T": ("T/NK",),
            "myeloid": ("Myeloid", "Neutrophils"),
            "B": ("B", "Plasmablasts"),
            "stroma": ("Mesenchymal", "Endothelial"),
        },
        patient_specific_labels=("Tumour",),
        donor_sides=("protein",),
    ),
    "mibi_dcis": RealDataset(
        None,
        {
            "tumour": ("Epithelial", "Myoepithelial"),
            "T": ("CD4 T", "CD8 T"),
            "NK": ("NK cells",),
            "myeloid": ("Myeloid", "Neutrophil", "Mast"),
            "B": ("B", "Plasmablasts"),
            "stroma": ("Mesenchymal", "Endothelial"),
        },
        patient_specific_labels=("Epithelial",),
        donor_sides=SIDES,
    ),
    "codex_spleen_stvea": RealDataset(
        Peer("Harmony", 0.85, 0.39),
        {
            "B": ("B", "Plasma"),
            "T": ("T",),
            "myeloid": ("Mono", "DC", "pDC", "Mph", "Neutrophils"),
            "NK": ("NK",),
            "erythroid": ("Erythroid",),
        },
        arcsinh_cofactor=150,
        scored_sides=("protein",),
        noisy_protein_labels=("Plasma", "Mono", "DC", "pDC", "Mph", "Neutrophils", "NK", "Erythroid"),
    ),
    "codex_pancreas": RealDataset(
        Peer("Harmony", 0.68, 0.71), {"exocrine": ("Ductal", "Exocrine"), "endocrine": ("Alpha", "Delta-PP")}
    ),
    "cytof_marrow": RealDataset(
        Peer("MaxFuse", 0.65, 0.70),
        {
            "T": ("CD4 T", "CD8 T"),
            "B": ("B", "B precursor", "Plasma"),
            "myeloid": ("Mono", "pDC", "cDC", "Basophils"),
            "NK": ("NK",),
            "progenitor": ("HSPC",),
            "erythroid": ("Erythroid",),
        },
        arcsinh_cofactor=5,
    ),
    "cytof_blood": RealDataset(
        Peer("MaxFuse", 0.76, 0.82),
        {
            "T": ("CD4 T naive", "CD4 T memory", "CD8 T naive", "CD8 T memory", "gdT", "MAIT"),
            "B": ("B",),
            "myeloid": ("Mono", "pDC", "DC.Myeloid", "Neutrophils", "Eosinophils", "basophils"),
            "NK": ("NK",),
        },
    ),
    "teaseq": RealDataset(Peer("MaxFuse", 0.75, 0.58), _TEASEQ_LINEAGES, arcsinh_cofactor=5),
    "teaseq_shifted": RealDataset(Peer("MaxFuse", 0.55, 0.46), _TEASEQ_LINEAGES, arcsinh_cofactor=5),
    "mimitou": RealDataset(Peer("MaxFuse", 0.64, 0.50), _MIMITOU_LINEAGES, arcsinh_cofactor=5),
    "mimitou_shifted": RealDataset(Peer("MaxFuse", 0.47, 0.37), _MIMITOU_LINEAGES, arcsinh_cofactor=5),
}

STATED_SCALES: dict[tuple[str, Side], ValueScale] = {
    ("mibi_breast", "protein"): "intensities",
    ("mibi_dcis", "protein"): "log",
    ("codex_pancreas", "protein"): "intensities",
    ("codex_pancreas", "rna"): "log",
    ("cytof_blood", "protein"): "scaled",
    ("cytof_marrow", "rna"): "log",  # Only after a permutation of its values.
}
"""The files whose values do not prove their scale."""
KEPT_FEATURES: dict[tuple[str, Side], tuple[str, ...]] = {
    ("mibi_dcis", "protein"): ("CD14", "CD45", "ECAD", "ER", "GLUT1", "HER2", "HLADRDPDQ", "IDO1", "Ki67", "pS6")
}
"""The markers whose zeros a steward declares as measurements. One image lacks these, which only a subset reveals."""

_DECLARED_NAMES = {
    "T/NK": ("T", "NK"),
    "Mesenchymal": ("stromal",),
    "Endothelial": ("endothelial",),
    "tumour": ("epithelial",),
    "exocrine": (),
    "endocrine": (),
}
"""The names in a declaration, by label or else by scored lineage, where they differ from the latter."""


def list_declared_lineages(dataset_name: str, labels: Iterable[str]) -> list[str]:
    """Return what a steward who knows the `labels` of the cells would declare, the most frequent lineage first."""
    lineages, counts = get_lineages(dataset_name, "rna"), Counter[str]()
    for label, count in Counter(labels).items():
        if lineage := lineages.get(label):
            counts.update(dict.fromkeys(_DECLARED_NAMES.get(label, _DECLARED_NAMES.get(lineage, (lineage,))), count))
    return sorted(counts, key=lambda name: (-counts[name], LINEAGES.index(name)))


def get_lineages(dataset_name: str, side: Side) -> dict[str, str]:
    """Return the lineage of each label of `side` whose lineage is known."""
    dataset = REAL_DATASETS[dataset_name]
    noisy_labels = dataset.noisy_protein_labels if side == "protein" else ()
    return {
        label: lineage for lineage, labels in dataset.lineages.items() for label in labels if label not in noisy_labels
    }
