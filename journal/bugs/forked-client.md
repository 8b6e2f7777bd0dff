# After a fork, a client returned another run's status

**Found by** an independent test of requests.

**Symptom.** In a `multiprocessing` pool, `get_status(A)` returned the id and state of run B, without an error.

**Cause.** The children inherited the idle TLS connections, so two of them could send on one and decrypt each other's
replies. No reply was compared with its request.

**Fix.** Each process has its own pool, and leaves the inherited one untouched. A reply that names another run or atlas than
its request counts as a failure of that server.

**Tests.** `test_forked_process_opens_its_own_connection` in `tests/transport/test_https.py`, and
`test_reply_about_another_subject_is_no_answer` in `tests/test_client.py`.

**Cost.** One handshake for each process and server.
