# A revocation list from a CA with a fast clock locks out every node

**HANG. An ordinary fault:** the clock of the CA's machine is over a day ahead during one `certs revoke`.

**Promises.** `install-crl` verifies the list, and a running node ignores an invalid PEM file (docs/certificates.md). `check`
tests a node's certificate files. The manual names a wrong clock only as a cause of `certificate verify failed`.

**Steps.** The operator revokes a spare researcher, and `install-crl` at the serving server exits with 0. From then on, the
server refuses a new connection of a researcher who is not revoked, although both of their clocks are right. The error names
an "expired, revoked or foreign" certificate, and `check` at the server exits with 0.

**Cause.** `install_crl` (`pki/authority.py`), `Credentials._load_files` and `_check_certificate` never compare the list's
`last_update` with the time. OpenSSL refuses every peer under a list that is not yet valid.

**Control.** With the right time at the CA, the researcher keeps access.

**Fix.** Give each list a `last_update` at the start of the CA's validity, since no decision rests on it.
