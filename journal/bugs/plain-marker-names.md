# Markers such as Tau required a panel file

Found by an independent test of the readers' fixes. `Tau`, `PV`, `Plasma Cell` and `ERTR7`, which 0.3.0 read, stopped the
command, although they lay between other markers or followed their convention.

**Cause.** A name had to look like a protein's, and proteins have names of every form.

**Fix.** The check is reversed: position or convention suffices, unless the name is a letter or a word for controls, or the
isotope or the values contradict it. A symbol of no gene is a marker between any two markers. After the last one, nothing
tells `ERTR7` from `GEP18`, so it still needs a panel file. Cost: a control of an unlisted name among the markers is an
unlinked marker, as in 0.3.0. The rejected rule is `protein_name` in `experiments/column_evidence.py`.

**Test.** `tests/datasets/sources/test_retained_features.py::test_markers_with_plain_words_for_names_are_kept`, and the
tests of tables, FCS files and vendors' files in their form of 0.3.0.
