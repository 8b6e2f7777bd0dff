# Atlases and the gates (commit 0b355014)

```sh
python load_competing_commands.py 200 1 record.jsonl   # about 5 minutes on 4 cores
```

Run a script that pauses nodes under `setsid` if its shell can end first: the kernel then signals stopped processes.

## What held

- **Competing commands.** Two loads with three servers had 1,843 calls, of which about 350 were submissions, updates,
  cancellations and removals in groups of three, and 48 faults: kills, pauses, emptied servers and policy edits. No version
  had two records or two outcomes, no status went back, and no removed version was exported. The checker has no self-test.
- **A mixed load** with withdrawals, removals, policy edits, cut links and old disks had 29 faults, 77 runs and 12 atlases.
  Its checker found no violation.
- **Plain use.** The atlas tutorial's commands, an export after `cluster down`, and exports and maps with one server down
  or hung. Also a retired site, a replaced key of a researcher and of a site, `run remove` followed by an update, a
  withdrawal at a stopped site, and `atlas remove` with both sites of a run stopped.
- **Rolling upgrades from 0.5.0,** in the manual's order and with a site of 0.5.0 last. Exports kept their values, a paused
  atlas succeeded, and the site of 0.5.0 applied removals and updates.
- `../core/power_loss_undoes_policy_edit.py`, on XFS and with `--in-place`, and
  `../core/frozen_mirror_keeps_runs_visible.py` exit with 0.

## Changed tests

The removed lines and the new assertions of the atlas and egress tests were read; none is less strict, except as intended.
The two deleted tests of `tests/atlas/test_record.py` have equivalents in `tests/atlas/test_state.py`. The test of a lost end
now expects a status instead of an error, and that of a withdrawal `failed` instead of `paused`.

## Seen, without a script

- docs/upgrading.md recommends one server, then the sites and researchers, then the other servers, on different days if need
  be. In between, an upgraded client can use no atlas, an upgraded site sends no map, and its export of an atlas or of an
  atlas's run needs `--offline`. Neither that page nor the changelog says so.
- With servers of 0.5.0 and one of them down, a stopped, upgraded site's export of an ordinary run names all five nodes as
  absent or not caught up, although two servers have answered.
- After a partner has left and the servers have restarted, exports need `--offline` until the partner is in
  `retired_sites`. The errors name `--offline` or `cluster change-servers`, but not that setting.
- A site that is down, one server down and another restarted make the export of an atlas's run between two other sites
  exit with 3.

## Untried, from the code

- `atlas cancel` and `atlas update` store the run commands of an absent pair at two servers, as in
  `removal_misses_absent_pair.md`. Such a run should go on computing.
- A losing update's record never starts, and `atlas remove` lists only started versions, so it should stay at every node.
- A submission that stops after its first proposal, and whose sites then stay absent, should block its name: it can be
  neither cancelled nor replaced.
- A site that is restored from a backup with earlier annotations reports a permanent obstacle, which should fail an
  unfinished atlas although the steward then repeats the import.
- Changes of servers, and more than three servers, during a decision.
