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

A site whose clock jumps ahead by more than the period removes its runs early. The records' times come from other machines, so no
monotonic clock can replace it.
