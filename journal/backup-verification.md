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

## The cases of a backup in 0.5.0

The node may be running. While a site is backed up, `site prepare`, `site remove-dataset` and the deletion step of
`site withdraw` wait. A backup replaces an existing file only if that is a backup of the same node.

`backup` first verifies the node's files and repairs those that have an intact copy. If the node has lost something since
the existing file was written, such as a result, audit entries or a server's run records, that file stays and the command exits with 2.
A backup of a damaged node to a new file is written, but names the losses and exits with 1. One whose verification fails, as with a failed disk, never replaces a file. A corrupt ledger always stops
it, with 3. The output's directory needs room for a temporary copy of the ledger.

A site sends no data until [enough servers](../docs/replication.md#the-catch-up-rule) have told it of its withdrawals, and it has
repeated those that it had lost. Its runs pause and say so if too few servers answer, if it has lost its mirror too and two
of its servers have restarted since, or until the steward has repeated a lost
[link or `--reassign-donors`](../docs/persons.md#later-declarations). So they do if 0.4.0 or an earlier release withdrew a donor from a dataset
that the backup lacks. The steward then completes the list:

A backup is an uncompressed ZIP file. `backup.json` holds `format_version` (3), the node's `name` and `role`, the
`time`, the `config` of `node.toml`, `mirrored_paths`, the CRC-32 `checksums` of all other members, the ledger's
`run_count`, the node's `losses`, and a site's `omitted_sources` and `included_cell_count`. The other members are the files below `node/`, `data/` and
`mirror/`. A file of the mirror that equals its copy below `data/` is only listed in `mirrored_paths`.
Version 1 has no list of members. `restore` refuses it without a key, a certificate or a mirrored file. If it lacks the
registration or the result of a succeeded run, `restore` writes the rest, names the loss and exits with 2.

**Backups of 0.2.0.** Format 1 lists only the files whose two copies were equal, and 0.2.0 did not verify a site first. Its audit entries
have no chain, and its run records list no received release, so nothing can prove such a backup complete.

| Option | Result |
|---|---|
| Compare the audit log with the ledger: a committed round needs an entry | It finds a missing segment with rounds, but none with only catalogs or releases, and no missing release. Added |
| Refuse a site's backup without `--accept-unverified` | Chosen. It breaks a script that restores such a backup; the message names the option |
