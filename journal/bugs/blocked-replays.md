# Four blocked replays delayed all others

**Found by** an independent test of a site's storage. Their servers were down, and a fifth result was never replayed.

**Cause.** A run left the head of the queue only when a server rejected it.

**Fix.** It also does after 10 s without any request. After a request the timeout is 600 s, because a server stops the
replay of a run that the site no longer lists.

**Test.** `tests/site/daemon/test_replay_queue.py`.
