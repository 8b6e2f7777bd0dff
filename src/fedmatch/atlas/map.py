"""The researcher's map: every site's populations in the atlas's axes, as an AnnData."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import anndata
import msgspec
import numpy as np
import pandas as pd

from fedmatch.arrays import decode_arrays
from fedmatch.atlas.label_map import map_labels
from fedmatch.atlas.populations import is_valid_content
from fedmatch.errors import InputError
from fedmatch.protocol.atlas import AtlasHeader
from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.protocol.spec import SIDES, Side
from fedmatch.protocol.text import escape_text

_MARKER_SUFFIX = "_protein"


class DatasetPopulations(NamedTuple):
    side: Side
    content: ReleaseContent


def _describe_populations(header: AtlasHeader, name: str, item: DatasetPopulations) -> tuple[pd.DataFrame, list[str]]:
    """Return the rows of `obs`, and the labels that the label map omits."""
    site, arrays = name.partition("/")[0], decode_arrays(item.content.arrays)
    labels, omitted = map_labels(header.settings.label_map, site, item.content.label_names)
    columns = {
        "site": site,
        "dataset": name,
        "side": item.side,
        "label": np.array([label or None for label in (*labels, None)], object)[arrays["labels"]],
        "site_label": np.array([*item.content.label_names, None], object)[arrays["labels"]],
        "share": arrays["shares"],
    }
    return pd.DataFrame(columns, [f"{name}/{index}" for index in range(len(arrays["shares"]))]), omitted


def build_map(
    header: AtlasHeader,
    status: AtlasStatus,
    datasets: Mapping[str, DatasetPopulations],
    features: Mapping[Side, Sequence[str]],
    skipped: Sequence[str],
) -> anndata.AnnData:
    """`datasets` are by SITE/DATASET. Each has the means of the `features` of its side."""
    names = [name + _MARKER_SUFFIX * (side == "protein") for side in SIDES for name in features[side]]
    variables = pd.DataFrame(
        {"side": pd.Categorical([side for side in SIDES for _ in features[side]])}, pd.Index(names, object)
    )
    frames, positions, means, messages = [], [], [], []
    for name, item in datasets.items():
        if not is_valid_content(item.content, len(features[item.side])):
            raise InputError(f"the populations of {name} do not fit their schema")
        arrays, (frame, omitted) = decode_arrays(item.content.arrays), _describe_populations(header, name, item)
        frames.append(frame)
        positions.append(arrays["positions"])
        means.append(np.full((len(frame), len(names)), np.nan, np.float32))
        means[-1][:, (variables["side"] == item.side).to_numpy()] = arrays["means"]
        if absent := [f for f, is_nan in zip(features[item.side], np.isnan(arrays["means"][0]), strict=True) if is_nan]:
            messages.append(f"{name} lacks {', '.join(absent)}, or its floors withhold that")
        if omitted:
            messages.append(f"the label map omits these labels of {name}: {', '.join(map(repr, omitted))}")
    messages += [f"{run.pair}: {text}" for run in status.runs for text in (run.warning, run.notice) if text]
    observations = pd.concat(frames)
    observations = observations.astype(dict.fromkeys(observations.columns.drop("share"), "category"))
    description = {"name": header.name, "researcher": header.researcher, "version": header.version}
    description |= {
        key: msgspec.json.encode(value).decode() for key, value in (("dropped", status.dropped), ("skipped", skipped))
    }
    if messages:
        description["warning"] = escape_text("; ".join(messages))
    return anndata.AnnData(
        np.vstack(means),
        observations,
        variables,
        uns={"atlas_map": description},
        obsm={"X_atlas": np.vstack(positions)},
    )
