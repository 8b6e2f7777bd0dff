import numpy as np
import scipy.linalg

from fedmatch.method.parameters import METHOD
from fedmatch.method.site.pls import Block, align_scores, orthonormalize_columns


def compute_pooled_cca(left, right):
    whitenings = []
    for block in (left, right):
        covariance = np.cov(block.T)
        covariance += METHOD.ridge * covariance.diagonal().mean() * np.eye(len(covariance))
        whitenings.append(np.linalg.inv(scipy.linalg.sqrtm(covariance)))
    left, right = ((block - block.mean(axis=0)) @ w for block, w in zip((left, right), whitenings, strict=True))
    left_vectors, _, right_vectors = np.linalg.svd(left.T @ right)
    return left @ left_vectors, right @ right_vectors.T


def test_iterated_federated_pls_converges_to_pooled_regularized_cca():
    generator = np.random.default_rng(0)
    latent = generator.normal(size=(3000, 6)) * [1.5, 1.0, 0.7, 0.5, 0.35, 0.25]
    protein, rna = (
        latent @ generator.normal(size=(6, width)) + 2 * generator.normal(size=(3000, width)) + 5 for width in (24, 30)
    )
    protein_block, rna_block = Block(protein, np.arange(3000)), Block(rna, np.arange(3000))
    protein_scores, rna_scores = protein_block.encode_scores(np.eye(24, 6)), rna_block.encode_scores(np.eye(30, 6))
    for _ in range(30):
        protein_loadings, rna_loadings = protein_block.fit_loadings(rna_scores), rna_block.fit_loadings(protein_scores)
        protein_scores, rna_scores = (
            protein_block.encode_scores(protein_loadings),
            rna_block.encode_scores(rna_loadings),
        )
    protein_rotation, rna_rotation, correlations = align_scores(protein_scores, rna_scores)

    expected_protein, expected_rna = compute_pooled_cca(protein, rna)
    for index in range(6):
        assert abs(np.corrcoef(protein_scores @ protein_rotation[:, index], expected_protein[:, index])[0, 1]) > 0.9999
        assert abs(np.corrcoef(rna_scores @ rna_rotation[:, index], expected_rna[:, index])[0, 1]) > 0.9999
        assert abs(correlations[index] - np.corrcoef(expected_protein[:, index], expected_rna[:, index])[0, 1]) < 1e-3


def test_orthonormalization_zeroes_dependent_columns():
    matrix = np.random.default_rng(0).normal(size=(3, 5))
    basis = orthonormalize_columns(matrix)
    np.testing.assert_allclose(basis.T @ basis, np.diag([1, 1, 1, 0, 0]), atol=1e-10)
