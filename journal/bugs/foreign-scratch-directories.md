# A site deleted another program's `preparing-*` directory

**Found by** an independent test of the operator's tools. `preparing-slides/` on the mirror's disk was deleted.

**Cause.** Scratch directories were recognised by their prefix. A failed deletion was also ignored.

**Fix.** They are recognised by 32 hexadecimal digits or by their lock file, and an erasure reports a failed deletion.

**Test.** `tests/site/storage/test_scratch.py`.
