# A site's disk

## Problem

A result takes 1.2 bytes for each cell on each disk, so 300 runs a minute at 30 million cells write 1.3 TB an hour. Nothing deleted
a result but a command. A superseded dataset stayed as well, with 180 bytes a cell, and each withdrawal rewrote it.

## Options

| Option | Verdict |
|---|---|
| A quota that evicts the oldest results | Rejected. One researcher's burst would delete another's results, and nobody could say until when one stays |
| Delete the file, and replay the run on demand | Rejected. A replay needs the partner, its dataset and the same algorithm, and the site replays a missing result at once |
| A new state `expired`, with its own tombstone and notice | Rejected. Backups, restores, the servers and the partner would each need a second case |
| Remove the run as its steward would (chosen) | The tombstone already stops replays, survives every restore, is audited and tells the partner |

`retention_days` is `inf` by default, because TOML has no null and 0 could be read as "at once". The period starts again with each release.

## What must not expire

- A run of any stored version of an atlas, because each version can be exported. If an atlas's record is damaged, nothing expires.
- Anything at a site that has not caught up: it may lack the atlas, or the run that needs a superseded dataset. A command cannot know
  that, so only a serving site removes, and a dataset only after it has pulled every server.

## Clocks

Release 0.5.0 compared one reading of the site's clock with one of a server's, so either could delete a new result.

| Option | Verdict |
|---|---|
| Count the period on the monotonic clock | Rejected. It stands still while the site is down, and its sum would have to be stored and backed up |
| Skip a pass after the wall clock has stepped | Rejected. It misses a clock that is wrong from the boot on, and a machine that resumes steps rightly |
| A second time in each delivery of the run's record | Rejected. Every repeated release would be replicated to five nodes, and a server of 0.5.0 drops the field |
| Two clocks at each end of the period (chosen) | The start is the later of the record's time and the result's modification time. The end is the earlier of the site's time and the servers' median |

A release sets the modification time to the later of the site's and the servers' time, and a redaction keeps it. A site that is
put back from a snapshot has the snapshot's times, so it misses the repeated and the sent releases that followed. Machines that
share one wrong source of time count as one clock.

A superseded dataset needs no wall clock: it goes when two consecutive passes have found it superseded.
