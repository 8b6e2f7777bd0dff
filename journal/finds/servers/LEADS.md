# Servers, lists and visibility since release 0.5.0

The results are from commit 8215de1b, unless another is named.

## Finds

- [A server with an empty disk hides the runs of an absent or retired site](empty_server_hides_runs.md)
- [One site's failed disk blocks the atlases of all other sites](outdated_catalog_blocks_other_atlases.md)

Both scripts pass after commits 3e682005 and 1f66dcad. Six submits and updates of atlases that do or do not select the failed
site are then refused or accepted as expected.

## Covered

| Check | Result |
|---|---|
| `make faults ARGS='--only burst --faults 80 --seed 7311 --sites 6 --shards 3 --concurrency 12'`, once | No violation in 532 runs. The other six clusters were not run |
| `compare_outages.py`: 15 calls in 6 states, with both releases | The first find, and the first two leads |
| The same calls with a hung and with a dead server, while all sites serve | All answer within about a second |
| 432 plans, records and statuses while a site restarts, edits its policy or flushes slowly | No error |
| `check_lists.py`: 360 random queries on five servers, with removals, an edit, an absent site and an absent server | All equal the model, apart from the runs that a warning excludes |
| `check_lists.py`: 32 equal releases from 16 threads | All delivered |
| `check_mixed_releases.py`: both releases' clients after each of three steps of an upgrade | Submits, cancellations, lists, names, reports and releases follow the manual |

The changed tests of `tests/server`, `tests/replication` and `tests/transport` that were read are as strict as before, and the
test of a cancellation while both sites die is stricter. The changed tests of atlases were not read.

## Leads

- At commit 1f66dcad, `Client._list_all_datasets` no longer calls `read_catalogs`. With a hung server, it reads the catalogs in
  4.0 s instead of 0.5 s, and an atlas's submit takes 5.2 s. The test calls `read_catalogs` directly, and so still passes.
- With one server down, the researcher's own `run report` exits with 3 for every run with an absent or retired site, and
  so does a colleague's `run status`. Release 0.5.0 answered while a site and a server were down. The section on
  visibility states the new rule, but the table in docs/replication.md still says "Yes" for that status.
- The message for that case does not name the site's return, or its retirement, as what matters.
- A site that stops for good while its catalog is marked as outdated appears to hide its runs' reports for ever, also after
  its retirement, with a message about its audit log. Read in `server/reads.py`, not run.
- With more than three servers, `read_sites` fails if any server that it tries is down while a site is absent, also one
  that would not hold the run. It also stops after three replies, and so can miss an edit at a fourth server. Not run.
- A delivery goes on after its request has left the `ReleaseGate` at 45 s, so the gate does not bound slow deliveries. Not run.
- Not run: the limit of connections, the admission by summary size, oversized messages and slow links.
