# Procedures: coverage and leads

All results are for commit a825704d, with 0.5.0 as the earlier release. Each script's control passed. Each showed its fault at least
twice, counting its variants, except `misspelt_table_expires_runs.py`, which ran once. At 87849685 those five pass, and only
`own_files_pass_for_former_directory.py` fails.

## What held

- **`make rolling-upgrade`:** 97 of 129 runs succeeded, the others say to submit them again, and 51 earlier exports are unchanged.
  It also passed at 87849685.
- **`check_upgrade.py`,** twice: the upgrade of three servers, a shard and two sites, backups over those of 0.5.0, and the way back
  of every node. The exports were equal, and a new run released genes after each.
- **Backups of 0.5.0,** restored by this release with the old mirror, with another one and without one, and a replaced machine. A site
  without its mirror needs `site confirm-withdrawals` if all servers have restarted too, as with 0.5.0.
- **A deployment of 0.5.0,** deployed again without one of two workers; a renewal, a revocation and a replaced key. That site's runs
  with the new key were not tested.
- **Retention** removed a run after 40 days by every clock, and kept the run of a dataset with `retention_days = inf`.
- **Lists** of 14 runs on three and on five servers, in eight states of an upgrade and of absent nodes: 13 queries each, by two
  researchers, mostly with clients of both releases. Runs were missing only while a site and a server were both absent, with a warning.

## Minor

- `check` passes a worker of 0.5.0, which the upgraded site does not use.

## Changed tests

- `operations/going_back_with_withdrawal.py` follows the corrected manual, and also checks that the donor is absent. With 0.4.0 it passes,
  and fails without the second confirmation. With 0.5.0 it passes either way, so run it with 0.4.0. It ignores `--control`.
- `tests/pki` is unchanged, and `tests/deploy` only has additions.
- Three expectations have changed with a documented rule, and are no weaker: `test_generations.py` (a removed current version stays until
  it is superseded), `test_volumes.py` (copied files need the deletion of `mount-points`) and `workers/test_remote.py` (exit code 3).
- `test_logged_state.py` no longer expects a refused backup after a lost audit entry. It checks that the entry is restored, which nothing
  reports. The other changes in `tests/site/storage` and `tests/site/daemon` follow signatures and format versions.

## Untried

1. A site that is only offline should block reports like the retired one of `rebuilt_server_blocks_reports`.
2. A steward revokes a deployed worker and admits its name again. A later copy of the site's directory should restore the revoked keys,
   and so drop the new worker from `check` and from withdrawals without a message.
3. `renew_result` and `redact_result` set explicit file times, which a mirror on SMB or squashed NFS may refuse.
4. After a restore on another machine, a source whose former volume is not mounted should block labels and withdrawals until
   `site detach-source`. `backup.md` says that such a dataset releases labels.
5. `site prepare` reports endothelial cells in simulated blood of 5,000 cells, which has none: for 2 of 6 seeds, and for 1 with 0.5.0.
6. Real mounts, slow links, the limit of connections and oversized messages were not tested.
