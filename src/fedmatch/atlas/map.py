"""The researcher's map: every site's populations or meta-cells in the atlas's axes, as an AnnData."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import anndata
import msgspec
import numpy as np
import pandas as pd

from fedmatch.arrays import Array, Arrays, decode_arrays
from fedmatch.atlas.label_map import map_labels
from fedmatch.atlas.populations import is_valid_content
from fedmatch.errors import InputError
from fedmatch.protocol.atlas import AtlasHeader, MapTable, PopulationRequest
from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.protocol.spec import SIDES, Side
from fedmatch.protocol.text import escape_text
from fedmatch.releases.gene_quality import join_names
from fedmatch.storage.limits import check_memory

MARKER_SUFFIX = "_protein"


class DatasetPopulations(NamedTuple):
    side: Side
    request: PopulationRequest
    content: ReleaseContent


def _decode_table(name: str, item: DatasetPopulations) -> Arrays:
    """Return the arrays, with both `shares` and `populations`. Populations may have come instead of meta-cells."""
    request, content = item.request, item.content
    tables: list[MapTable] = ["metacells", "populations"] if request.table == "metacells" else [request.table]
    if not any(is_valid_content(content, table, len(request.features)) for table in tables):
        raise InputError(f"the {request.table} of {name} do not fit their schema")
    count = len((arrays := decode_arrays(content.arrays))["labels"])
    defaults: Arrays = {
        "shares": np.full(count, 1 / count, np.float32),
        "populations": np.arange(count, dtype=np.uint8),
    }
    return defaults | {"is_metacell": np.full(count, "populations" in arrays)} | arrays


def _describe_rows(
    header: AtlasHeader, name: str, item: DatasetPopulations, arrays: Arrays
) -> tuple[pd.DataFrame, list[str]]:
    """Return the rows of `obs`, and the labels that the label map omits."""
    site, separator = name.partition("/")[0], "/metacell-" if arrays["is_metacell"][0] else "/"
    labels, omitted = map_labels(header.settings.label_map, site, item.content.label_names)
    columns = {
        "site": site,
        "dataset": name,
        "side": item.side,
        "label": np.array([label or None for label in (*labels, None)], object)[arrays["labels"]],
        "site_label": np.array([*item.content.label_names, None], object)[arrays["labels"]],
        "share": arrays["shares"],
        "population": arrays["populations"],
        "is_metacell": arrays["is_metacell"],
        "is_centered": (arrays["means"] < 0).any(),
    }
    return pd.DataFrame(columns, [f"{name}{separator}{index}" for index in range(len(arrays["shares"]))]), omitted


def _name_columns(markers: Collection[str], genes: Collection[str]) -> dict[tuple[Side, str], str]:
    """Return the column of each side's features. A gene that is named like a marker's column gets the suffix `_rna`."""
    names: dict[tuple[Side, str], str] = {("protein", marker): marker + MARKER_SUFFIX for marker in markers}
    marker_names = set(names.values())
    for gene in genes:
        name = gene
        while name in marker_names or (name != gene and name in genes):
            name += "_rna"
        names["rna", gene] = name
    return names


def _describe_missing_means(name: str, features: Sequence[str], means: Array) -> list[str]:
    counts, messages = np.count_nonzero(np.isnan(means), axis=0), []
    if absent := [feature for feature, count in zip(features, counts, strict=True) if count == len(means)]:
        messages.append(f"{name} lacks {', '.join(absent)}, or its floors withhold that")
    if distorted := [feature for feature, count in zip(features, counts, strict=True) if 0 < count < len(means)]:
        messages.append(
            f"the floors of {name} withhold or distort {join_names(distorted)} in some populations, whose means are NaN"
        )
    return messages


def build_map(
    header: AtlasHeader, status: AtlasStatus, datasets: Mapping[str, DatasetPopulations], skipped: Sequence[str]
) -> anndata.AnnData:
    """`datasets` are by SITE/DATASET."""
    tables = {name: _decode_table(name, item) for name, item in datasets.items()}
    features = {name: item.content.feature_names or item.request.features for name, item in datasets.items()}
    side_features = {
        side: dict.fromkeys(feature for name in datasets if datasets[name].side == side for feature in features[name])
        for side in SIDES
    }
    column_names = _name_columns(side_features["protein"], side_features["rna"])
    sides = pd.Categorical([side for side, _ in column_names])
    variables = pd.DataFrame({"side": sides}, pd.Index(list(column_names.values()), object))
    row_count = sum(len(arrays["labels"]) for arrays in tables.values())
    check_memory(4 * row_count * len(variables), f"a map of {row_count:,} rows and {len(variables):,} features")
    frames, means, messages = list[pd.DataFrame](), np.full((row_count, len(variables)), np.nan, np.float32), []
    omitted_labels = set[str]()
    for name, item in datasets.items():
        arrays, start = tables[name], sum(map(len, frames))
        frame, omitted = _describe_rows(header, name, item, arrays)
        frames.append(frame)
        columns = variables.index.get_indexer([column_names[item.side, feature] for feature in features[name]])
        means[start : start + len(frame), columns] = arrays["means"]
        messages += _describe_missing_means(name, features[name], arrays["means"])
        if item.request.table == "metacells" and not arrays["is_metacell"][0]:
            messages.append(f"{name} has sent populations, because its policy lacks atlas_metacells = true")
        omitted_labels.update(omitted)
    if omitted_labels:  # Most sites share them, and `obs["site_label"]` shows which.
        messages.append(f"the label map omits these labels: {', '.join(map(repr, sorted(omitted_labels)))}")
    messages += [f"{run.pair}: {text}" for run in status.runs for text in (run.warning, run.notice) if text]
    observations = pd.concat(frames)
    text_columns = observations.columns.drop(["share", "population", "is_metacell", "is_centered"])
    observations = observations.astype(dict.fromkeys(text_columns, "category"))
    description = {"name": header.name, "researcher": header.researcher, "version": header.version}
    description |= {
        key: msgspec.json.encode(value).decode() for key, value in (("dropped", status.dropped), ("skipped", skipped))
    }
    if messages:
        description["warning"] = escape_text("; ".join(messages))
    return anndata.AnnData(
        means,
        observations,
        variables,
        uns={"atlas_map": description},
        obsm={"X_atlas": np.vstack([arrays["positions"] for arrays in tables.values()], dtype=np.float32)},
    )
