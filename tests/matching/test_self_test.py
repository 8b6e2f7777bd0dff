from fedmatch.matching.self_test import check_shard_kernels, check_site_kernels


def test_site_kernels_compute_the_known_answer():
    check_site_kernels()


def test_shard_kernels_compute_the_known_answer():
    check_shard_kernels()
