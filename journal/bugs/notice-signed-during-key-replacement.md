# A withdrawal during a key replacement corrupted run records

**Found by.** An independent test of access control.

**Symptom.** A donor was withdrawn while the site waited for the certificate of its new key. Finished runs never got the
notice, and a waiting run stayed paused and could not be cancelled. An empty `certificate.pem` likewise stopped
releases.

**Cause.** Each signature read the certificate and the key from their files, which did not belong together. Every peer
rejected the record, and a merge always kept the stored signature.

**Fix.** A process signs with the last pair that it has loaded and checked. A site signs a stored notice again if its
signature does not match its certificate, and a merge prefers the one that does.

**Test.** `tests/site/daemon/test_notice_signatures.py`.
