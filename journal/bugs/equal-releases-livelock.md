# Equal releases destroyed each other's keys

- **Found by** an independent test of the limits.
- **Symptom.** Of 60 concurrent requests for one label transfer, 10 or fewer returned in 45 s, after 1,950 audited
  messages.
- **Cause.** The receiver discarded a request's key before it had checked that the ciphertext was for it, so each stale
  delivery invalidated the next.
- **Fix.** Only a ciphertext for the key consumes it. A server runs one delivery of a request at a time, and the requests
  that arrive meanwhile share the next, so none gets labels from before its arrival. A delivery that outlasts 45 s is
  reported as pending, and the client's repetition joins it instead of sending it again. The 60 now take 2 messages.
- **Tests.** `tests/site/daemon/test_release_keys.py` and `tests/server/test_shared_calls.py`.
- **Cost.** An equal request can wait for two deliveries.
