# A steward's routines after the fixes of 0.6.0

Each script runs the real commands. `steward.py` adds source files to the harness of `../operations`. Pass the Python of 0.5.0
as `--old-python` to compare the releases. Each of the eight finds has repeated, and its control has passed.

At commit 28734952, six of the scripts pass. `check_reports_kept_spelling.py` and `restore_forgets_relative_mirror.py` still show
their bugs. The two scripts with visits also pass if the second visit is requantified. If it is moved too, it is refused.

## What held

Five histories were run by hand, one time each, with 5,000 cells. Three began with 0.5.0.

- Three batches with an inherited exclusion, a source purged of a withdrawn donor, a partial correction, three withdrawals and
  a restore with another mirror. The restore imported every omitted value, and the withdrawal named the surviving mirror.
- Exclusions that an addition introduces, and the exclusion of a donor who then withdraws.
- Row numbers as cell names, with equally large donors, renumbered after a withdrawal.
- Two batches of 0.5.0 without donors: an assignment, a withdrawal, a restore and a moved source.
- A run and an atlas of 0.5.0: an upgrade, a withdrawal, a restore and three kinds of removal. Each step was followed by a backup
  to the same file, and none reported a false loss.

## The changed tests

In `tests/archives`, since the archives of 0.5.0:

| Test | Judgement |
|---|---|
| `test_atlas_upgrade.py` | **Weaker.** It upgrades `server-2` before its first request, so no atlas meets a server of the previous release. Such a submit is accepted. The assertion on `waiting_for` is gone, and would fail: the field is empty while a site needs an upgrade, since that site is not absent |
| `test_profiles.py` | The step with old servers now expects the policy's refusal, which is right for 0.5.0. No archive test asserts that an atlas or a request for profiles names an outdated server |
| `test_going_back.py` | As strict for 0.4.0. For 0.5.0, it accepts either exit code of both commands, and checks the withdrawal only after a successful export. It should assert the one outcome |
| `test_upgraded_cluster.py`, `test_withdrawals.py`, `test_offline_commands.py` | As strict for the earlier releases |
| `test_stored_atlases.py` | New. It only reads: no test withdraws, adds or corrects in the archive with batches and a pool |

The removed lines of the changed tests of additions, imports, copies and corrections follow the new rules. One narrows a case:
`test_withdrawn_cells_with_fewer_features_and_other_names_are_a_question` now has random floats instead of counts, and so has
no ties. The changes to the tests of retention, storage and migration were only skimmed.

## Leads

- To reuse a file name, the refusal advises `site detach-source`, which detaches every batch. A later correction of ids in the
  first batch's file then no longer delays a withdrawal.
- `--add --exclude image=3` succeeds while the first batch has such cells. The new version shares them, and only `check` says so.
  If the first batch lacks the column, it can no longer be repeated.
- After an assignment, repeating a batch was refused because its withdrawn donor had the cell names of another batch's donor.
- Batches without donors whose cells are named `cell_0`, `cell_1` should replace each other as the two visits do.
- A mirror that is not mounted during a restore, or that was changed under 0.5.0, is probably never recorded.
- `rsync --remove-source-files` leaves empty directories, which probably count as the files of a former mirror.
- `docs/upgrading.md` gives the catalog format 4, but `CATALOG_FORMAT_VERSION` is 5.
- Not run: expiry and the automatic removal of superseded versions, mounted volumes, kills, and concurrent commands.
