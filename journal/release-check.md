# The independent check of release 0.5.0

A model that wrote none of the product's code ran these. [Another entry](promises.md) has the promises and their checks.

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
