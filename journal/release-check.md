# The independent check of release 0.5.0

A model that wrote none of the product's code ran these. [Another entry](promises.md) has the promises and their checks.

## The fault check

Each seed was new, and ran once.

| Commit | Seed | Cores, shared with other checks | Minutes | Runs | Atlases | Faults | Of those in mid-round | Violations |
|---|---|---|---|---|---|---|---|---|
| 43c599e4 | 1409 | 8 | 57 | 3,163 | 6 | 532 | 438 | 0 |
| 3d251e55, with the added checks of atlases | 1523 | 14 | 37 | 4,825 | 9 | 532 | 459 | 0 |
| d31a6c4a, the last change of the code | 1601 | 12 | 37 | 4,333 | 10 | 532 | 455 | 0 |

With seed 1523, 4,380 runs succeeded and 8,167 exports were compared at the end. It had 37 confirmed withdrawals, 26 restores, 29 changes of
servers and 38 faults of remote workers. 47 exports were refused for a loss that [the checks accept](faults-catalogue.md#checks). The atlases
are few, because their 37 faults overlap and each needs all its sites. The simulator has 680.

## The simulators and the upgrades

These ran at 3d251e55 beside seed 1523. All had also passed at e460f45a.

| Check | Size | Result |
|---|---|---|
| `tests.simulator` | 5,000 seeds, 6,014 runs | No violation |
| `tests.simulator.cluster` | 400 random seeds, and 100 each with `--directed`, `--progress` and `--atlases` | No violation |
| The archives of all four releases, the migrations and the tests of mixed releases | 170 tests | 169 passed, and one is an expected failure |
| `make rolling-upgrade` from 0.4.0 | Four orders, 313 runs | Passed. 216 runs succeeded, none of which was lost, and the others said to submit them again |

The cluster simulator repeats a seed exactly only with a fixed `PYTHONHASHSEED`. With another value, 20 seeds had 387 submits instead of 383.

Two changes of the code followed 3d251e55: a simpler estimate in the method, and the refusal that is described below. The archives and the migrations passed again after them.

## The scripts of earlier bugs

151 scripts each reproduce a bug of 0.3.0 or 0.4.0 through the commands. They ran at 43c599e4, on 8 cores beside the fault check.

| Result | Scripts |
|---|---|
| The right behaviour | 96 |
| The right behaviour in a copy that follows this release's errors, for example with `--cohort`, `--publish` or a value scale | 18 |
| The right behaviour at a second attempt. In the first, a submit timed out on the busy cores | 1 |
| **A new bug,** in such a copy | 1 |
| A documented break: runs of 0.1.0 release no further genes, and nodes of 0.2.0 no longer interoperate | 2 |
| The set-up is now refused, or relies on a file or a process that no longer exists | 13 |
| The set-up was already outdated in 0.4.0 | 20 |

Four printed `BUG` unchanged: one for an import error, and three for the documented changes of `--protein-where`, of old runs' genes, and of
going back with an old mirror.

Three of the four scripts for [a status that goes back](status-quorum.md) needed a change. Two waited for checkpoint files, which are now in the
log, and read the server's ledger instead. One took exit code 3 for a failed set-up. The changed copies still show their bugs on 0.4.0.

### A restored site exported a withdrawn donor

A dataset is prepared without donors, and the site is backed up. `site withdraw --donor-column` then assigns the donors and erases one. After a
restore without the mirror, the site caught up, and its export had all 640 cells of that donor again.

The site stored the servers' keys as a repeated withdrawal, to apply them to ids that it would learn later. It had no donors for the dataset, so
it erased nothing, and nothing stopped the export. The script hid this twice: it waited for a published dataset, and it accepted any warning, here
the notice of the withdrawal itself. The fault check prepares every dataset with donors.

| Option | Result |
|---|---|
| Do not count the key as repeated | The whole site waits for its steward, and `site donors assign` itself requires a site that has caught up |
| **Block a dataset that a reported key names and no attribution covers** | Only that dataset is refused. Repeating `site donors assign` erases the cells and ends the block |

The first option was rejected from the code, and not built.

That fix was incomplete. A review found that the restored site could still prepare the same cells without donors, or end the block by assigning another
column, and both brought the donor back. While such a dataset is stored, an import is now refused if it has no donors, or if it assigns donors to that dataset
that do not include the withdrawn one.
