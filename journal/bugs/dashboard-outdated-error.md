# A failed submission's error stayed after recovery

Found by an independent test of the pages in a browser. The dashboard kept saying that nodes were unreachable, and not
that the request had to be repeated.

**Cause.** Only the next action replaced the message.

**Fix.** The error gives its time and says that the request is not repeated. When the connection, a server or one of the
request's sites returns, a prompt to repeat it replaces the error.

**Test.** `test_error_of_an_unconfirmed_submission_is_replaced_after_recovery`.
