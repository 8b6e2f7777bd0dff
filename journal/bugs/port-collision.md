# The suspected hang at start-up was a port that two clusters had selected

- **Found by** independent tests on a busy machine: sites never connected, or a run waited with "no shard is attached".
- **Cause.** The tests, like `LocalCluster`, probed for free ports, prepared their datasets, and only then started the
  nodes. Another cluster could select the same port meanwhile. The server or shard then exited with "address already in
  use", which those tests did not check. The two symptoms are those of the two roles that listen.
- **Evidence.** Five clusters at a time started on four cores, with their logs kept. The logs of the original cases are
  lost, so their cause is inferred.

| Ports | Starts | A node exited, "address already in use" | Hangs |
|---|---|---|---|
| 100, shared by three clusters | 21 | 2 servers, 1 shard | 0 |
| Separate for each cluster | 64 | 0 | 0 |

- **Ruled out by reading.** A TCP self-connection needs a port in the ephemeral range. The node's lock has a timeout of
  10 s, the kernel cache takes no lock, and every dial has a timeout.
- **Fix.** A local cluster keeps a bound socket on each server's port, which excludes other clusters' probes but not the
  server. The project's own tests use the same reservation. A node whose configured port is in use still exits with 3 and
  names it; its systemd unit restarts it.
- **Test.** `tests/deploy/test_ports.py`.
