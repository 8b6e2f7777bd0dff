import numpy as np
import pytest

from fedmatch.arrays import encode_arrays
from fedmatch.errors import InputError
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.releases.expansion import add_columns
from fedmatch.releases.gene_quality import GeneQuality
from fedmatch.releases.interfaces import ReleasedFields
from fedmatch.releases.selection import create_selection

POPULATION_COUNT, GENE_COUNT, CELL_COUNT = 7, 130, 5000
GENES = tuple(f"gene{index}" for index in range(GENE_COUNT))


def normalize_rows(rows):
    return rows / np.linalg.norm(rows, axis=1, keepdims=True)


@pytest.fixture
def arrays():
    random = np.random.default_rng(0)
    return {
        "profiles": random.gamma(1, size=(POPULATION_COUNT, GENE_COUNT)).astype(np.float16),
        "is_suppressed": (np.arange(GENE_COUNT) < 2).astype(np.uint8),
        "predictabilities": (np.arange(GENE_COUNT) % 10).astype(np.uint8),
        "directions": normalize_rows(random.normal(1, size=(POPULATION_COUNT, 32))).astype(np.float32),
        "pair_counts": random.integers(1, 1000, POPULATION_COUNT, np.int32),
    }


def expand_profiles(arrays, fields, genes=(), gene_sets=()):
    add_columns(ReleaseContent(encode_arrays(arrays), feature_names=GENES), lambda name: [], genes, gene_sets, fields)
    return fields


def test_values_equal_the_formula_in_any_block_of_cells(arrays):
    def average_profiles(positions, profiles):
        weights = np.exp(6 * normalize_rows(positions) @ arrays["directions"].T) * arrays["pair_counts"]
        return weights @ profiles / weights.sum(axis=1, keepdims=True)

    embedding, pairs = (
        np.random.default_rng(1).normal(size=(CELL_COUNT, 32)).astype("f4"),
        np.arange(CELL_COUNT) % 9 - 1,
    )
    imputers, profiles = expand_profiles(arrays, ReleasedFields(), ["*"]).imputers, arrays["profiles"].astype(float)
    assert [len(imputer.names) for imputer in imputers] == [100, 30]
    profiles = np.maximum(2 * profiles - average_profiles(arrays["directions"], profiles), profiles.min(axis=0))
    actual = np.hstack([imputer.impute(pairs, embedding) for imputer in imputers])
    np.testing.assert_allclose(
        actual, np.where(pairs[:, None] < 0, np.nan, average_profiles(embedding, profiles)), 1e-4
    )
    np.testing.assert_array_equal(imputers[0].impute(pairs[1001:1010], embedding[1001:1010]), actual[1001:1010, :100])


def test_gene_set_has_the_quality_of_its_genes_and_a_gene_by_name_keeps_its_column(arrays):
    fields = ReleasedFields(gene_qualities={"gene5": GeneQuality("usable", 0.9)})
    expand_profiles(arrays, fields, ["gene5"], [("low", GENES[:3]), ("high", [*GENES[1:6], "absent"])])
    assert fields.gene_qualities == {"gene5": ("usable", 0.9), "low": ("suppressed", 0.1), "high": ("usable", 0.3)}
    assert fields.missing_set_members == {"low": [], "high": ["absent"]} and fields.imputers[0].names == ["low", "high"]
    with pytest.raises(InputError, match="'gene1' has the name of an imputed gene"):
        expand_profiles(arrays, ReleasedFields(), ["gene1"], [("gene1", GENES)])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("T,cells,CD3E\n", "line 1: expected a name"),
        ("T\t\tCD3E\nT\t\tCD2\n", "line 2: .* repeated"),
        ("", "no gene set"),
    ],
)
def test_invalid_gene_sets_are_refused(tmp_path, text, message):
    (tmp_path / "sets.gmt").write_text(text)
    with pytest.raises(InputError, match=message):
        create_selection(gene_sets=tmp_path / "sets.gmt")
