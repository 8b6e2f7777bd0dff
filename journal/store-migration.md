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
