# Stored results and upgrades

**Problem.** Release 0.1.0 stored only each cell's pair, status and score. Export rebuilt the pairs' meta-cells and
`X_match` from the final checkpoint with the installed method. With one constant changed, an old run exported values that
differed by 18%, with exit code 0. The ledger was compared with the text of its `CREATE` statements, so editing a comment
quarantined every healthy one.

The first step was to archive a consortium of that release (2.2 MB) with its exports. Its certificates would expire, so a
test issues new ones from the archived CA key, which keeps the stored signatures valid.

## What a result stores

One copy for 2 million cells and 20,000 pairs. CPU seconds to encode it, median and worst of 7, at a load average of about
40; `journal/experiments/result_encodings.py`.

| Design | MB | Seconds | Verdict |
|---|---|---|---|
| The values of `X_match` | 270.1 | 0.587, 0.655 | Needs no fixed kernel, but is 33 times the size, twice on disk |
| The embedding's affine map, plain arrays | 14.1 | 0.020, 0.024 | The size in release 0.1.0 |
| The same as byte planes, zlib level 1 | 5.1 | 0.225, 0.300 | Too slow for the end of every run |
| The same, zstd level 1 | 5.3 | 0.042, 0.048 | Smaller and quick, but its bytes depend on the library's version |
| **The same, packed** | 8.1 | 0.025, 0.031 | Chosen: a 16-bit pair, and the status in the two unused bits of the float16 score |

Storing the map makes the embedding kernel part of the format. It moved to `numerics/`, below both the method and the
results, and the archive tests compare its output bit for bit. A site of 2 million cells that release 0.1.0 had written
gave the same export too.

## Migrating version 1

| Design | Verdict |
|---|---|
| Whoever opens the directory migrates it | Rejected. After `pip install -U` the old daemon is still running, and would refuse the files that a new `site export` wrote |
| Resolve the pairs' meta-cells during the migration | Rejected. It needs the record and the dataset, either of which may be waiting for its own recovery, so it needs a list of postponed migrations |
| **Readers convert in memory, and the daemon writes the same conversion** | Chosen. The slots are resolved on reading |

A version 1 result has no copy in the mirror, so the migration is the repair of a missing copy, and needs no marker or
journal of its own. It takes 0.12 to 0.21 s for 2 million cells (3 runs). A general driver with a list of steps was planned and
not built: datasets, releases, policies and audit logs turned out to be readable unchanged.

The ledger's tables did not change either. Its migration clears the cursors, because an old node drops the record fields
that it does not know and would never pull those records again. Its crash test opens every half-frame prefix of the
write-ahead log.

## Noticing lost releases

After the loss of data and mirror, export succeeded without the labels that had been delivered.

| Design | Verdict |
|---|---|
| Warn after every replay | Rejected. It cannot say whether anything is missing |
| A receipt in the node directory | Rejected. The usual way to lose both copies is to lose the machine, and the node directory then comes from an older backup |
| **The digest of each request in the run record** | Chosen. Servers and the partner keep it. They must not store names, so the error points to the partner's audit log |

## Export memory

Peak resident memory of an h5ad export of 2 million cells with one label.

| Version | 10 genes | 310 genes |
|---|---|---|
| Release 0.1.0 | 1,243-1,271 MiB | Not run: the values alone take 2.5 GB |
| Genes written in tiles | 1,124-1,152 MiB | |
| Cell names written 65,536 at a time, and linked instead of repeated | 950-963 MiB | 1,271 MiB |
| Imputation in chunks of 8,000 cells, its sample summed by column | | 972-985 MiB |

With 710 genes it takes 989 MiB. Parquet misses the target of 1 GiB: 1,044 MiB for 310 genes and 1,091 MiB for 710. Its
row groups shrink as genes are added, and the writer keeps an entry for each column of each group, so that growth is
probably quadratic.

More than about 4,000 genes also need the HDF5 1.8 file format: in the default one, the attribute that
lists a data frame's columns is limited to 64 KiB.

## The rolling upgrade

`make rolling-upgrade` runs real processes and clients of the previous release. Before nodes exchanged their versions, two
upgraded servers with old shards left runs `running` without a reason until its timeout. The check first required the
word "upgrade" in every reason, which was wrong: a run that an old server drives between old sites carries the old
release's wording. It now extracts the node from either wording, and requires that this node is really an old one.

It also found that a run which had waited for a site was told that the steward had to prepare the dataset again, although
that had just been done. The reason now says to submit the run again.
