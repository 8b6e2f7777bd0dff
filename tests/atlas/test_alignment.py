"""The arithmetic of the alignment, on runs whose axes are known rotations of one space."""

from itertools import product
from types import SimpleNamespace

import numpy as np
import pytest

from fedmatch.arrays import encode_arrays
from fedmatch.atlas.alignment.shard import align_datasets
from fedmatch.atlas.alignment.site import Embedding, RunAxes, summarize_dataset
from fedmatch.numerics.embedding import DIMENSION_COUNT

PROTEIN_SITES, RNA_SITES = ("p1", "p2", "p3"), ("r1", "r2")
TYPE_COUNT, METACELL_COUNT, LOCAL_COUNT = 8, 640, 40
TYPES = np.arange(METACELL_COUNT) % TYPE_COUNT
CENTERS = np.random.default_rng(0).normal(size=(TYPE_COUNT, DIMENSION_COUNT))


def create_dataset(name):
    """Each type lies a little apart at each site. The last meta-cells are local."""
    generator = np.random.default_rng(list(name.encode()))
    components = (CENTERS + 0.3 * generator.normal(size=CENTERS.shape))[TYPES]
    components += 0.2 * generator.normal(size=components.shape)
    return SimpleNamespace(
        metacell_components=np.vstack([components, generator.normal(size=(LOCAL_COUNT, DIMENSION_COUNT))]).astype("f4"),
        metacell_populations=np.append(np.arange(METACELL_COUNT) % 64, np.full(LOCAL_COUNT, 64)).astype(np.uint8),
        shared_metacell_count=METACELL_COUNT,
    )


def create_axes(pair):
    generator = np.random.default_rng(list("".join(pair).encode()))
    rotation = np.linalg.qr(generator.normal(size=(DIMENSION_COUNT, DIMENSION_COUNT)))[0] * generator.uniform(1, 100)
    mean = generator.normal(size=DIMENSION_COUNT)
    return RunAxes(mean.astype("f4"), rotation.astype("f4"), np.zeros(1, "f4"), np.arange(METACELL_COUNT))


def align_sites(pairs, references=None, versions=None):
    axes = {name: [create_axes(pair) for pair in sorted(pairs) if name in pair] for name in set().union(*pairs)}
    summaries = {
        name: summarize_dataset(
            create_dataset(name), axes[name], (references or {}).get(name), (versions or {}).get(name, 0)
        )
        for name in axes
    }
    alignments = align_datasets(summaries, pairs)
    positions = {
        name: Embedding(create_dataset(name), axes[name], alignments[name]).embed_populations() for name in axes
    }
    return positions, alignments


def measure_distance(left, right):
    return np.linalg.norm(left - right, axis=1).mean()


@pytest.mark.parametrize(
    "pairs", [list(product(PROTEIN_SITES, RNA_SITES)), [("p1", "r1"), ("p2", "r2"), ("p3", "r1"), ("p3", "r2")]]
)
def test_sites_that_were_never_matched_come_closer_than_their_own_offsets(pairs):
    positions, _ = align_sites(pairs)
    first, second = (
        create_dataset(name).metacell_components[:METACELL_COUNT].reshape(-1, 64, 32).mean(0) for name in ("p1", "p2")
    )
    first, second = (
        (rows - CENTERS.mean(0)) / np.linalg.norm(rows - CENTERS.mean(0), axis=1)[:, None] for rows in (first, second)
    )
    assert measure_distance(positions["p1"], positions["p2"]) < 0.75 * measure_distance(first, second)
    assert measure_distance(positions["p1"], np.roll(positions["p2"], 1, axis=0)) > 1


def test_order_of_the_runs_changes_no_byte():
    pairs = list(product(PROTEIN_SITES, RNA_SITES))
    first, second = (align_sites(order)[1] for order in (pairs, pairs[::-1]))
    assert all(encode_arrays(first[name]) == encode_arrays(second[name]) for name in first)


def test_update_keeps_the_axes_of_its_reference():
    earlier, alignments = align_sites(list(product(PROTEIN_SITES[1:], RNA_SITES)))
    assert np.isnan(alignments["r1"]["axis_shift"])
    pairs = list(product(PROTEIN_SITES, RNA_SITES))
    (aligned, alignments), (unaligned, _) = align_sites(pairs, earlier), align_sites(pairs)
    distance = np.mean([measure_distance(aligned[name], earlier[name]) for name in earlier])
    assert distance == pytest.approx(alignments["p1"]["axis_shift"][0], abs=1e-4)
    assert distance < 0.15 < 1 < measure_distance(unaligned["r1"], earlier["r1"])


def test_update_follows_only_the_newest_version_that_a_site_holds():
    pairs = list(product(PROTEIN_SITES, RNA_SITES))
    (first, _), (second, _) = align_sites(pairs[:4]), align_sites(pairs[2:])
    assert measure_distance(first["r1"], second["r1"]) > 1
    aligned, _ = align_sites(pairs, first | {"r1": second["r1"]}, dict.fromkeys(first, 1) | {"r1": 2})
    assert measure_distance(aligned["r2"], second["r2"]) < 0.3


def test_summary_depends_only_on_the_means_of_shared_populations():
    dataset, axes = create_dataset("p1"), [create_axes(("p1", "r1"))]
    expected = summarize_dataset(dataset, axes, None)
    dataset.metacell_components[METACELL_COUNT:] = 1000
    assert encode_arrays(summarize_dataset(dataset, axes, None)) == encode_arrays(expected)
    dataset.metacell_components[[0, 64]] += np.array([[5], [-5]], "f4")  # Two meta-cells of one population.
    np.testing.assert_allclose(summarize_dataset(dataset, axes, None)["scores"], expected["scores"], atol=1e-3)
