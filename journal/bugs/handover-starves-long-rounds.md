# A server that was slow now and then starved a run

- **Found by** an independent test of requests.
- **Symptom.** A run with rounds of over 10 s committed nothing while its preferred server had a slow flush every 19 s.
- **Cause.** The run moved away for the 10 s of the mark and then back, and each move discarded its round.
- **Fix.** A server that loses a run because it is slow or not ready declines it, as after a failed solve: for 60 s times
  the number of losses. Doubling the 10 s was rejected, because a loaded server would end up avoided for good.
- **Tests.** The last test of `tests/simulator/cluster/test_slow_servers.py`.
- **Cost.** A recovered server does not take back its few interrupted runs. The decline is in memory, so a server that
  keeps restarting still takes its runs back.
