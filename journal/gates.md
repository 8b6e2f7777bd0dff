# One gate for what leaves a site, and one for exports

## Problem

Each path had its own subset of six checks: the policy, withdrawals, removals, cancellations, revocations and the
catch-up. Most ran before a job that can take minutes. Independent tests found nine leaks and wrong exports, and a table
of every path against every check showed six more. Fixing the cells one by one would leave the next path to chance.

## The egress

The outbox derives a message's **origin** from the message itself: a run's record, a release or the catalog. It checks the
origin before and after the flush of the audit entry. A type with content and without an origin is refused, and a test
fails for a type without a row of cases.

A site's own part of an atlas cannot decide, because half of the sites confirm a command.

| Option | Result |
|---|---|
| The site's part, after a catch-up at its start | A connected site whose one server has missed the command still sends |
| The relaying server checks the commands | It is one server, and with more than three it does not hold the atlas |
| A quorum read before every message of a round | Adds a round trip to each step of every run of an atlas |
| **A quorum read before each release, and once for each version and process before its rounds** | Chosen. Later rounds stop when the command reaches either site, as for `run cancel` |

The read returns the site's parts that differ, instead of a verdict. The site merges them and applies its one rule, so the
serving process and the exports share the request.

A summary has left the site when the server uses it. Discarding all summaries after each attempt would repeat up to 100
releases and audit entries whenever one site is late. The server instead asks each site to confirm the summary that it
holds. That passes the same checks and sends no data.

## The exports

`ExportGate` reads three quorums: the site's withdrawals, each run, and the atlas. The earlier quorum read of a run needed
the site to be serving, so a server now returns its levels and the command combines them. A finding, such as a removal,
takes priority over a missing quorum, so nobody is advised to pass `--offline` for a run that is known to be removed.

The first version kept the exemption of local clusters, which it recognised by the servers' directories beside the
site's. The leak's own script then still failed, because its nodes lie side by side and are reverted separately. Only a
cluster whose servers are all stopped is exempt now.

## Costs

With three servers:

| Situation | 0.5.0 | Now |
|---|---|---|
| Two servers are down | An atlas's runs start, and its releases go on | They wait |
| The servers have restarted, and half of an atlas's sites have stayed down since | The other sites go on | They wait, as the atlas's status does |
| A site disconnects after the alignment has been computed | The others get theirs for a minute | They wait for it |
| An export while one server is down, and nothing has restarted | Succeeds | Succeeds |
| An export while one server is down, and another has restarted since the site last served | Succeeds | Needs `--offline` |
| An export after all servers have restarted, while either site of the run has stayed down | Succeeds | Needs `--offline` |
| An upgraded site exports an atlas, or a run of one, with servers of 0.5.0 | | Needs `--offline` |

A hung server used to delay an export by 4 s for each run. It now delays it by 4 s once.

The time of an atlas has not changed measurably. These are four alternating runs of
`python -m benchmarks.atlas --sites 8 --min-cells 5000 --max-cells 5000 --servers 3 --shards 2 --no-kills`, which has 16
runs, on four cores of a busy machine. The map and all exports had the same digest.

| | 0.5.0 | With the gates |
|---|---|---|
| Seconds until the atlas has ended | 8.0, 8.3, 8.5, 7.8 | 7.6, 8.5, 8.4, 7.2 |
| Of those, after the last labels | 0.0, 0.4, 0.0, 0.3 | 0.3, 0.5, 0.4, 0.4 |
| The servers' core-seconds for each run | 0.154, 0.158, 0.170, 0.143 | 0.160, 0.178, 0.176, 0.144 |
| Seconds for all eight exports | 2.9, 2.5, 2.9, 2.4 | 2.2, 2.2, 1.9, 1.8 |

An atlas of 100 sites has not been timed. Each confirmation of the summaries then takes 100 calls and 100 quorum reads.
