# The printed command published excluded cells

**Found by** an independent test of upgrades. The `site prepare` command of `site datasets` lacked `--exclude`.

**Cause.** It had only five of the stored options.

**Fix.** It has all of them. A panel file, a sample sheet and a links file appear as placeholders, so the command fails
until they are named.

**Test.** The last two tests of `tests/site/storage/test_registered_sources.py`.
