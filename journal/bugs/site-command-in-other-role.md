# A site's command imported cells into a server's directory

- **Found by** an independent test of daily use.
- **Symptom.** `site prepare` advised setting `mirror_directory` in a server's `node.toml`, and then stored raw values there.
- **Cause.** Only `site serve` checked the role.
- **Fix.** `load_layout` refuses a directory whose certificate or request has another role.
- **Tests.** `tests/site/storage/test_layout.py`.
- **Cost.** None.
