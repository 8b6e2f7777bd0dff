# An invalid certificate file kept a site from starting workers

- **Found by** a rerun of the scripts of earlier bugs, before the release.
- **Symptom.** While `certificate.pem` was empty, a serving site logged that it kept its previous files, but failed every release.
- **Cause.** Since workers write [structured logs](plain-lines-in-site-log.md), each start read the site's name from that file.
- **Fix.** The name comes from the last valid credentials.
- **Test.** `test_worker_starts_while_the_certificate_file_is_invalid`.
- **Cost.** None.
