"""Population profiles, which `gene_profiles` and `marker_profiles` release. See journal/release-profiles.md.

A profile is the mean of a feature's pool means over one of the dataset's fixed populations, times the feature's factor
of `levels`. Only populations with a pair leave, and only features that vary between them, so a withheld feature cannot
be told from an absent one.

- `profiles` (float16[population, feature]), for the features in `ReleaseContent.feature_names`
- `is_suppressed`, `predictabilities` (uint8[feature]): as in a release of genes
- `directions` (float32[population, dimension]): the mean direction of its paired meta-cells in the run's embedding
- `pair_counts` (int32[population])
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, describe_arrays, encode_arrays
from fedmatch.datasets.floors import PooledFeatures
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.vectors import average_groups, normalize_rows, transform_rows
from fedmatch.protocol.releases import CONTENT_VERSION, ReleaseContent, ReleaseRequest
from fedmatch.releases.gene_quality import PREDICTABILITY_STEP_COUNT, SharedPopulations, compute_predictabilities
from fedmatch.releases.genes import check_floors, convert_values
from fedmatch.releases.interfaces import Permissions, ReleaseError, Sender
from fedmatch.releases.levels import compute_level_factors


class Profiles(NamedTuple):
    means: Array
    is_omitted: Array
    """Both are indexed by shared population and feature."""
    is_suppressed: Array
    predictabilities: Array


def compute_profiles(sender: Sender, dataset: PreparedDataset, names: Sequence[str]) -> Profiles:
    """Return the profiles of the genes or markers `names`. They depend on no run and no other feature."""
    shared = SharedPopulations.read_dataset(dataset)
    shape = (len(shared.sizes),)
    record_type = np.dtype(
        [("means", "<f4", shape), ("is_omitted", "?", shape), ("is_suppressed", "?"), ("predictability", "u1")]
    )

    def summarize_feature(pooled: PooledFeatures) -> bytes:
        means, sums = shared.sum_values(pooled.values[0])
        predictability = compute_predictabilities(sums[None], pooled.deviations, shared)[0]
        return np.array((means, pooled.is_omitted[0], pooled.is_suppressed[0], predictability), record_type).tobytes()

    summaries = sender.summarize_features(f"profiles {CONTENT_VERSION}", summarize_feature, names)
    records = np.frombuffer(b"".join(summaries), record_type)
    means = records["means"].T * compute_level_factors(dataset, names)
    return Profiles(means, records["is_omitted"].T, records["is_suppressed"], records["predictability"])


def authorize_features(
    request: ReleaseRequest, permissions: Permissions, dataset: PreparedDataset, policy_key: str
) -> ReleaseRequest:
    """Return `request` with the names of all features that the list `policy_key` allows."""
    check_floors(dataset)
    return msgspec.structs.replace(request, names=permissions.select_allowed_names(policy_key, dataset.feature_names))


def compute_release(
    request: ReleaseRequest, sender: Sender, dataset: PreparedDataset, result: Arrays
) -> ReleaseContent:
    pair_metacells = result["pair_metacells"]
    populations, groups, pair_counts = np.unique(
        dataset.metacell_populations[:][pair_metacells], return_inverse=True, return_counts=True
    )
    components = dataset.metacell_components[:][pair_metacells] - result["embedding_mean"]
    scores = normalize_rows(transform_rows(components, result["embedding_loadings"]))
    profiles = compute_profiles(sender, dataset, request.names)
    values = convert_values(profiles.means[populations])
    is_released = (values != values[:1]).any(axis=0)
    if not is_released.any():
        raise ReleaseError("the floors withhold every allowed feature, or none varies between the matched populations")
    arrays = {
        "profiles": values[:, is_released],
        "is_suppressed": profiles.is_suppressed[is_released].astype(np.uint8),
        "predictabilities": profiles.predictabilities[is_released],
        "directions": normalize_rows(average_groups(scores, groups, len(populations))),
        "pair_counts": pair_counts.astype(np.int32),
    }
    names = tuple(request.names[index] for index in np.flatnonzero(is_released))
    return ReleaseContent(encode_arrays(arrays), version=CONTENT_VERSION, feature_names=names)


def is_valid_content(request: ReleaseRequest, content: ReleaseContent, pair_count: int) -> bool:
    arrays, feature_count = decode_arrays(content.arrays), len(set(content.feature_names))
    count = np.size(arrays.get("pair_counts", ()))
    expected = dict.fromkeys(("is_suppressed", "predictabilities"), f"uint8[{feature_count}]") | {
        "profiles": f"float16{[count, feature_count]}",
        "directions": f"float32{[count, DIMENSION_COUNT]}",
        "pair_counts": f"int32[{count}]",
    }
    return bool(
        describe_arrays(arrays) == expected
        and 0 < feature_count == len(content.feature_names)
        and count
        and arrays["pair_counts"].min() > 0
        and arrays["pair_counts"].sum() == pair_count
        and all(np.isfinite(arrays[name]).all() for name in ("profiles", "directions"))
        and arrays["is_suppressed"].max() <= 1
        and arrays["predictabilities"].max() <= PREDICTABILITY_STEP_COUNT
        and not content.label_names
    )
