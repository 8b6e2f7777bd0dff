# What a server keeps of a finished run

## Problem

A record has 19 kB, and nothing removed it. 17 kB are the rounds' reports, of which the last has 12 kB: mostly the tables of 64 populations
a side, as 64-bit floats with four decimals.

## Options

| Option | Bytes a run | Verdict |
|---|---|---|
| As before | 19,161 | |
| Delete old records | 0 | Rejected. A record is the only proof of a removal for a restored site, and the only copy if both sites lose their disks |
| Drop the reports of a removed run | About 2,000, estimated | Rejected. `run report` documents the rounds of a removed run, and its status names lineages from them. It would also not shrink the runs that stay |
| Fetch the reports from the sites on demand | The same | Rejected. Every list would need the sites, and a replay after the loss of both would lack its reports |
| **zlib, once the outcome is settled** | 6,418 | Chosen, at level 3: 0.13 ms to write and 0.04 ms to read. Level 9 gives 6,124 in 1.9 ms |
| JSON, then zlib | 5,069 | Rejected. JSON has no NaN, so one bad report would make a ledger unreadable |

A server's disk therefore still grows with its runs: by 8.4 kB each, with SQLite's pages and indexes. Rows of earlier releases stay as they are until
they change. After 100 to 400 real runs, a server had 103, 107, 107 and 108 MiB in memory; its caches have fixed sizes.

## What did grow faster

- **Expired runs.** A site published each as a restriction, like a steward's removal. Every server of the consortium, not only three, kept a row and a
  file, each further removal sent all earlier ones, and a message with over 100,000 is invalid. A site with a retention period and 300 runs a minute would
  have lost its servers after six hours of expiries. I found this by reading, not by a failure. The notice in the run's record already restores a lost
  tombstone, and the restriction exists so that a command can wait for a quorum. The notice of an expired run now says so, and no restriction is
  published. A site that loses both disks but keeps its tombstones still publishes those whose records it has not regained.
- **The admission's counters** kept a zero for every pair of sites that had ever run, and each scheduling pass copied them twice.
