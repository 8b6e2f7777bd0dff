# The limits and timeouts of 0.5.0

[Architecture](../docs/architecture.md#scheduling) has the rules that users notice. This entry has all of them in one place.
Their measurements are in [nodes that hang](protocol-stalls.md), [admission](site-admission.md), [fair queues](speed-queues.md),
[overload](server-load.md), [slow servers](slow-servers.md) and [many links](many-links.md).

## Scheduling

- **Ownership.** Sites report the servers that they reach (3 s timeout) and whose ledger works. A run belongs to one of
  its own servers that has the sites' version and a shard that does not hang: the [preferred one](../docs/replication.md#placement),
  or else the first in the rendezvous order of its id. A server whose
  shards have failed a solve three times, or all once, leaves that run to the others for a minute or more.
- **Shards.** A shard works for three servers and tells each whether it is busy for another. The first server of its
  configuration is its home, which may also queue a solve at a busy shard. While none of the three can use it, it works for
  a fourth.
- **Links.** Messages below 32 KiB leave first, then those up to 256 KiB, then the rest. Arrays leave in the order in which
  their runs were admitted, and researchers take turns.
- **Idle links.** With more than three servers, a link is watched while the server owns a run of the site, or holds one that has been
  unfinished for 8 s. Other links have a heartbeat every 15 s, with a timeout of 24 s. A site probes a run's servers at its start and when its
  driver fails. It tells a server that holds none of its unfinished runs of changes of other servers after a minute.
- **Many links.** A site dials at most eight servers at once. While it catches up, a node asks each peer to pull at most once in
  10 ms times the number of servers or sites. Sites that connect together share the server's flushes.
- **Overload.** Requests queue behind heartbeats and rounds. A server with 10,000 unfinished runs refuses a submit by any
  researcher who has 100 of them. A waiting client asks each server at most every 1.5 s once its run makes no progress.
- **Admission.** A server drives at most 8 runs per shard and 48 in all. A site opens at most 32 runs over all servers, and
  fewer if they and their datasets would hold over 384 MiB between steps. One site gets at most two thirds of the first
  limit, and one pair of sites of the second. Other runs stay `queued` and hold no arrays.
- **Full sites.** A run first asks both sites at once. If one is full, it releases the other and then waits at each in the
  order of their names, which excludes a deadlock. A site replies when it has capacity.
- **Order.** A site takes the steps of its researchers in turn, and the oldest run of each first. Cell-level results have
  their own threads of lower priority.
- **Fairness.** Researchers take turns for admission and for shards, and so do the pairs of sites of one researcher. Every
  limit has a reserve of two runs for researchers who have none open. A pair of sites that has none may use one of them.
- **Slow sites.** A pair of sites without an open run may exceed a site's limit, up to four times that limit. A full server
  starts such a run once it has started no other for 2 s, up to 192 runs.
- **Replays.** A site asks for four lost results of each partner at a time. In every queue, a replay follows the runs that are
  submitted up to 10 s after it has entered. A replay that fails goes to the end of the
  queue, with a backoff.

| Timeout | Value | Effect |
|---|---|---|
| A shard is silent | 1.2 s | It gets no work, and its solve also starts on another shard |
| A solve is overdue | A quarter of the round deadline | The same |
| A solve times out | The round deadline, at least 60 s | The shard restarts its process |
| A shard is suspended after a failed solve | 5 s or the time lost, doubling up to 10 minutes | It gets work only if no other shard could take it |
| A server's reply to a client is overdue | 0.5 s, or three times the client's usual latency | The client also asks the next server, and asks this one last for 30 s |
| A client's long poll is silent | 1 s | The client probes the server each second. If that is overdue, or the ledger is slow, the poll is overdue too |
| A server does not answer a site's probe, which follows an announcement, or 0.25 s of silence while it drives a run | 1 s | Until it does, it drives only the runs that no other server can |
| A server's ledger operation is slow | 0.4 s | For 10 s it drives only the runs that no faster server can. It declines a run that it loses for 60 s times the number of such losses |
| A server's ledger operation blocks | 2.5 s | The server gives up its runs and shards until the operation returns |
| A site's disk operation blocks | 10 s, or half the round deadline if that is less | Its runs free their capacity |
| A site's step or result is slow | The round deadline | That run frees its capacity; all runs do if every thread for steps, or for results, is that slow |
| A site's [worker](../docs/workers.md) is silent | 1 s | Its runs move to another |

The two timeouts of a solve grow with the product of the summaries' sizes above 1 MB each, and double for a run whenever
one of its solves is overdue. The time for which a run keeps its capacity at a stalled site doubles likewise. A node that
is merely slow therefore finishes.

## A site's log

One process owns a site's state, and handles requests on its event loop. Run records, checkpoints, admission marks and audit
entries go to one write-ahead log in `log/`, on both disks.

1. A request stages its changes in a transaction, and the outbox (`site/daemon/outbox.py`) authorizes its reply and adds the audit entry.
2. All transactions that wait form a group, which costs one write and one flush on each disk, concurrently. On a slow disk, up to
   eight groups are in flight. Nothing sees a change before both flushes have ended.
3. The outbox reads the policy, the tombstones and the revocations once for the group, and sends what they still allow. An
   edit during the flush therefore leaves an audit entry for a message that was not sent, as a crash can.

After 10 s, at 48 MiB, after 1 s without a commit, and when the site starts or stops, a thread **applies** the log: it copies the
entries to the ledger, to `records/` in the mirror, to `audit/` and to `checkpoints/`, and deletes the segments. A run that has ended by then
needs only its final checkpoint. The ledger is an index, which the site refills from the mirror. At 96 MiB, requests wait for that thread.

Commands read the log and then those files, whether or not the site serves. An erasure overwrites the checkpoints in the log with
zeros. Each frame has its own checksums, so a torn write or one damaged copy hides no other entry.

## What follows each failure

| Failure | What happens | What to do |
|---|---|---|
| A shard dies or is cut off | Another shard repeats the solve: at once if the connection closed, otherwise after 1.2 s of silence | Restart it |
| A shard's solver hangs | After a quarter of the round deadline another shard, or another server, repeats the solve. The shard restarts itself after the [timeout](../docs/architecture.md#scheduling) | Read its log |
| A shard fails its solves, for example without memory | Other shards take its work. After three failures of one solve, or one on every shard, another server tries the run. If none can, the run pauses, names the last shard and retries with a backoff of up to 60 s | Read that shard's log. `fedmatch run resume` retries now |
| A server dies or is cut off | The sites notice within 3 s, and the other servers take its runs. With one server, runs wait | Restart it |
| A site dies or is cut off | Its runs wait and free their capacity. After the round deadline they are `paused` and name the site | Restart it. The runs resume by themselves |
| A disk is full | Runs that need the write pause with the cause. A site also starts with a full or read-only mirror. A server hands its runs to the others | Free space. No restart is needed |
| A disk is frozen or does not respond | A server hands its runs and shards to the others after 2.5 s. A site's runs free their capacity after 10 s and name it. `backup` and `site export` wait, and warn within a minute | Thaw the volume. No restart is needed |
| One of a site's two disks fails every access | Its runs pause. `site export` and reports read the other disk, and `backup` copies it to a new file and exits with 1 | Replace the disk, and restart the site |
| The [imported cells](../docs/cell-store.md#space-and-failures) cannot be read for a while | New filtered runs wait, and releases exit with 3. A reader that uses no CPU time for the round deadline, at least 10 s, is killed | Read the site's log |
| A checkpoint is corrupt | It reads as missing, and the run replays from the last round that both sites hold | Nothing |
| A result is corrupt | Export reads the other copy, and the site repairs the first. If both are corrupt, export fails until a replay, which only a run of the [current algorithm](../docs/upgrading.md#runs-of-an-earlier-algorithm-version) allows | Export again. It exits with 3 and gives the cause of the last failed replay, or with 2 if no replay can succeed |
| A ledger is corrupt | The node renames it to `ledger.sqlite.corrupt-*`, starts an empty one and catches up, a site from its mirror. It verifies each record that it reads, and the whole ledger at its start | Check the disk, then delete the renamed files. If only `site export` reports it, restart the site |
| A node reports a ledger of the next format version, but was never upgraded | The header is corrupt. The node leaves the file unchanged, because it cannot tell this from a downgrade | Stop the node, move `ledger.sqlite*` out of the data directory and start it |
| A dataset is corrupt | Runs and exports read the other copy, and the site repairs the first. If both are corrupt, its runs pause while the site prepares it again from its cells | Nothing, or see [datasets](../docs/governance.md#datasets) |
| A server has an old or empty disk | It [counts for no answer](../docs/replication.md#the-catch-up-rule) until it has merged the sites' records, as after any start | Nothing |
| A site has an old or empty disk | It restores its files and run records from the [mirror](../docs/recovery.md#the-mirror), and catches up with the servers | Nothing |
| A site has lost its mirror too | It also imports and prepares its sources again, and replays each succeeded run with the partner, comparing every version. The partner's audit log lists the repeated releases | [Request its labels and genes again](../docs/results.md#the-stored-result). The site's own audit log is lost |
