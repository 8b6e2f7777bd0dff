# A user's own `uns["match"]` raised AttributeError

- **Found by** an independent test of the Python API. Release 0.3.0 has the same code.
- **Symptom.** With a string, number or list in `uns["match"]`, `fedmatch.match` raised AttributeError after the whole run, and
  so did `annotate`. A DataFrame there was replaced silently.
- **Cause.** `copy_fields` took the entry for an earlier result's dictionary, and `read_export` checked only that it exists.
- **Fix.** `check_target` refuses an entry that is no mapping, for both objects and before the run. Replacing it would erase the
  user's data. A mapping is replaced as before, because a concatenation can leave any subset of a result's keys.
  Of the `obs` columns in its `columns`, only those named `match_*` are dropped; a user's own list used to delete any.
- **Test.** `test_own_match_entry_in_uns_is_refused_and_kept` and the next two tests in `tests/results/test_annotate.py`.
