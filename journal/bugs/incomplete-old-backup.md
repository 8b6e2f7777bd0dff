# An incomplete backup of 0.2.0 was restored without an error

- **Found by** a review of the documented limits.
- **Cause.** Format 1 has no list of members. The ZIP checksums cover corruption and truncation, but not a deleted member.
- **Fix.** The run records serve as the list. `restore` names each succeeded run's missing registration or result and exits
  with 2. It first restores the rest, because the site may have lacked that file before its backup.
- **Test.** The first test of `tests/deploy/test_unverified_formats.py`.

## What cannot be fixed

No other file refers to an audit segment, a release of that time, or a registration without a run, so the backup without
it equals that of a site that never had it.

An audit entry from before 0.3.0 has no checksum. If one copy changes to other valid JSON, either of the two lines may be
the original. `check` reports that the copies differ, and the repair keeps both lines, so the true entry is not lost but
the changed one is listed too. The second test is the `xfail` for this.
