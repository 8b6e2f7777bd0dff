# A slow clock at the CA undoes a confirmed `run remove`

**LEAK. An ordinary fault:** the CA's machine, which the manual keeps apart from the nodes, is two minutes behind.

**Promises.** "Clocks only order lists". A confirmed removal survives a site's absence and a restored backup.

**Steps.** A site is down, and `run remove` exits with 0. Ten seconds later the operator revokes the researcher. The site
returns and keeps its result, whose export exits with 0 and has all 5,000 cells. With `--variant restore`, both sites delete
their results at once, and a restore without the mirror brings one back for good.

**Cause.** `RecordVerifier.has_revoked_tombstone` (`replication/verifier.py`) compares the server's `removed_at` with the CA's
revocation date, so the removal appears to follow the revocation. A server whose clock is ahead should have the same effect.

**Control.** With the right time at the CA, the site deletes the result.

**Fix.** Order the two by what the confirming nodes knew, such as the number of the revocation list that the server had.
