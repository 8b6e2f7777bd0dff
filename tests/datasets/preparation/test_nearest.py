import numpy as np

from fedmatch.datasets.preparation.nearest import KeyIndex


def draw_points(generator, centers, count):
    return (centers[generator.integers(len(centers), size=count)] + generator.normal(0, 300, (count, 48))).astype(
        np.int16
    )


def test_search_finds_the_nearest_keys_whatever_the_other_points_are():
    generator = np.random.default_rng(0)
    centers = generator.normal(0, 1000, (60, 48))
    keys, points = draw_points(generator, centers, 1000), draw_points(generator, centers, 300)
    points[0], points[1] = 32767, 0
    nearest = (index := KeyIndex(keys, 32, 4, 6)).find_keys(points, 6)
    distances = np.square(points[:, None].astype(np.int64) - keys).sum(axis=2)
    assert np.mean(nearest[:, 0] == distances.argmin(axis=1)) > 0.95
    assert all(len(set(row)) == 6 for row in nearest.tolist())
    assert np.array_equal(index.find_keys(points[100:], 6), nearest[100:])


def test_outlying_key_and_a_single_key_are_found():
    generator = np.random.default_rng(0)
    keys = draw_points(generator, np.zeros((1, 48)), 2000)
    keys[77, 0] = 20_000
    assert (KeyIndex(keys, 40, 2).find_keys(draw_points(generator, keys[77:78], 50), 1) == 77).mean() > 0.9
    assert not KeyIndex(keys[:1], 1, 2).find_keys(keys, 1).any()
