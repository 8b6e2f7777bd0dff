"""Known-answer tests that load every kernel of a role and detect a machine that computes different bytes."""

import hashlib
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays, encode_arrays
from fedmatch.matching.lead import solve_round
from fedmatch.matching.site_model import SiteModel
from fedmatch.matching.vectors import quantize_rows
from fedmatch.protocol.spec import SIDES, Link, Parameters, Spec

_SITE_DIGEST = "8bc372dc2ce5eeaf"
_SHARD_DIGEST = "e8401890a29b39f7"
_METACELL_COUNT = 120
_FEATURES = tuple("abcdefgh")


class _Dataset(NamedTuple):
    linkable_features: tuple[str, ...]
    linkable_values: Array
    metacell_components: Array
    neighbors: Array
    metacell_offsets: Array
    cell_components: Array
    component_scales: Array


def _generate_integers(name: str, row_count: int, column_count: int) -> Array:
    """Return pseudorandom int16 values that depend on no library's random number generator."""
    data = hashlib.shake_128(name.encode()).digest(2 * row_count * column_count)
    return np.frombuffer(data, "<i2").reshape(row_count, column_count).copy()


def _create_dataset(name: str) -> _Dataset:
    cells = (
        _generate_integers("cells", 2 * _METACELL_COUNT, 20) // 2
        + _generate_integers(name, 2 * _METACELL_COUNT, 20) // 4
    )
    components = (cells[::2] / 4096 + cells[1::2] / 4096).astype(np.float32)
    return _Dataset(
        _FEATURES,
        components.T[: len(_FEATURES)],
        components,
        ((np.arange(_METACELL_COUNT)[:, None] + np.arange(1, 16)) % _METACELL_COUNT).astype(np.int32),
        2 * np.arange(_METACELL_COUNT + 1),
        cells,
        np.full(20, 1 / 2048, np.float32),
    )


def _verify_digest(role: str, outputs: Iterable[Arrays], expected: str) -> None:
    actual = hashlib.sha256(b"".join(map(encode_arrays, outputs))).hexdigest()[:16]
    if actual != expected:
        raise RuntimeError(f"the {role} known-answer test computed digest {actual}; expected {expected}")


def check_site_kernels() -> None:
    """Run a refinement round and the cell-level finish of both sides on fixed input."""
    spec = Spec("", "", tuple(Link(name, (name,)) for name in _FEATURES), Parameters())
    slots = np.arange(_METACELL_COUNT, dtype=np.int32)
    half = {"slots": slots[:100], "pivot_count": np.array([70], np.int32)}
    models = [SiteModel(_create_dataset(side), side, spec, slots) for side in SIDES]
    outputs = [next(model.run_round(0, {})).arrays for model in models]
    rounds = [model.run_round(1, half) for model in models]
    messages = [next(steps) for steps in rounds]
    while not messages[0].is_summary:
        messages = [steps.send(message.arrays) for steps, message in zip(rounds, messages[::-1], strict=True)]
    for model, steps, partner_summary in zip(models, rounds, messages[::-1], strict=True):
        try:
            steps.send(half | {"partner_vectors": partner_summary.arrays["vectors"][:100]})
        except StopIteration as stop:
            outputs += [stop.value, model.match_cells(stop.value)]
    _verify_digest("site", outputs, _SITE_DIGEST)


def check_shard_kernels() -> None:
    """Solve a round on fixed input."""
    protein_summary, rna_summary = (
        {"vectors": quantize_rows(_generate_integers(side, 600, 8) / 1.0)} for side in SIDES
    )
    solution = solve_round(Parameters(), [], protein_summary, rna_summary)
    _verify_digest("shard", [solution.protein_half, solution.rna_half], _SHARD_DIGEST)
