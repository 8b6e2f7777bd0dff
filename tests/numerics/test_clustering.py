import numpy as np
import pandas as pd
from scipy.cluster.hierarchy import fcluster, linkage

from fedmatch.numerics.clustering import cluster_rows


def test_few_rows_get_the_clusters_of_wards_method():
    points = np.random.default_rng(0).normal(size=(300, 8)).astype(np.float32)
    expected = fcluster(linkage(points, "ward"), 20, "maxclust")
    np.testing.assert_array_equal(pd.factorize(cluster_rows(points, np.ones(300), 20))[0], pd.factorize(expected)[0])


def test_a_rare_cluster_of_large_weight_survives_sampling():
    generator = np.random.default_rng(0)
    points = generator.normal(size=(20_000, 8)).astype(np.float32)
    points[1:4] += 12
    clusters = cluster_rows(points, np.where(points[:, 0] > 6, 50.0, 1.0), 10)
    assert np.flatnonzero(clusters == clusters[1]).tolist() == [1, 2, 3]


def test_identical_rows_are_clustered():
    assert set(cluster_rows(np.zeros((50, 3), np.float32), np.ones(50), 5)) == set(range(5))
