# An empty certificate file stopped a serving site's releases

**Found by** an independent test of access control.

**Symptom.** The site kept its connections, but could sign nothing.

**Cause.** Connections used the last valid files, and each signature read them again.

**Fix.** A process signs with the last pair that it has loaded and checked.

**Test.** The `certificate.pem` case of `test_notice_is_signed_with_the_last_valid_key_pair` in
`tests/site/daemon/test_notice_signatures.py`.
