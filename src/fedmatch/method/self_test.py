"""Known-answer tests that load every kernel of a role and detect a machine that computes different bytes."""

import hashlib
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array, Arrays, encode_arrays
from fedmatch.method.shard.lead import solve_round
from fedmatch.method.site.model import SiteModel
from fedmatch.method.wire import COMPONENT_COUNT, FINAL_ROUND_INDEX
from fedmatch.protocol.spec import SIDES, Link, Parameters, Spec

_SITE_DIGEST = "562aaf92e7a9fff6"
_SHARD_DIGEST = "bb07ddbfb5e87a24"
_ROW_COUNT = 150
_FEATURES = tuple("abcdef")


class _Dataset(NamedTuple):
    secret: bytes
    linkable_features: tuple[str, ...]
    linkable_values: Array
    metacell_components: Array
    neighbors: Array
    metacell_offsets: Array
    cell_components: Array
    component_scales: Array
    empty_cell_count: int
    shared_metacell_count: int


def _generate_integers(name: str, *shape: int) -> Array:
    """Return pseudorandom int8 values that depend on no library's random number generator."""
    return np.frombuffer(hashlib.shake_128(name.encode()).digest(int(np.prod(shape))), np.int8).reshape(shape).copy()


def _verify_digest(role: str, outputs: Iterable[Arrays], expected: str) -> None:
    actual = hashlib.sha256(b"".join(map(encode_arrays, outputs))).hexdigest()[:16]
    if actual != expected:
        raise RuntimeError(f"the {role} known-answer test computed digest {actual}; expected {expected}")


def _create_model() -> SiteModel:
    cells = _generate_integers("cells", 2 * _ROW_COUNT, 30).astype(np.int16)
    components = (cells[::2] + cells[1::2]).astype(np.float32) / 64
    slots = np.arange(_ROW_COUNT, dtype=np.int32)
    dataset = _Dataset(
        secret=b"",
        linkable_features=_FEATURES,
        linkable_values=components.T[: len(_FEATURES)],
        metacell_components=components,
        neighbors=(slots[:, None] + slots[1:16]) % _ROW_COUNT,
        metacell_offsets=2 * np.arange(_ROW_COUNT + 1),
        cell_components=cells,
        component_scales=np.full(30, 1 / 32, np.float32),
        empty_cell_count=0,
        shared_metacell_count=_ROW_COUNT,
    )
    spec = Spec("", "", tuple(Link(name, (name,)) for name in _FEATURES), Parameters())
    return SiteModel(dataset, "protein", spec)


def check_site_kernels() -> None:
    """Run the first and the last two rounds, and the cell-level finish, against fixed replies."""
    model, rows = _create_model(), np.arange(100, dtype=np.int32)
    reply: Arrays = dict.fromkeys(("pair_rows", "partner_pivots", "slots"), rows)
    reply |= {
        "scores": _generate_integers("scores", len(rows), COMPONENT_COUNT).astype(np.int16),
        "link_agreement": np.zeros(len(_FEATURES), np.int16),
        "support": 10 * rows.astype(np.int16),
        "min_support": np.array([200], np.int16),
        "pivot_count": np.array([70], np.int32),
        "partner_vectors": _generate_integers("partners", len(rows), COMPONENT_COUNT),
        "partner_compactness": rows.astype(np.int8),
    }
    outputs: list[Arrays] = []
    state: Arrays = {}
    for round_index in (0, FINAL_ROUND_INDEX - 1, FINAL_ROUND_INDEX):
        steps = model.run_round(round_index, state)
        outputs.append(next(steps).arrays)
        try:
            while True:
                outputs.append(steps.send(reply).arrays)
        except StopIteration as stop:
            state = stop.value
    _verify_digest("site", [*outputs, state, model.match_cells(state)], _SITE_DIGEST)


def _create_summary(side: str) -> Arrays:
    return {
        "links": _generate_integers(f"{side} links", _ROW_COUNT, len(_FEATURES)),
        "vectors": _generate_integers(f"{side} vectors", _ROW_COUNT, COMPONENT_COUNT),
        "masses": np.ones(_ROW_COUNT, np.uint16),
        "compactness": np.ones(_ROW_COUNT, np.int8),
        "correlations": np.ones(COMPONENT_COUNT, np.int16),
    } | dict.fromkeys(("link_reliabilities", "link_agreement"), np.full(len(_FEATURES), 5000, np.int16))


def check_shard_kernels() -> None:
    """Solve the first and the last two rounds on fixed input."""
    protein, rna = (_create_summary(side) for side in SIDES)
    solutions = [solve_round(Parameters(), [], protein, rna)]
    for round_index in (FINAL_ROUND_INDEX - 1, FINAL_ROUND_INDEX):
        solutions.append(solve_round(Parameters(), [solutions[0].report] * round_index, protein, rna))
    reports = np.frombuffer(msgspec.msgpack.encode([solution.report for solution in solutions]), np.uint8)
    halves = [half for solution in solutions for half in (solution.protein_half, solution.rna_half)]
    _verify_digest("shard", [*halves, {"reports": reports}], _SHARD_DIGEST)
