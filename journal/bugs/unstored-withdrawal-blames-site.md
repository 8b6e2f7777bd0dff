# A server that could not store a withdrawal called the site unreachable

**Found by** an independent test of statuses, with a full node directory at the only server. No status or log had the cause.

**Cause.** A site sends its first status after the exchange of withdrawals. The server suppressed the error of that exchange.

**Fix.** The server logs the error once for each link, and reports it as the reason of that site's runs. It does not count as a
ledger fault, which would stop the runs of all other sites too.

**Test.** `tests/simulator/cluster/test_reported_causes.py`.
