# Only the serving process publishes, and names have generations

## Who may publish an erasure

In 0.4.0 every command sent its erasure to the servers. A trial in a copy erased a donor at the real site, and a removal on a replaced
machine was repeated by its successor. Keys for the directory that had served last caught most cases, but not a copy that had yet to serve.

Nothing in a directory shows that it is not a copy, but the lock of a serving process shows that it is the site. The command therefore
writes tombstones and waits for that process. A stopped site needs the steward's declaration, `--publish`.

- Publishing every run's tombstone would send a key for each run that a researcher removes, in a message that repeats all earlier ones.
  The site publishes only those whose record has no researcher's removal.
- The removals' check of a shared mirror cannot apply to withdrawals: a restored site repeats those before it has served. A withdrawal is
  refused only while another directory's process holds the mirror's lock.

## Generations

A key named one registration by its time. A site could not name versions that it had lost, and derived from its history which of its
predecessors a backup could rebuild. Both failed after two restores.

| Option | Result |
|---|---|
| A counter | A site that has lost everything prepares before it serves, often without a server. It would start at 1, and be withheld or removed |
| The clock | A step back voids the newer dataset |
| **The larger of the clock and the highest known number plus 1** | Wrong only with a clock that is behind, no server and lost directories together, and then costs a preparation |

A withdrawal's successor keeps its generation, so a restored site can rebuild it. The removal of one digest does not take a new
generation: a later successor with an old generation could have that digest again. Keys of 0.4.0 still match only their own time, because
its times need not be ordered.

## Exports without servers

A volume snapshot looks like an intact disk, so the refusal applies to every site. One answering server of three may lack the withdrawal,
so most are needed. A local cluster is exempt: a snapshot of its directory reverts the servers too, and `cluster down` followed by an export is its normal use.
