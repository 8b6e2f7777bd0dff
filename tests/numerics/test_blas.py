from contextlib import ExitStack

from threadpoolctl import threadpool_info, threadpool_limits

from fedmatch.numerics.blas import limit_blas_threads


def get_thread_count():
    return min(library["num_threads"] for library in threadpool_info() if library["user_api"] == "blas")


def test_host_setting_returns_when_the_last_of_two_overlapping_users_leaves():
    with threadpool_limits(3, "blas"), ExitStack() as second_user:
        with limit_blas_threads():
            second_user.enter_context(limit_blas_threads())
        assert get_thread_count() == 1
        second_user.close()
        assert get_thread_count() == 3
