# Migrating old sites into the store and the registry

## Problem

Releases up to 0.4.0 reread the source, and searched all datasets for a donor's cells at each withdrawal. Release 0.5.0 does neither,
so an old site has to get stored cells and declared persons without anybody declaring anything. The archives of the earlier releases
had no overlapping datasets, so release 0.4.0 also wrote five small sites with copies, pools, a sample sheet, a corrected swap and a
deferred search (`tests/archives/write_sites.py`).

## Proving a source

| Option | Result |
|---|---|
| `source_hash` alone, as first planned | The 0.4.0 manual tells stewards to delete a withdrawn donor's rows, which changes that hash and can renumber the cell names. Every version with a withdrawal would lose its cells |
| Locating each cell by its hash, as 0.4.0 did | Not built. It needs the rules for repeated cells that the store was meant to delete |
| `source_hash` without a withdrawal; otherwise the sequence of the remaining cells' hashes | Chosen. It is an exact comparison, and all 25 archived versions pass it |

Neither hash covers the donor column or the sample sheet. The first design hashed the source's files at the migration, so a swap of two
ids that had been corrected before the upgrade would have become part of the baseline, and a withdrawal would have erased the wrong
person without the refusal that 0.4.0 gave. The import now takes the prepared dataset's ids, and stores an impossible file hash if the
source's ids or the sheet differ. The store's ordinary check for a changed source then covers the case.

A backup omits values that an import can give again. That is false for a source of 0.1.0, for edited ids, and for a pool that lost
only some rows. Those batches store no interpretation, and count as not importable.

## Who is one person

| Option | Result |
|---|---|
| One cohort for all old datasets | Not built. Real cohorts number their patients alike, so a withdrawal would erase strangers |
| Link every pair of donors that the check for copied cells reports | On paper: if one dataset pools A and B, and two others have only A and only B, it makes A and B one person. No comparison of cells can tell that from a person whose cell types were split |
| Link nobody | In the site with six datasets, a withdrawal that 0.4.0 carried into four other datasets would silently reach none |
| Link on a proof; otherwise store a suspicion that blocks the other dataset after a withdrawal | Chosen. In that site it erases from the two copies, blocks the pools and the dataset without donors, and leaves the unrelated one with equal ids alone |

A suspicion names two ids, not a digest. The undecided searches of 0.4.0 name a digest, and with them alone the successor after
another donor's withdrawal would have carried the suspected cells into use.

Wrong guesses:

- *The ids in an old tombstone are withdrawn.* After a corrected swap, one of them is somebody else's in a later version of the same
  name, and the migration would have erased that person. Hence the rule that it withdraws no id that still has cells.
- *Suppressing old ids in `default` is enough.* Release 0.4.0 left a withdrawn id out of every later source. Repeating such a
  preparation would have asked for a cohort, and the natural answer would have brought the donor back. Each old cohort now has the id.
- *The catalog's order is the datasets' age.* A successor moves a name to the end, so a pool's id became a person's first id and
  changed the noise key of the original dataset.

## Cost

An RNA site with 300,000 cells (a 600 MB file), one withdrawal and therefore two versions, on three cores at a load average of 75,
one run each. Release 0.4.0 took 101 s to prepare it under a similar load.

| | Seconds | Peak memory |
|---|---|---|
| First migration, from Python | 31.5: 22.4 to import, 7.4 to compare | 0.82 GB |
| The same through `site donors` | 33.5 | 0.86 GB |
| Each later call | 0.03 | |
| An archived site of 2,000 to 8,000 cells | 0.2 to 1.2 | |

Every version reads the source twice, so the time grows with the number of past withdrawals. Sharing one pass between versions would
help such sites once, and was not built.

## What each format becomes in 0.5.0

| File | Version | Format | From an earlier version |
|---|---|---|---|
| `ledger.sqlite` | 4 | SQLite in WAL mode with `synchronous=FULL`; MessagePack records with a CRC-32, of which those of settled runs are written as zlib streams; `PRAGMA user_version` | Its cursors and those of its peers are cleared, so that all records are pulled once more. A server's withdrawals and restrictions become typed records |
| `log/*.wal`, also in the mirror | 1 | Frames of `FDML`, format version, entry type, run id, the body's length and CRC-32, a CRC-32 of the segment's name and those fields, and a MessagePack body; see [the log](../docs/architecture.md#a-sites-log) | New |
| `results/RUN` | 3 | `FDMS`, format version, CRC-32, MessagePack body; see [results](../docs/results.md#the-stored-result) | Version 2 is read unchanged. Version 1 takes the pairs and the embedding from the final checkpoint, and is copied to the mirror |
| `checkpoints/RUN/VERSION`, `releases/RUN/DIGEST`, `columns/` | 3 | The same header. The content of a release has its own version, 4 | Read unchanged; a release keeps its zeros and label scores. The copies of columns that 0.2.0 kept are unused, and deleted with their dataset |
| `datasets/DIGEST/` | 3 | See [preparation](../docs/preparation.md#stored-format) | Versions 1 and 2 are read unchanged and copied to the mirror, but serve only their finished runs. Each manifest gets a checksum, and loses its copy of the sample sheet |
| `audit/*.jsonl` | 1 | One JSON object per line, each with `format_version`. The last field, `crc32`, covers the bytes before its comma | The lines of releases before 0.3.0 get their `crc32`. An earlier change of one copy is listed beside the original |
| `records/RUN`, in the mirror | 3 | The header of a result, and the run's record | Written from the ledger at the first start |
| `policy.toml` | 3 | `format_version` field; see [governance](../docs/governance.md) | Read unchanged. It allows `mix_lineages` only if it says so |
| `catalog/*.json`, also in the mirror | 4 | `format_version` field; see [cell store](../docs/cell-store.md#format) | Each dataset gets its manifest when its source is imported |
| `cells/NAME/` | 1 | See [cell store](../docs/cell-store.md#format) | Imported from the source |
| `atlases/RESEARCHER.NAME.VERSION.DIGEST`, `alignments/` | 3 | The header of a result, and the site's part of an [atlas](../docs/atlas.md) or its alignment | |
| `selections/RUN` | 3 | The header of a result, and the meta-cells that the run's filter selects | |
| `secrets/site` | 3 | The header of a result; see [governance](../docs/governance.md#the-sites-secret) | |
| `mount-points` | 3 | The header of a result, and the mount points of a site's volumes. No backup has it | |
| Tombstones and the registry | 1 | See [governance](../docs/governance.md#tombstones). `suspicions/` has the migration's [suspicions](../docs/upgrading.md#persons) and those that the steward has cleared | Read unchanged, also `deferred-searches/` and `undecided-searches/`. A request in `pending-withdrawals/` is completed |
| Backups | 3 | See [backup](../docs/backup.md#format) | Versions 1 and 2 are restored and migrated |
| `node.toml`, `servers.toml`, `policy-key.toml`, `cluster.json`, `generated.json`, the inventory | 1 | `format_version` field. `servers.toml` and `policy-key.toml` also have `crc32` | A `servers.toml` of 0.3.0 has no checksum |

| The source | Result |
|---|---|
| Has the prepared cells. The rows or files of withdrawn donors may be deleted | It is imported, with its present annotations |
| The same, but its donor ids or its sample sheet were edited | It is imported with the prepared ids, and counts as [changed](../docs/cell-store.md#a-changed-source) |
| Is missing, or has other cells | The dataset serves runs, exports and accepts withdrawals. Labels, filters, genes, a site report's annotations and a successor wait until the source is back, or until you repeat `site prepare` |

| Two donors of different datasets have | Result |
|---|---|
| Exactly the same cells; or one id and mostly the same cells; or one id and the same cell names in the same files | One person |
| Mostly the same cells under other ids, as a pool has; or the same cell names. One dataset may also lack donors | Two persons, each suspected to be the other |
| Only one id | Two persons. The log names them; run `site donors link` for each who is one person |

Two datasets without stored cells are compared only if they have the same features. If a later version of a name has a donor's cells
under another id, that id counts.

Earlier withdrawals stay in force. Their ids are withdrawn in the cohort `default`, and in each old dataset's cohort unless it has
another person with that id. A site that is restored from before such a withdrawal still repeats it from the servers' tokens.
