import numpy as np
import pytest
import scipy.linalg

from fedmatch.method.alignment import align_scores
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.pls import Block
from fedmatch.method.wire import FRACTION_SCALE
from fedmatch.numerics.linear_algebra import orthonormalize_columns


def compute_pooled_cca(left, right):
    whitenings = []
    for block in (left, right):
        covariance = np.cov(block.T)
        covariance += METHOD.ridge * covariance.diagonal().mean() * np.eye(len(covariance))
        whitenings.append(np.linalg.inv(scipy.linalg.sqrtm(covariance)))
    left, right = ((block - block.mean(axis=0)) @ w for block, w in zip((left, right), whitenings, strict=True))
    left_vectors, _, right_vectors = np.linalg.svd(left.T @ right)
    return left @ left_vectors, right @ right_vectors.T


@pytest.mark.parametrize("is_whitened", [True, False])
def test_iterated_federated_pls_converges_to_pooled_regularized_cca(is_whitened):
    generator = np.random.default_rng(0)
    latent = generator.normal(size=(3000, 6)) * [1.5, 1.0, 0.7, 0.5, 0.35, 0.25]
    protein, rna = (
        latent @ generator.normal(size=(6, width)) + 2 * generator.normal(size=(3000, width)) + 5 for width in (24, 30)
    )
    features = protein, rna
    blocks = [Block(values.astype(np.float32), np.arange(3000)) for values in features]
    loadings = [block.create_first_loadings(6) for block in blocks]
    for _ in range(30):
        scores = [values @ matrix for values, matrix in zip(features, loadings, strict=True)]
        loadings = list(map(Block.fit_loadings, blocks, scores[::-1]))
    penalties = None
    if not is_whitened:
        loadings = [matrix @ (np.eye(6) + np.triu(generator.uniform(0, 1, (6, 6)))) * 2 for matrix in loadings]
        models = [block.create_model(matrix, np.zeros(6)) for block, matrix in zip(blocks, loadings, strict=True)]
        penalties = [model["penalty"] / FRACTION_SCALE for model in models]
    protein_scores, rna_scores = protein @ loadings[0], rna @ loadings[1]
    (protein_rotation, rna_rotation), correlations = align_scores([protein_scores, rna_scores], penalties)

    expected_protein, expected_rna = compute_pooled_cca(protein, rna)
    for index in range(6):
        assert abs(np.corrcoef(protein_scores @ protein_rotation[:, index], expected_protein[:, index])[0, 1]) > 0.9999
        assert abs(np.corrcoef(rna_scores @ rna_rotation[:, index], expected_rna[:, index])[0, 1]) > 0.9999
        assert abs(correlations[index] - np.corrcoef(expected_protein[:, index], expected_rna[:, index])[0, 1]) < 1e-3


def test_an_outlier_does_not_coarsen_the_other_scores():
    features = np.random.default_rng(0).normal(size=(100_000, 3)).astype(np.float32)
    features[:, 2] = 1000 * (np.arange(len(features)) == 0)
    block = Block(features, np.arange(len(features)))
    scores = block.encode_scores(features, block.create_first_loadings(3))
    assert np.corrcoef(scores[:, 0], features[:, 0])[0, 1] > 0.99


def test_orthonormalization_zeroes_dependent_columns():
    matrix = np.random.default_rng(0).normal(size=(3, 5))
    basis = orthonormalize_columns(matrix)
    np.testing.assert_allclose(basis.T @ basis, np.diag([1, 1, 1, 0, 0]), atol=1e-10)
