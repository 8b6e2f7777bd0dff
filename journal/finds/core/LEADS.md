# The core under power losses, restores and long pauses (0.5.0, commit c0600fc5)

## Scripts

```sh
python load.py record.jsonl --seconds 240 --faults restore      # or power, deadline, all; about 6 minutes on 4 cores
python load.py record.jsonl --large-cell-count 1000000 --submitter-count 1 --atlas-count 0 --faults all
python check_record.py record.jsonl                             # --self-test doctors the record 27 times
python check_visibility.py 200 1 3                              # seconds, seed, servers
python check_durability.py                                      # a power loss after each command
python check_interrupted_commands.py 6000 1                     # power losses during commands; cells, seed
```

`load.py`, `check_record.py` and `harness.py` extend an earlier test of requests under load. Power losses and frozen disks use loop
devices in a private mount namespace, and need root. `FEDMATCH_TEST_FILE_SYSTEM` selects `ext4`, `xfs` or `btrfs`, whose `mkfs`
must be on the path.

## What held

Seven records had 2 to 4 servers, 4 sites, 1,175 runs and 82 atlases, on all three file systems. In two, one pair of sites had
1,000,000 cells each. Their 261 faults included 58 power losses, 25 restores, 27 pauses or cuts past the round deadline, 6 frozen
volumes and 9 changes of servers.

- No outcome changed, no status of a run went back, no confirmed request was lost, and every run ended.
- 2,372 exports were compared, 2,125 of them with an undisturbed run. None differed.
- All 317 checked statuses past the deadline were `paused` and named the absent site.
- In the last five records, all 9,902 checked rounds had their audit entry at the site.
- Under 93 single faults of 3 and 5 servers and their sites, none of 1,497 answers to a listed or unlisted researcher contradicted an
  edit that a status had shown.
- On btrfs, 23 commands of stewards and operators lost no file at a power loss directly after their exit.
- With 1,000,000 cells, 26 power losses during `site prepare`, `remove-dataset`, `backup` and `withdraw` changed no digest, match or
  label, and `check` passed. With 6,000 cells, `restore` survived 4.

The checker reported only `backup_fails` (`backup_stays_outdated_after_restore.md`) and `atlas_run_goes_back`. The latter has the
symptom of a known bug, that an unfinished atlas stores no progress; its cases were not traced one by one. The checker excuses lost
releases and audit entries at a site that was restored without its mirror.

## Seen, without a script

- A restored site that waits for a lost policy edit publishes an empty catalog. A submit then exits with 6, "the policy does not list
  this researcher", and `atlas update` suggests dropping the dataset. Neither names the cause.
- On ext4, a power loss after an append to `policy.toml` makes the policy forbid everything. By the code, that refuses queued runs for
  good. The fix for `power_loss_undoes_policy_edit.md` covers it.

## Untried, from the code

- A withdrawal during a slow backup blocks the erasure thread on `lock_datasets`. That thread also numbers policy edits and publishes
  removals. A site that restarts meanwhile should wait in `_sweep_files` before it connects.
- A hung file system of a source blocks `read_source_state` in the site's shared thread pools, which could stall other datasets' runs.
- `find_listed_record` shows a researcher's own report from a catalog that the server has only read from its ledger. With an old
  ledger and an absent site, an unlisted researcher could read it.
- A long poll checks the visibility only at its start, so one status can follow an edit by up to 3 s with the client, or 30 s by the
  protocol.
- Not run: 3 million cells, two large pairs, peak memory under faults, a single server under this load, power losses during a change
  of servers or a migration, and torn writes.
