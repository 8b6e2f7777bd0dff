"""A known-answer test that loads every kernel of the method and detects a machine that computes different bytes."""

import hashlib
import math
from types import SimpleNamespace

import msgspec
import numpy as np

from fedmatch.arrays import Array, encode_arrays
from fedmatch.lineages.names import LINEAGES
from fedmatch.lineages.stored import DatasetLineages, LineageMasks
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.method.site.model import SiteModel
from fedmatch.numerics.derived import SourceArrays, derive_arrays
from fedmatch.protocol.spec import SIDES, Link, Parameters, Side, Spec

_EXPECTED_DIGEST = "d7a0e7dd52ce6995"
_METACELL_COUNT, _TYPE_COUNT, _COMPONENT_COUNT = 120, 6, 20
_FEATURES = tuple("abcdefghijkl")


def _generate_integers(name: str, *shape: int) -> Array:
    """Return pseudorandom values from 0 to 255 that depend on no library's random number generator."""
    data = hashlib.shake_128(name.encode()).digest(math.prod(shape))
    return np.frombuffer(data, np.uint8).reshape(shape).astype(np.int16)


def _create_dataset(side: Side) -> CalledDataset:
    """Return meta-cells of two cells each. Both sides have the same types, which follow each other in turn.

    The sides disagree on the lineage of the last type, so that the run leaves it out.
    """
    metacells, ones = np.arange(_METACELL_COUNT, dtype=np.int32), np.ones(len(_FEATURES), np.float32)
    centers = _generate_integers("types", _TYPE_COUNT, _COMPONENT_COUNT)[np.repeat(metacells % _TYPE_COUNT, 2)]
    cells = centers + _generate_integers(side, *centers.shape) // 4
    components = (cells[::2] + cells[1::2]).astype(np.float32) / 256
    type_lineages = np.array([0, 0, 2, 2, 3, 4 + SIDES.index(side)], np.uint8)
    lineages, names = (
        type_lineages[metacells % _TYPE_COUNT],
        tuple(LINEAGES[index] for index in np.unique(type_lineages)),
    )
    masks = 1 << lineages.astype(np.uint16)
    source = SourceArrays(
        metacell_components=components,
        neighbors=(metacells[:, None] + _TYPE_COUNT * metacells[1:16]) % _METACELL_COUNT,
        shared_metacell_count=_METACELL_COUNT,
        linkable_values=components.T[: len(_FEATURES)],
        cell_components=cells,
        component_scales=np.full(_COMPONENT_COUNT, 1 / 128, np.float32),
        metacell_offsets=2 * np.arange(_METACELL_COUNT + 1),
        is_duplicate=np.zeros(len(cells), bool),
        empty_cell_count=0,
    )
    return SimpleNamespace(
        **source._asdict(),
        **derive_arrays(source),
        side=side,
        secret=b"",
        linkable_features=_FEATURES,
        linkable_deviations=ones / 2,
        feature_baselines=0 * ones,
        feature_factors=ones,
        lineages=DatasetLineages(names, names, True, True, names, LINEAGES),
        declared_lineages=names,
        partly_marked_lineages=(),
        metacell_lineages=lineages,
        metacell_lineage_masks=np.stack(LineageMasks(masks, masks, masks)),
        cell_lineage_masks=np.repeat(masks, 2),
    )


def check_kernels() -> None:
    """Run the whole method on fixed input. Raise RuntimeError unless its reports and results are the known ones."""
    spec = Spec("", "", tuple(Link(name, (name,)) for name in _FEATURES), Parameters(sample_size=600))
    models = {side: SiteModel(_create_dataset(side), side, spec) for side in SIDES}
    states, reports = run_rounds(models, spec.parameters)
    digest = hashlib.sha256(msgspec.msgpack.encode([report.metrics for report in reports]))
    for side in () if reports[-1].failure else SIDES:
        digest.update(encode_arrays(models[side].compute_result(states[side])))
    if (actual := digest.hexdigest()[:16]) != _EXPECTED_DIGEST:
        raise RuntimeError(f"the known-answer test computed digest {actual}; expected {_EXPECTED_DIGEST}")
