# A server with an old catalog refused a researcher's own report

**Found by** an independent test of statuses. A site listed a researcher while it was cut off from one of three servers. For 4 of 12
runs, `run report` then exited with 6: "the policy does not list researcher".

**Cause.** The status of one's own run needs no listing, so the cut-off server gave one. `read_record` then asked it for the record,
and raised its refusal.

**Fix.** As for statuses, a server that both sites reach overrules the refusal of one that they do not. The servers that give the
record must still be a read quorum. Without a current server the refusal stands, because it may be the newer policy.

**Test.** `tests/simulator/cluster/test_reported_causes.py`, for a granted and for a revoked listing.
