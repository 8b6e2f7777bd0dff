# Removal, withdrawal and backup

**Problem.** With release 0.1.0, on a local cluster:

| Steps | Result |
|---|---|
| `site remove-run` on an unfinished run, partner stopped | "Removed", and all 10 checkpoints stay |
| Remove all runs and the dataset, restore the old data directory, start | The dataset and two results are on disk again, and nothing lists them |
| `site audit` after that | No removal |
| `site export` | Mode 0644 |

There was no way to withdraw a donor. Each command deleted files in its own order, so each had its own crash windows.

## One mechanism

| Design | Verdict |
|---|---|
| Order each command's deletions carefully | Rejected. It can make a kill harmless, but not a restored backup |
| Delete whatever the catalog does not list | Rejected. A lost or outdated `catalog/` would then destroy datasets that cannot be recomputed. Such directories are listed as `unregistered` instead |
| **A tombstone, then idempotent deletion** | Chosen. Readers consult the tombstones, so use stops with one durable write. Commands and the serving site run the same deletion |

A tombstone is kept in the node, data and mirror directories, because an operator restores any of them. If all three
are old, the site's signed notices in the run records bring run removals and withdrawals back from the servers. The
notice has an HMAC of the donor's id under the dataset's secret, which the site resolves by trying its donors.

A dataset's tombstone names the registration with its time, not only the digest: the same content can be prepared
again, and an old tombstone from a restored directory must not delete it.

The audit entry follows the tombstone, unlike that of a message, which precedes the sending. Removing runs is how a
steward frees a full disk, so it must not need a block first. Each entry is a segment named after its tombstone, which
makes a repetition harmless.

## What a withdrawal does to old results

| Design | Verdict |
|---|---|
| Delete the affected runs | Rejected. One donor would cost the results of all others, and a run cannot be repeated with the same matching |
| Delete the rows from dataset and results | Rejected. The indices shift, so the dataset and every result would have to change in one atomic step |
| **Zero the rows, and omit them on export** | Chosen. Every file can be redacted alone, in any order and repeatedly |

The redacted dataset has a directory name that depends on its withdrawals. An original that returns from a backup is
therefore never opened, and its mere existence marks the work as incomplete.

The means of mixed meta-cells stayed at first, so that the other cells' embedding kept its bytes. But a mean minus the
remaining cells is the erased cell: with 358 genes and eight donors, 138 of a donor's 400 cells were alone in their meta-cell
and came back at r = 1.00 (0.69 on a panel whose components are pooled). Any storage that reproduces the old embedding holds
that information, so those means are now recomputed from the remaining cells (r = -0.01). That moves the embedding of the
archived run by 2.6% of its norm, and changes no match.

The first plan derived the successor from the stored dataset. That is not possible: it has no feature values of single
cells, and dropping the donor's meta-cells would show which they were. The successor is a preparation of the source.

Two wrong guesses were found by tests. A second withdrawal from a version 1 dataset could not verify the source, because
that check uses the cell names that the first had erased, and a steward would by then have edited the source anyway. The
first tombstone now keeps each row's donor as an HMAC. And the donor's cells under another id in a second dataset were
erased there, but came back in its successor; a tombstone now has aliases.

A withdrawal writes one tombstone for each dataset, the named one first, so that its use stops before the others are
searched. A kill between two tombstones would have left the others in use; the request is therefore stored first.

With 2,000,000 cells, of which 249,663 were the donor's, and four runs, at a load average of 24-40 (one measurement each):
use stopped 4.3 s after the command began, half of it in `np.setdiff1d`, which deduplicates all hashes; with a sort and a
binary search, 1.9 s. The files were redacted after 6-7 s, and the successor was ready after 55 s. A backup of that site
(439 MB) took 1.7 s, and its restoration 2.1 s.

## Killed exports

`O_TMPFILE` would leave nothing after a kill, but NFS lacks it and the writers take a path. An export instead records
its temporary file in a locked scratch directory of the site, which deletes both once the lock is free.

## Backup

Backing up only the mirror would halve the reading, but a site that has not yet been started after an upgrade has
datasets and results only in its data directory, and a damaged mirror file would be the only copy in the backup. The
backup takes both trees and stores equal files once. It knows no file format but the ledger's, so new kinds of stored
file are included without a change. ZIP was chosen over tar for its checksums and because a truncated file does not open.

## Tests

`tests/site/governance/crash_states.py` copies the site before each `fsync`, `rename`, `mkdir`, `rmdir` and `unlink` of
a command, which gives the states that a kill can leave without timing. It does not model lost unsynced writes.

## The states of a dataset and the tombstones in 0.5.0

| Problem | Finished runs | Remedy |
|---|---|---|
| It has format version 1 or 2 | Export and transfer labels | `site prepare` under the same name |
| It does not meet the policy's floors | Export | `site prepare` under the same name |
| A donor was withdrawn, and it has no successor | Export the other donors' cells | Repeat `site withdraw`, or `site prepare` under the same name |
| Two of its donors have been [linked](../docs/persons.md#later-declarations), and it has no successor | Export | Repeat `site donors link`, or `site prepare` under the same name |
| An earlier release prepared it, and it [may hold a withdrawn donor](../docs/upgrading.md#persons) | Wait | `site withdraw` from it too, or `site donors clear` |
| One copy is damaged | Are unaffected, like new runs | None: a serving site repairs it |
| Both copies are damaged | Wait | A serving site prepares it again from its cells. After an upgrade or a withdrawal, [restore a backup](../docs/backup.md) |
| It is stored but not in `catalog/` | Export | Restore `catalog/`, repeat `site prepare`, or `site remove-dataset DIGEST` |

| Directory in the node directory | Content |
|---|---|
| `removed-runs/` | An empty file for each run |
| `removed-datasets/` | JSON, named after its SHA-256: the name, digest and preparation time of each dataset |
| `withdrawn-persons/` | The same: an id of the person, or the tokens from which a restored site has repeated the withdrawal |
| `withdrawals/` | The same: the rows and hashes of one donor's erased cells in one dataset |
| `persons/` | The same: one change of the [registry](../docs/persons.md) |
| `row-donors/` | The same: each cell's donor, if the prepared dataset does not tell them apart |

| Kind | Records | Limits |
|---|---|---|
| `denial` | A run, release or table of an atlas that the site has refused, with the researcher, the partner and the reason | A repetition has no entry until the site restarts. A researcher who cannot see a dataset, or a feature of it, sends no request for a run with it |
| `refusal` | A column or filter that the dataset's cells do not permit | |
| `policy` | All settings, whenever one has changed. The command prints the changed ones | The serving site writes it within a second, or at its next start. It does not know who made the edit |

| What | When | Exception |
|---|---|---|
| A run, as `site remove-run` does | `retention_days` after its end or its last release. By default never | Any stored version of an atlas uses it. `atlas remove` ends that |
| A superseded dataset, as `site remove-dataset` does | An hour after its successor, if no run refers to it | A server is unreachable, because it may know of a run |
