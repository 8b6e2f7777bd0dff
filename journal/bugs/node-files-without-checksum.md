# A flipped bit in `servers.toml` or `policy-key.toml` went unnoticed

- **Found by** a review of each kind of file that a site stores.
- **Symptom.** The node used another server name or membership version, or sent the servers a policy key that never existed.
- **Cause.** Neither file had a checksum, and the membership's signature is verified only on receipt.
- **Fix.** Both have a `crc32` field. A corrupt `servers.toml` is reported; a corrupt policy key is replaced by the servers'.
- **Test.** `tests/site/daemon/test_node_file_checksums.py` flips every bit.
