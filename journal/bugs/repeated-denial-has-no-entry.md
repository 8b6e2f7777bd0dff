# A repeated request that the policy refused had no audit entry

- **Found by** a review of the audit log.
- **Symptom.** A researcher's second request for a forbidden release was not audited until the site restarted.
- **Cause.** A process audited each refusal once, because paused runs and atlases retry by themselves.
- **Fix.** That applies only to runs and atlases. A submit that a server refuses still reaches no site, and has no entry.
- **Tests.** `test_refused_run_and_release_are_listed_with_their_parties` in `tests/system/test_audit.py`.
- **Cost.** None.
