from tests.simulator.cluster.large import parse_arguments, simulate_large_consortium


def test_every_run_ends_unchanged_after_a_silent_power_loss():
    options = "--sites 4 --servers 5 --shards 10 --runs-per-minute 72 --lost-fraction 0.2"
    figures = simulate_large_consortium(parse_arguments(options.split()))
    assert {(runs["runs"], runs["unfinished"], runs["wrong"]) for runs in figures["runs_by_arrival"].values()} == {
        (6, 0, 0)
    }
