# A revoked key deleted results

**Found by** an independent test of access control. Through a server without the list, `run remove` deleted the results
of two sites that had it.

**Cause.** Records accept the signatures of revoked certificates, so that old runs stay valid. That included new
tombstones.

**Fix.** Refusing all such tombstones would make a site that was offline ignore a confirmed removal from before the
revocation. The server therefore records `removed_at`, and a site that holds the result compares it with the revocation
date. It rejects a pushed record with a later removal, so that nothing confirms it, and drops the tombstone from a
pulled one. In a merge the later removal wins, so the researcher's new key can repeat it.

**Test.** `tests/site/daemon/test_revoked_researcher.py`.

**Cost.** Run records have one more field. A server now [learns the list from the sites](restore-undoes-revocation.md),
and refuses the removal itself. A removal from before the revocation that 0.3.0 recorded has no time, and must be repeated for
a site that had missed it.
