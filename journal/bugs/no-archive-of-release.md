# No archive pinned the stored formats of 0.5.0

- **Found by** the check of release 0.5.0.
- **Symptom.** `tests/archives/write_archive.py` failed with that release, so no test would have noticed a change that
  makes its directories unreadable.
- **Cause.** The script imported copies of a donor without declaring them, and submitted links that contradict the built-in
  table. 0.5.0 refuses both.
- **Fix.** The script declares the pseudonyms in a map and accepts the conflicting links. A second script,
  `write_atlases.py`, archives four sites and three servers with a batch, a pool, a withdrawal, profiles, and atlases in each
  state, one of them with two versions. Both archives were written by commit c0600fc5.
- **Tests.** Every test over `RELEASES` in `tests/archives/`, and `test_stored_atlases.py`.
- **Cost.** 15 MB in the repository. The tests of mixed releases now run 0.5.0 instead of 0.4.0.
