# A run with an invalid notice could neither end nor be cancelled

**Found by** an independent test of access control.

**Symptom.** After a [withdrawal during a key replacement](notice-signed-during-key-replacement.md), a waiting run stayed
paused.

**Cause.** Every peer rejected the site's record, and a merge always kept the stored signature.

**Fix.** The site signs such a notice again, and a merge prefers a signature that matches its certificate.

**Test.** `test_stored_notice_with_an_invalid_signature_is_replaced` in `tests/site/daemon/test_notice_signatures.py`.
