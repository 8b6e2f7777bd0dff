# A slow clock at the CA undoes a confirmed removal (open)

- **Found by** an independent test of operations.
- **Symptom.** A researcher removed a run while one site was down, and was revoked ten seconds later by a CA whose clock was two
  minutes behind. The site returned and kept its result.
- **Cause.** A site refuses a tombstone whose `removed_at`, a server's time, follows the CA's revocation date.
- **Test.** The `xfail` in `tests/simulator/cluster/test_revoked_removal.py`.
- **Remedy.** The site errs towards keeping the result, and its steward deletes it with `site remove-run`.

None of these options was built:

| Option | Why not |
|---|---|
| Order them by the revocations that the server knew | A server without the list would again let a [revoked key delete results](revoked-key-removes-results.md) |
| Let the site that has accepted the tombstone sign a notice | One site without the list could then make its partner delete. Each removal would also store two more certificates at five nodes |
| Allow for a skew of some minutes | A revoked key could delete for that long, and a larger skew would remain |
