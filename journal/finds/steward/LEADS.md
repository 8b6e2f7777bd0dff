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

## Second check, at commit 1e05f117

Six scripts showed their bug twice or more, and their controls passed: `excluded_marker_becomes_person.py`,
`exclusion_skips_dropped_column.py`, `shared_table_detaches_all_batches.py`, `annotate_joins_concatenated_numbers.py`,
`suspected_dataset_refuses_remedies.py` and `donor_of_two_batches_not_excludable.py`.

Four histories held, one time each. They were judged by the commands' output, with a stopped site and no run:

- A wrong swap, two withdrawals and the reverted swap.
- A reused file name with `detach-source --file`, then corrections of the new batch and of the detached one.
- An exclusion that drops a whole donor from the other batch, then a swap of that donor.
- Ids that are overwritten with an excluded marker after their withdrawal.

| Port or test | Judgement |
|---|---|
| `../persons/add_detaches_first_batch.py` | Stricter: a remedy that fails now counts as the bug. It fails on 0.5.0, and passes now |
| `../persons/merged_ids_escape_withdrawal.py` | As strict. Only the set-up accepts exit code 3 of the link. It fails on 0.5.0, and passes now |
| `../atlas/probe_outdated_copy_site.py` | As strict about durability, with six cases instead of two. The original's fault injection no longer triggers. With the new one, the cancellation that the original expects to succeed is refused while the site is cut off. The port asserts that refusal, then the cancellation and its survival. It was not run on 0.5.0 |
| `allow_genes` in `test_source_changes.py` | Acceptable. No assertion changed, and `test_released_means.py` asserts the bypassed refusal. The two tests now release genes of a dataset that the product refuses, so a run of a current dataset would be better |

Leads:

- `create_name_error` still advises `site detach-source NAME` without `--file`, which detaches every batch.
- `site withdraw --dataset` is refused after an excluded donor's swap. It advises `--cohort`, which was not followed.
- A new `--cohort` whose map omits an excluded donor should give that donor's stored cells away, as the marker does.
- Not run: data that 0.5.0 stored, restores, sample sheets, reduced copies, unreachable sources, the R recipe, and faults under load.
