# Operations: coverage and leads

All results are for release 0.5.0. Each script showed its fault at least twice, counting its variants, and its control passed.

## Running the scripts

- Those that change a clock compile `wall_clock.c` with `cc`. It shifts only the wall clock of the processes that preload it,
  and not the timestamps of files.
- Those with an unprivileged site need root, `setpriv`, and a Python that any user can execute (`--service-python`). That site
  may have to compile its kernels, which takes over a minute on a busy machine.
- `random_operations.py` is the load script and its checker.

## What held

- **Three random sequences** on five servers, three sites, a remote worker and an atlas: 150 operations and 283 exports. They had
  26 restores of a site, with or without its mirror, 24 replacements of a live or dead server, 8 restores of a server, 23 steps
  of a clock back by up to two hours, 18 submits or updates of the atlas, withdrawals and removals. No export had a withdrawn
  donor, a removed run or another pair. The operations ran one at a time. After any withdrawal or an upgrade, the checker
  excuses a failed export of a run that a site's backup lacks.
- In the first sequence, three backups refused to replace their file after a restore had lost later labels or results.
  The script now deletes the earlier file first.
- **One upgrade of five servers** and four other nodes from 0.4.0, in random order: all 18 lists, by clients of both releases,
  were complete, and the exports were equal. No run was submitted while the releases were mixed.
- **A backup of 0.4.0,** restored after the upgrade, a new preparation, a withdrawal and a change from one server to three:
  with the mirror, all three exports were equal. Without it, two were after `site prepare`; the third needed the withdrawn donor.
- **A site that was installed again beside its surviving mirror,** without a backup, kept its withdrawal, removal and results.
- **A server, a shard and two sites under an unprivileged user,** with root's `lost+found` in each mirror and unreadable sources:
  runs, releases, `check`, `backup` and the listings worked. Eleven commands of root left no file of root.

## Untried, from reading the code

1. The cause of `restore_deletes_cells_of_successor` should also delete a detached first batch, once a later `--add` has superseded it.
2. `write_registration` takes its time from the clock after a name's removal. After a step back, a restored catalog should
   win over the surviving mirror's newer one, and the removal's tombstone should then delete both.
3. `_list_merged_run_ids` and the scrubber compare file timestamps, which these scripts cannot shift. After a real step back, a
   start may skip the mirror's newer records of settled runs.
4. A `run remove` that is confirmed between `certs revoke` and `install-crl` should be undone like that of
   `authority_clock_undoes_removal`, with correct clocks.
5. `install_bundle` accepts a certificate that is not valid yet, in place of a valid one.
6. A restored CA gives a renewal a new serial prefix if it lacks the key, so a revocation should miss the key's earlier certificate.
7. After `site confirm-withdrawals --yes` in a stopped site, `_check_withdrawals` ignores the withdrawals that servers report later.
8. `cluster deploy` gives a new server no `retired_sites`.
9. `backup --output` replaces a symbolic link, so the earlier backup stays at its target.
10. `read_memory_limit` reads only the root control group, so it should miss the units' `MemoryMax`.
