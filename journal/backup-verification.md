# Backups that are verified

An independent check of 0.2.0 found that `backup` replaced a good archive with one of damaged data, that `restore`
accepted an archive without one of its members, and that a server's backup failed at 135,000 runs.

**Damage.** A ZIP checksum covers what was read, not whether that was right. `backup` now runs the mirrored store's repair
first, and verifies the ledger's snapshot. That was not enough: a file whose copies are all deleted is in no listing, and
an emptied server has a valid ledger. So the new manifest is also compared with the one that it would replace.

| If data is lost | Result |
|---|---|
| Refuse every backup | One lost result leaves everything else without a backup. Rejected |
| Write it and warn | A scheduled job overwrites the only good copy. Rejected |
| Keep an archive from before the loss; write any other, and exit with 1 | Chosen |

**Missing members.** The ZIP directory describes only what is there. Format 2 lists each member and its checksum in the
manifest.

**Memory.** The ledger was copied to an in-memory database and serialised, which took three times its size. It is now
copied to a temporary file beside the output, because `TMPDIR` may be a RAM disk, and streamed from there.
A ledger of 500,000 padded copies of one record (2.1 GB) took 18 s to back up and 5 s to restore, in at most 152 MiB
(one run, on a busy machine).
