# The fault check excused failures and had blind spots

**Found by** a review of the tests' history. Several checks had been loosened after a failing run.

## Tolerances

| The check accepted | Now | Test of the strict form, in `tests/faults` unless stated |
|---|---|---|
| A stale outcome for 10 s, or with any reason | Reported, since the catch-up levels | `test_promises.py` |
| A missing notice for 10 s, and any decrease of `rounds` | Reported. That found [lost commits](commits-lost-with-all-ledgers.md) | `test_promises.py` |
| A withdrawn donor or old labels in an export after a snapshot | Reported | Without any server, an `xfail` in `tests/system/test_snapshot_exports.py` |
| A lost result, and two outputs in round 0, after a filter's edit | Reported; the filter's cells have a third copy | The kind `lost-disks-after-filter-edit` |
| A lost result after a removal or withdrawal, if any fault could have destroyed it | The injector verifies the files after each damage. Only those without an intact copy count, and the export must name the loss | `xfail` in `test_excused_losses.py`: a replay would undo the erasure |
| A failed `backup` or `site withdraw` after any earlier damage | Each file that the error names must be one of those | `test_promises.py` |
| An undone withdrawal whose command had warned and exited with 0 | Only one that exited with 3 | `xfail` in `test_excused_losses.py`: it never left the lost disks |
| Any failure of a run after a withdrawal | Its reason must name the withdrawal | `test_dataset_changes.py` |
| Success or refusal after a filter's edit | Only refusal. The first form, which demanded the reference's result, contradicts the documented refusal | `test_dataset_changes.py` |
| A steward's confirmation after any two servers' restarts | Also reported if two of the site's servers could vouch. With fewer, the site cannot tell its state from a lost withdrawal, so a check without any confirmation is wrong | `test_promises.py` |
| A repeated withdrawal, or exit code 2, as the one confirmed withdrawal | Overlapping faults can rightly cause both. A second experiment has no overlap, and its first attempt must exit with 0 | `test_dataset_changes.py` |
| Fabricated exports in the checker's own tests | That experiment must have real final exports, and its tests change them | `test_dataset_changes.py` |
| A request lost with all its copies | Reported | `xfail` in `test_total_loss.py`; see [its entry](all-five-copies-lost.md) |
| Any three copies as a quorum | A server and both sites, or all servers and one site | `test_promises.py` |
| One 4-byte match of a planted value | Reported. The sites' secrets are fixed, so the arrays are the same in every run | `test_privacy.py` |

## Blind spots

Snapshots, rebuilt servers, suspensions and cut links existed only as random single faults, which current nodes mask. A
snapshot spared the node directory, and no change of servers ran `cluster deploy`. The new faults have their own clusters,
so every seed keeps its workload in the others.

| New check | Defect | Violations |
|---|---|---|
| `catch-up`, 7 scenarios | The programs of release 0.3.0 | 238: stale statuses and lists, a superseded dataset, small quorums, runs on a server that was only deployed |
| The same | `trust-one-server` | 4: a withdrawn donor's data left |
| 2 `snapshots-after-requests` | `trust-disks` | **0** until a run was unfinished in the snapshot, then 38 |
| Power loss on ext4 | `skip-result-flushes` | 12 about lost releases |
| Recorded flushes of results and releases | The same | 219 |
| `ENOSPC` | `ignore-full-volumes` | 4: acknowledged rounds without a checkpoint |
| Partitions between shards | `rescan-without-prices` | 29. Reusing another task's reply gave 0: the solve raised an error and was repeated |
| Equal bytes after shuffling and renaming the cells | `encode-cell-indices` | Round 0 differs at both sites |

A preloaded library or a wrapper of `fsync` would only model a power loss. A loop device needs root, but also covers SQLite,
the workers and the steward's commands.

## Results without a planted defect

On a busy shared machine. `burst` had 6 or 8 sites and 12 or 14 runs in flight, except with seed 23.

| Clusters | Seeds | Faults | Runs | Finding |
|---|---|---|---|---|
| `burst` | 23 | 75 | 780 | [All five copies lost](all-five-copies-lost.md); [lost commits](commits-lost-with-all-ledgers.md) |
| `volumes` | 3 | 32 | 258 | [An exit on a full disk](start-on-full-disk-after-power-loss.md) |
| All six | 102 | 229 | 649 | [Repeated withdrawals](repeated-withdrawal-after-loss.md). The blocked site's request file was deleted so that the run could end |
| `burst`, after those fixes | 103, 105 | 205 | 689 | None |
| `membership` | 104 | 70 | 157 | None |
| `catch-up` | 1, 5 | 21 | 422 | None |
| `volumes` | 1, and after the fix 3 and 106 | 79 | 471 | None |
| `shard-links` | 1, 4 | 35 | 47 | None |
