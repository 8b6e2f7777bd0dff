# A taken dataset name was refused only after the preparation

Found by an independent test of a steward's routine. `site prepare` ran to its end before it asked for another name.

**Cause.** Repeating a preparation is allowed, and only the new digest was compared with the registered one.

**Fix.** The digest covers the source's hash, so other content is refused first: at once if the number of cells differs,
else after one pass. A repeated preparation costs that pass too. Equal content with other options is still refused at
the end, because some options do not change the digest.

**Test.** `tests/site/storage/test_taken_names.py`.
