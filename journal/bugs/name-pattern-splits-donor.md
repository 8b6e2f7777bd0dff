# `--name-pattern` turned one donor into three

Found by an independent test of the readers. `{tissue}_{donor}.h5ad` gave `P1`, `marrow_P1` and `node_P1`, so one
person's meta-cells passed the donor floor.

**Cause.** The first of several matches was taken.

**Fix.** A name is refused unless the lazy and the greedy match give each field the same span. `{donor}_*.csv` now
refuses `P1_roi_2.csv` too; `{donor}_roi*.csv` reads it.

**Test.** `tests/datasets/sources/test_source_paths.py::test_ambiguous_name_pattern_is_refused`
