"""Scores the labels that each site of a breast tumour pair would release to the other, as `transfer-labels` does."""

from pathlib import Path

import numpy as np
import pandas as pd

from benchmarks.accuracy.inputs import InputCache
from benchmarks.accuracy.metrics import UNLABELLED, Metrics
from benchmarks.accuracy.runs import Run, match_datasets
from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError
from fedmatch.links.resolve import resolve_links
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Parameters, Side, Spec
from fedmatch.releases.columns import label_metacells
from fedmatch.releases.interfaces import ReleaseError

_CARCINOMA, _NORMAL, _CD4 = "Carcinoma", "Normal epithelium", "CD4 T"
_SOURCE_LABELS = {
    _CARCINOMA: "Keratin_Tumour|Tumour|TUMOR|Cancer .*",
    _NORMAL: "Luminal Progenitors|Mature Luminal",
    _CD4: "CD4_Cell|Tregs",
    "CD8 T": "CD8_Cell",
    "T": "CD3_Cell|TCELL",
    "NK cells": "NK",
    "B": "Plasmablasts",
}
"""The pattern of the authors' labels of each type (model-labelled). Other cells keep their harmonised label."""
_TYPES = {
    "T/NK": (_CD4, "CD8 T", "T", "NK cells"),
    "B": ("B",),
    "myeloid": ("Myeloid", "Neutrophils", "Neutrophil", "Mast"),
    "epithelial": (_CARCINOMA, _NORMAL, "Myoepithelial"),
    "stromal": ("Mesenchymal",),
    "endothelial": ("Endothelial",),
}
_COLUMNS = ("lineage", "type")


def read_truth(directory: Path, dataset: PreparedDataset) -> pd.DataFrame:
    """Return the type, the lineage and the donor of each cell, in stored order."""
    names = dataset.read_cell_names().to_pandas().to_numpy()[dataset.cell_order]
    labels = pd.read_csv(directory / f"{dataset.side}_labels.csv", index_col="cell").loc[names].reset_index()
    types = labels["label"].copy()
    for name, pattern in _SOURCE_LABELS.items():
        types[labels["source_label"].str.fullmatch(pattern)] = name
    lineages = types.map({name: lineage for lineage, names in _TYPES.items() for name in names}).fillna(UNLABELLED)
    return pd.DataFrame({"type": types, "lineage": lineages, "donor": dataset.cell_donors})


def release_labels(dataset: PreparedDataset, values: pd.Series, pair_metacells: Array) -> Array:
    """Return the label of each pair, followed by that of an unmatched cell. A suppressed label is `UNLABELLED`."""
    codes, names = pd.factorize(values)
    column = label_metacells(dataset, str(values.name), names, codes, dataset.cell_donors)
    return np.array([*column.values, UNLABELLED])[np.append(column.metacell_codes[pair_metacells], -1)]


def score_received_labels(truth: pd.DataFrame, sender: pd.DataFrame, received: pd.DataFrame) -> Metrics:
    """Each table has `_COLUMNS`. Only the cells whose lineage or type the `sender` has are scored."""
    has_lineage, has_type = ((truth["lineage"] != UNLABELLED) & truth[name].isin(sender[name]) for name in _COLUMNS)
    is_labelled, is_correct = received["lineage"] != UNLABELLED, received == truth[list(_COLUMNS)]
    is_cd4 = pd.DataFrame({"true": truth["type"], "received": received["type"]}) == _CD4
    return {
        "coverage": is_labelled[has_lineage].mean(),
        "lineage_accuracy": is_correct["lineage"][has_lineage].mean(),
        "wrong_lineage": (is_labelled & ~is_correct["lineage"])[has_lineage].mean(),
        "type_accuracy": is_correct["type"][has_type].mean(),
        "carcinoma_as_normal": (received["type"] == _NORMAL)[truth["type"] == _CARCINOMA].mean(),
        "cd4_correlation": is_cd4.groupby(truth["donor"]).mean().corr("spearman").fillna(0).iloc[0, 1],
    }


def execute_transfers(run: Run, cache: InputCache) -> dict[str, object]:
    """Return the metrics of `run` with the built-in links, prefixed by the receiving side."""
    try:
        datasets = {side: cache.load_input(run.get_input(side)).dataset for side in SIDES}
        protein, rna = datasets.values()
        links = resolve_links(protein.linkable_features, rna.linkable_features, None).links
        results = match_datasets(datasets, Spec(protein.digest, rna.digest, links, Parameters(seed=run.seed)))
        if isinstance(results, str):
            return {"failed": True, "failure": results}
        truths = {side: read_truth(cache.data_directory / run.get_input(side).source, datasets[side]) for side in SIDES}
        labels: dict[Side, dict[str, Array]] = {
            side: {
                name: release_labels(datasets[side], truths[side][name], result["pair_metacells"]) for name in _COLUMNS
            }
            for side, result in results.items()
        }
    except (InputError, ReleaseError) as error:
        return {"failed": True, "failure": f"refused: {error}"}
    record: dict[str, object] = {"failed": False}
    for side, dataset in datasets.items():
        sender = PARTNER_SIDES[side]
        received = pd.DataFrame({name: values[results[side]["pair"]] for name, values in labels[sender].items()})
        metrics = score_received_labels(truths[side], truths[sender], received)
        metrics["local_cells"] = 1 - dataset.shared_cell_count / dataset.cell_count
        record |= {f"{side}_{name}": value for name, value in metrics.items()}
    return record
