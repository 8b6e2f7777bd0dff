# A total of the ledger's checksums, and typed records

## Problem

SQLite applies a WAL file to whatever database lies beside it. An old copy under a newer WAL file can have old records and new cursors,
and then [skips runs for good](bugs/old-ledger-keeps-new-cursors.md). Comparing the last sequence number missed ledgers of 0.3.0 and rebuilt ones.

| Option | Result |
|---|---|
| Pull everything after each unclean stop | Covers every mixture. But nodes always stop without closing the ledger, and a node answers for nothing until it has pulled all peers. 10,000 unchanged records of 1 kB take 0.75 s for each link and direction, without signatures or network; real ones have 18 kB |
| An id of the ledger in two pages | Tells a rebuilt ledger apart, but not an older copy of the same one |
| Triggers that keep a total | A flipped bit in a trigger's text would fail every write, and not look like corruption |
| **A total that each transaction updates** | The start reads all records anyway, in 0.12 s for those 10,000. A write took 0.50 to 0.67 ms of CPU, against 0.54 to 0.63 ms, in six series on a busy machine |

A mismatch quarantines the ledger, and so pulls everything. A ledger without a total does that once, in its migration.

Format 4 exposed a gap: one flipped bit turns the header's version 4 into 0, which meant a new database. That is now corruption.

## Typed records

Restrictions were hexadecimal digits inside a withdrawal's key, each site's set was one setting, and a change of servers sent all sets in
one message. They are now structs, and rows that share the sequence numbers of the runs.

- The digits remain as file names, because an empty file can be written to a full disk, and in a second field for nodes of 0.4.0.
- A site still sends its own in a request instead of offering them to a pull. The reply is what confirms a withdrawal and tells
  whether the server is complete.
