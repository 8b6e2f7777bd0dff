# A flipped bit in a manifest delivered another gene

**Found by** an independent test of a site's storage. `check` passed, and a release of GENE0031 had the values of
GENE0030.

**Cause.** The digest covers neither the options nor the interpretation, and the source's hash was skipped because its
files were unchanged. An audit line with a damaged checksum key passed as one of an older release.

**Fix.** Manifests and registrations end in a CRC-32 field like audit lines, which older releases ignore. The field is
recognised by its key or its value. A serving site adds it to old manifests; if their copies differ, the catalog and the
source's hash select the intact one. A corrupt `secret.sha256` is rewritten from the secret.

**Test.** `tests/site/storage/test_bit_flips.py` flips bits in every copy of each kind of file.

**Cost.** Damage that reached both copies of a manifest before the upgrade is not repaired. The source then fails its
hash, so no wrong gene leaves.
