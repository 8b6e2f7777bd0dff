# `annotate` joins the renumbered names of `anndata.concat`

**Kind:** WRONG.

**Promise.** `annotate` refuses names that may have been numbered again (`docs/results.md`).

**Steps.** Two samples have row numbers as names, and `anndata.concat(samples, index_unique="-")` makes them `0-a`, `1-a` and so
on. Match that file. Delete 100 rows of each sample, concatenate the renumbered samples, and call `annotate`. It succeeds, and
4,734 of 4,800 cells get another cell's pair.

**Cause.** `_NUMBERED_NAME_PATTERN` in `results/lookup.py` finds a number only at the end of a name.

**Control.** The same names with the number last, such as `a-0`, are refused.
