# The faults and checks of release 0.5.0

[The manual's page](../docs/fault-check.md) says how to run the fault check. This entry records how each fault is made, and the exact
conditions under which a check accepts a loss or a wait. [The checker's entry](faults-checker.md) has the reasons for its design.

## Load

Every other server has a process for TLS.

| Cluster | Nodes | Load | Faults |
|---|---|---|---|
| `burst` | 14 sites of 4,000 cells, 3 servers, 6 shards | 40 runs in flight, half of them with sampled rounds and two fifths with a filter. A tenth is cancelled and a tenth removed. A quarter of the jobs have label and gene releases | 250, of every kind except changes of servers |
| `large` | 2 sites of 300,000 cells, 2 servers, 8 shards | 2 runs in flight, with sampled rounds | 50: those of shards, crashes and pauses |
| `membership` | 6 sites of 4,000 cells, 5 servers at first, 5 shards | 12 runs in flight, otherwise like `burst` | 100: a quarter change the servers, which number 3 to 7. The others are every fault of a server, crashes, pauses, partitions, withdrawals, and sites' lost or restored disks |
| `catch-up` | 4 sites of 4,000 cells, 3 servers, 2 shards | 4 runs in flight | 15 [scenarios](#catch-up-scenarios), one at a time |
| `volumes` | The same, each server on one ext4 volume and each site on two | 8 runs in flight | 30 power losses and full volumes |
| `atlases` | Like `catch-up`, with two remote workers at each of two sites | 3 atlases in flight: submitted, cancelled and continued, or extended by a site. Three tenths are removed. About every second one gets no request until all its sites export it | 37 of single nodes, except a steward's removals |
| `workers` | Like `catch-up`, with two [remote workers](../docs/workers.md) at each site. The references run without them | 12 runs in flight | 50: three quarters hit remote workers. The others are sites' crashes, pauses, lost disks and corrupt datasets |

Each job first runs once without faults, as the **reference** for its repetitions. A steward exports results, and a
researcher lists the runs, throughout. Each edit and withdrawal has its own dataset, with a source file and a reference.
The researcher repeats a request until it is confirmed and never afterwards, so a lost run shows. The round deadline is
5 s. Up to five faults overlap, each aimed at a node that is in a round. A fifth of the outages, and most stalls, outlast
the deadline. The first four faults are stalls that nothing overlaps, because their checks demand the most when all other
nodes are healthy.

## Faults

Each node starts through a launcher that records its messages, with digests in place of arrays. The product has no test
hooks.

| Fault | Method |
|---|---|
| Crash, pause | SIGKILL, SIGSTOP |
| Crash or pause of a worker | The same signals to one of the two workers that `protein-1` and `rna-1` have in `burst`. The site has to replace it |
| Crash, pause or partition of remote workers | The same signals, or a relay holds one or both directions. Three tenths hit both workers of a site. Or a donor is withdrawn meanwhile, from a dataset whose runs they hold |
| Partition: both ways, outbound, inbound, one link | TCP relays in front of the servers hold the traffic |
| Full disk | `RLIMIT_FSIZE`, so writes fail with `EFBIG` |
| Full volume | A file takes every free block of a node's volume or mirror, so writes fail with `ENOSPC`. In half of the cases, the node restarts meanwhile |
| Power loss | SIGKILL, and the volumes are shut down without a flush (`EXT4_IOC_SHUTDOWN`). Of one node, or of both sites and all servers right after a success and a release, or after a withdrawal |
| Frozen volume | The launcher blocks every write, flush and SQL change below a data directory or mirror. Reads continue |
| Hung solver, out of memory | The launcher makes each solve sleep, spin or raise `MemoryError`. Heartbeats continue |
| Corrupt or truncated files | Checkpoints, results, ledgers and datasets of a stopped node; checkpoints, results and datasets of a serving site |
| Old or empty disk | The data directory, and at a site sometimes the mirror too |
| Snapshot, rebuilt server | An old disk whose ctime markers are valid again; a server without its data directory, withdrawals and `servers.toml` |
| Suspended server | SIGSTOP, and its links to the sites return 2 s after SIGCONT |
| Old backups after a cancellation | A run is cancelled while one server is down. Both sites are restored from earlier backups and reach only that server for 12 s |
| Lost disks after removals | A steward removes up to six runs, and the partner then loses its data and mirror |
| Cancellation without sites | A run is cancelled while both sites and one server are down. These three then reach only each other for 12 s |
| Lost ledgers | Right after a submit, both sites and every server lose their data directories. The servers start first |
| Restore | `fedmatch backup` of a serving site or server, then `fedmatch restore`; at a site with or without the mirror |
| Loss of one copy | One copy of a file of each mirrored kind is corrupted. Or the mirror is lost, and after its repair the data directory |
| Edited filter | 0.5% of the source's cells get a filter's value, and the steward repeats `site prepare`. The site then loses both disks, together or in turn |
| Corrected labels | The labels are renamed, imported and transferred again. The receiver is restored from an earlier backup, without its mirror |
| Withdrawal | `site withdraw` during a run, half of them after a dry run and a killed attempt. Or while the partner and a server are down, after which the site is restored without its mirror and reaches only that server. A run and a release of the dataset are then requested |
| Change of servers | `cluster change-servers` adds, removes or replaces one, and is repeated while it exits with 3. Half of the first attempts are killed. The replaced server may be dead, or both sites of a cancelled run down. Other faults overlap the change. A site none of whose servers remains gets a copy of `servers.toml` and restarts |
| Steward's commands | `remove-run` of an unfinished run; `remove-run`, `remove-dataset` and `export` with SIGKILL before a random file operation |

On ext4, one file's flush also makes other renames durable. The launcher therefore records the flushes of results,
releases and each entry of a site's log, and the `synchronous` setting with which SQLite commits to a ledger.

### Catch-up scenarios

A snapshot here covers the whole node directory and keeps its ctime markers valid. The **requests** are a completed run, a
cancellation and a removal. A researcher then asks for their statuses and the list for 10 s.

| Scenario | Steps |
|---|---|
| Snapshots or rebuild after requests | A further run ends after the snapshots. One site is reverted, and one or all servers are reverted or rebuilt. The other holders are down |
| Snapshots or rebuild after a withdrawal | The site is reverted, and reaches only a server that was reverted or rebuilt. A run and a release of the dataset are requested |
| Suspension during requests | The server resumes when the others are down, and before it can notice that its links have closed |
| Cut link during a withdrawal | One server keeps the catalog from before the dataset's successor, while runs are planned |
| Deployed server | The [documented replacement](../docs/deployment.md): `cluster deploy`, `change-servers`, `certs revoke` and another deployment. A site restarts after the first step |

## Checks

The checks are in `tests/faults/checks/`. `make test` runs a short experiment, and shows that each check fails on a
doctored copy of a stored record. After a change of the recorder, `python -m tests.faults.stored_record` writes that record again.

| Module | What must hold |
|---|---|
| `commits`, `rounds` | Promises 1 and 2 |
| `outcomes` | Every run ends like its reference, unless its reason names a cancellation, removal or withdrawal that occurred. A run after the edit of its filter is refused. No outcome changes, each server lists exactly its own runs in the end, and no process or command crashes |
| `answers` | No status or list lacks a submit, cancellation or removal that was confirmed before the call, except for the runs of the sites that a list names as unknown. None lacks an outcome, a round or a notice that an earlier one had. No plan returns to a superseded dataset |
| `requests` | A server confirms a request only once it and a site hold it. A confirmed cancellation stops the run, which can succeed only if the reply showed the final round as committed |
| `copies` | Only a run's own servers store it. A confirmed request is at a server and both sites, or at all its servers and one site. When a new membership first applies, each request has as many copies among its new holders as it had before, less one for a leaving server that was dead or had lost its ledger. A site needs a copy of `servers.toml` only if `change-servers` named it, and faults kept it from every server that had a newer list |
| `exports` | Every export equals its reference and has every delivered release, with the newest labels; after the loss of a mirror, once the researcher has repeated the requests that the error names. A result may be missing only if a fault has destroyed both copies of it or its dataset, and a removal or a withdrawal forbids computing it again; the export must name it. A refused release must name such a loss or an erasure that preceded it. No file of a removed or unlisted run or dataset remains |
| `atlases` | For that cluster, with the checks of promises 1, 2 and 5, flushes and processes. Every atlas ends, with or without its client. Every site's export and the researcher's map equal their references, also while runs are unfinished. No status lacks a confirmed submit, update or cancellation. After the last fault, every export is unchanged, and no file of a removed atlas's runs or alignments remains |
| `storage` | `fedmatch check` reports a damaged copy, and the site repairs it within 60 s. `backup` fails only to name files whose two copies a fault has destroyed or reverted and that have not been repaired since, and every backup can be restored |
| `withdrawals` | After `site withdraw`, the site sends no array or release of the dataset, and exports none of the donor's cells. The other cells keep their matches. Only a restore without the mirror may undo a withdrawal, and only an unconfirmed one whose command exited with 3. A restored site may wait for `confirm-withdrawals` only if two servers have restarted or were lost too, at most 30 s before it, and no two of its servers can vouch |
| `workers` | A remote worker receives no name of a donor or cell, and writes no file. After `site withdraw` it reads nothing of the dataset, and its process is replaced within 15 s of the command or of its own fault. Its faults delay no step beyond the round deadline, and it joins again |
| `stalls` | Within the round deadline and 4 s, work on a frozen server or hung shard moves to a working one; without one, the status names the node. A shard without memory gets at most two attempts at a solve. Every pause names a node |
| `privacy` | Promise 5: no array has the size of the cells, floating-point values or a column of indices. The audit log lists every message, catalog, release and removal, and both copies of an entry are flushed before its message leaves |

`test_site_defects.py` also requires that a site sends the same bytes after its cells have been shuffled and renamed,
which excludes an index in any encoding.

The faults stay within the [fault model](../docs/guarantees.md#the-fault-model). A loss of disks waits if, together with the faults that
ended under 10 s earlier, it could take every confirming copy of a write. `tests/faults/fault_model.py` has the rule; it changes
no fault's kind, order or duration.

## Planted defects

`--defect` changes the nodes, to show that the check can fail. Each command exits with 1.

```sh
make faults ARGS='--only burst --faults 5 --sites 4 --concurrency 12 --defect ignore-cancellations'
make faults ARGS='--only burst --faults 5 --sites 4 --concurrency 12 --defect confirm-without-site'
make faults ARGS='--only membership --faults 3 --kind replaced-server-without-sites --defect skip-record-copies'
make faults ARGS='--only catch-up --faults 7 --seed 1 --defect trust-disks --defect trust-one-server'
make faults ARGS='--only workers --faults 3 --kind withdrawal-during-worker-fault --defect keep-worker-memory'
make faults ARGS='--only volumes --faults 8 --seed 2 --defect skip-result-flushes --defect ignore-full-volumes'
```
