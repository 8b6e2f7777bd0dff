# One mirrored store

## Problem

Release 0.2.0 had a repair rule for each kind of file, and an independent check found the gaps between them.

| Files | Missing copy | Corrupt copy | Reported by `check` |
|---|---|---|---|
| Datasets | Restored within seconds | Restored within a day | Yes |
| Results | At the start, or after an export | After an export | No |
| Releases | At the start | Never | No |
| Columns | At the next use of a column | The same | No |
| Audit log | At the start | Only if the sizes differed, and the damaged line was copied too | No |
| Run records | No copy | | No |

With all ledgers lost, a succeeded run could be neither listed nor exported, although its result was in the mirror.

## Design

`MirroredStore` has one rule: a file's content is the merge of its intact copies, and any other copy is damaged. A kind
supplies how to read a copy and how to merge two. "The first intact copy wins" is not enough, because either directory
can come back from an old backup with an intact but outdated file.

A repair must not mistake a write or a deletion in progress for damage, and `check`, the steward's commands and the site
are different processes. Writers therefore hold a shared `flock` for each kind. A repair verifies without it, and takes it
exclusively, to verify again, only after it has found damage.

### Run records

| Option | Result |
|---|---|
| A second SQLite ledger in the mirror | Not built. It needs one flush for each change instead of two, but the mirror may be on NFS, where WAL mode is unsafe |
| A file in both directories, like the other kinds | Not built. It doubles the flushes, and the ledger already is the first copy |
| The file after the ledger's transaction | Not built. A peer could pull, and report, an outcome that only one disk holds |
| The file before the transaction, only for a new request, addition or outcome stage | Chosen: at most three writes for a run without additions, and none for a round |

### Superseded releases

A delivery named only its request, so a restored backup exported labels that had been corrected since. The first plan was
a digest of the content. Servers and researchers read the record, and could test guesses of the plaintext against it; it
also does not say which of two contents is the later one. The delivery has the time of receipt instead, forced to rise.
Equal content keeps its time, so a repeated request does not outdate a backup.

Wrong guess: that this was the whole fix. The test passed once and failed once. The receiver announces a changed record up
to 50 ms after it has confirmed the release, so a site that was lost at once could take the only copy of the delivery with
it. The server now merges the receiver's record, and passes it to the sender, before it confirms. The test kills the
receiver immediately after the confirmation.

### Audit lines

The merge of two segments is the union of their lines, so one changed digit became a second entry in both copies. New lines
end with a CRC-32 field, which older readers ignore. A changed line of an older release is still found only if it is no
longer JSON.

## Cost

10,000 stored runs with results of 1 kB, on a shared machine; one measurement each.

| Operation | 0.2.0 | Now |
|---|---|---|
| Sweep for the files of erased runs | 86 ms of CPU every 10 s | 100 ms every 100 s: its delay is 1,000 times its CPU time |
| Deleting the files of a failed or cancelled run | 20 ms, to list `results/` for temporary files | 0.05 ms |
| Storing the records of a run of three rounds | 1.7 ms of CPU, 3.1 ms elapsed | 5.7 ms of CPU, 13 ms elapsed |
| Scrubbing | None | 0.9% of a core |
| Start: merging the mirror's records into the ledger | None | 1.5 s |
| First start after the upgrade or the loss of the mirror: writing the records | None | 30 s |

The scrubber's rate is fixed, so a pass takes longer as runs accumulate: at least 20 ms for each file. Missing copies are
therefore restored before the site connects, and a repair adds no delay.

The first scrubber slept for every file, changed or not, and took the results last. The fault check then saw a result copy
that was corrupted during an outage stay so for 62 s, at only 440 runs. Now a scan reads all timestamps without sleeping,
and then pauses for 100 times its CPU time. Changed files alternate with those of the full pass. Both queues start with
the files whose copies' timestamps differ. Newest first was rejected unbuilt: the open audit segment is always the newest.

## What is verified when in 0.5.0

Put a site's mirror directory on a second disk. It holds a copy of what the site cannot recompute alone or after an
upgrade: its secret, datasets and their registrations, stored filters, run records, results, received releases, tombstones,
the audit log and the [write-ahead log](../docs/architecture.md#a-sites-log). A missing, corrupt or outdated copy is replaced from the other one. A run succeeds only once both
copies of its result are durable. Stored filters have a third copy, in `columns/` and `selections/` of the node directory.

| When | What is verified and repaired |
|---|---|
| The site starts | Missing copies, before it connects; datasets in the background |
| The site serves | Each changed file, and every file once a day; first those of which only one copy has changed. All files of a volume that has been replaced since the start. Except for datasets, this uses at most 2% of a core, so it takes longer at a large site |
| `fedmatch check` | Every file. It exits with 1 if one was damaged or a run lacks its result or a release. It leaves the repair of datasets to the serving site |

| Event | Effect | Remedy |
|---|---|---|
| A directory is empty, and nothing is mounted at its mount point | The site and the commands that write exit with 3 | Mount the volume or a new one, or delete `mount-points` to continue without a volume |
| A volume is mounted over a directory that the site has used | The same | Move the hidden files to the volume, and delete `mount-points` |
| A volume is unmounted lazily while the site serves | Writes fail, and runs pause | Mount it again |
