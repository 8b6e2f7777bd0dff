from types import SimpleNamespace

from fedmatch.site.daemon import replays


def test_replays_that_no_server_attempts_make_way_and_an_attempted_one_stays(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(replays, "time", clock)
    queue = replays.ReplayQueue()
    for run_id in "abcdef":
        queue.add_run(run_id, "south")
    assert queue.list_due_runs() == tuple("abcd")
    queue.extend_offer("b")
    clock.monotonic = lambda: 11.0
    assert queue.list_due_runs() == tuple("befa")
    clock.monotonic = lambda: 22.0
    assert queue.list_due_runs() == tuple("bcde")
