# Two Unicode forms of one id were two donors

Found by an independent test of the readers. `Müller` with a composed and a combining umlaut passed the check of
spellings.

**Cause.** Ids were compared without normalisation.

**Fix.** They are compared in NFKC.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_unicode_forms_of_a_donor_are_refused`
