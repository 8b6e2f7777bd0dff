# One failed read confirmed a filter's old cells

**Found by** independent tests of storage and of clock skew. A new run used the cells from before an edit if the source
was locked, differed, or had a timestamp in the future.

**Cause.** `freeze_filter` ignored an `InputError` if masks existed, and marked them current. A source without a usable
timestamp had the fingerprint `None`, which matched itself.

**Fix.** Only a successful read confirms the masks, and `None` matches nothing. A transient error pauses the run; a
missing or different source refuses it.

**Test.** `test_new_run_gets_no_stored_cells_unless_the_source_confirms_them` in
`tests/site/daemon/test_source_changes.py`; `test_source_with_a_timestamp_in_the_future_is_compared_for_every_run` in
`tests/site/storage/test_registered_sources.py`. An older test required a filter to work without its source; that was
this bug.

**Cost.** A new filtered run needs the source.
