# A server logged a traceback when a client disconnected

- **Found by** an independent test of requests under faults.
- **Symptom.** The log had an error for each request whose body did not arrive.
- **Cause.** `read_body` let the connection's error reach aiohttp.
- **Fix.** It becomes an HTTP error, which is not logged.
- **Tests.** `test_client_that_disconnects_during_its_request_causes_no_traceback` in `tests/transport/test_https.py`.
- **Cost.** None.
