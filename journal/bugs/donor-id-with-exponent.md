# R's 1e+05 became another person than 100000

**Found by** an independent test of the readers' fixes.

**Symptom.** R writes the number 100000 as `1e+05`. An import with that spelling made a new person, so the donor's
withdrawal did not cover those cells.

**Cause.** The two texts have different normal forms.

**Fix.** An import refuses a new id that is the same number as one of the site or of its own column. `--donor-map` joins
them. The normal form is unchanged, because stored records and withdrawals contain it.

**Tests.** `test_number_with_an_exponent_does_not_become_another_person` in `tests/site/donors/test_identification.py`.

**Cost.** None. Two such persons that a site already has stay apart until `site donors link` joins them.
