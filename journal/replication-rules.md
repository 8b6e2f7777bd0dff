# The special cases of replication in 0.5.0

[Replication](../docs/replication.md) has the quorums. This entry has the complete rules, with each special case. Their reasons are in
[the levels](catch-up-levels.md), [statuses](status-quorum.md), [partial lists](partial-lists.md), [atlases](atlas-quorums.md),
[publication](publication.md) and [placement](scale-placement.md).

## Run records

| Addition | Author | Effect |
|---|---|---|
| Cancellation, removal | The run's researcher, signed | Stops the work; deletes the results |
| Notice | A site, signed | Its steward has removed the run or [withdrawn a donor](../docs/governance.md). An unfinished run fails. A succeeded one is never replayed, and its status has a `notice` |
| Delivery | The receiving site | The request's digest and the time of a stored release, so that the site notices a lost or outdated copy. A server and both sites hold it before the release is confirmed. The receiver sends it to the other servers, and nobody pulls for it |

| Outcome stage | Stored by | Meaning |
|---|---|---|
| decided | protein site | It keeps the first proposal: success, cancellation, refusal or failure |
| copied | RNA site | The outcome survives the loss of either site's disk |
| settled | protein site, then the servers | Both sites can export. Only now is the outcome reported |

In a merge the higher stage wins. Of two settled outcomes, which only the [loss of every copy](../docs/guarantees.md#the-fault-model) can cause, the
earlier one does.

Each ledger numbers its changes, and a peer pulls those after its cursor: on connect, when the other side announces a
request, an addition or a settled outcome, and at random intervals of up to 30 s, or 10 s times the number of servers. With more than three servers, a [watched](../docs/architecture.md#scheduling) link is pulled within 10 s. A cursor names the opening of the ledger that issued it, so it
stays correct when either side is restored from a backup. If a server's call caused the change, a site sends the record
with its announcement, which saves the pull.

With both sites online, a cancellation passes through the three stages. If a site is absent, the client sends it to all the
run's servers. Each one stores it, also at the other site, and says whether its record has neither the final commit nor an outcome. If all say so, the
client sends it again, and the servers settle it.

That is safe because a success needs a final commit, which a server stores before the sites finish, and no server
finishes a run whose cancellation it holds. The protein site may hold a failure or a refusal that no server knows; the RNA
site copies that as `cancelled`. The replies must also be [those of a status](../docs/replication.md#the-catch-up-rule), which
would show an earlier outcome. Without either site, no cancellation is confirmed.

Sites, servers and shards tell each other their protocol and algorithm versions, and compute rounds together only if both
are equal. Records and outcomes also pass to and from the previous release, so runs stay visible and can be cancelled during an
[upgrade](../docs/upgrading.md). An older node drops the record fields that it does not know; the merge restores them from any
complete copy.

## Placement

A run's record has up to five **holders**: its two sites and three servers. With three servers or fewer, every server
holds every run. With more, each server has 64 points on a hash ring, and a run's servers are the first three that follow
the first 8 characters of its id. No other server drives the run or receives its changes. The holders of a site's withdrawals
are the three servers that follow the SHA-256 of its name.

The server that receives a submit names the run's ready server with the fewest unfinished runs as its preferred
[owner](../docs/architecture.md#scheduling). With more than three servers, the client first asks the three for that number.
`run list` asks all servers and merges their replies. It orders the runs by a **logical time**: the receiving server's
clock, which with up to three servers is raised above that of every earlier run. `submitted_at` is the clock's own time.

A client draws a run's id so that a server which has just answered it is among the three. If all three fail later, the
run waits, with its record at both sites, until one returns or the operator removes them. Its status and `run list` exit
with 3 meanwhile. With a tenth of the servers down, that affects 0.1% of the unfinished runs.

Besides runs, the ledger stores any record type that has a key, a merge function and a placement key (`protocol/typed_records.py`).
Withdrawals and restrictions are such types. A change of servers copies all of them in pages.

## Reads and writes

A server stores a write first and then sends it to the sites. For a read, it merges its record with theirs and writes the
result back. Only a reply to a message that followed the request counts, never a recent heartbeat. A status that waits for
the run's end thus uses the replies that settle the outcome. A write with one site is sent twice, and is not
confirmed if a server has restarted in between. Without a quorum, the command exits with 3 and names the missing nodes.

## Statuses

The rule for a status covers its rounds, outcome, cancellation and notices. It also applies to list entries, records and the
replies to writes, so a removal or a repeated submit can be stored and still exit with 3. The first submit of a plan reads nothing.

Each server's reply names the sites that it knows to hold its progress, from their replies or the cursors of their pulls. If the
replies show no quorum, the client asks again, which copies the progress through the sites. A server omits a commit that its process
has made until it knows of a site's copy.

The table applies to the runs that were planned before the restarts, to those of atlases, and to lists. Any other run quotes
its sites' current epochs, and so needs only them and one server.

| Absent | Restarted since | Submit | Status, list, removal | Rounds, releases |
|---|---|---|---|---|
| One of three servers | Servers only, one site only, or servers and then one site | Yes | Yes | Yes |
| One of three servers | One site, and then one server | Yes | No | Yes |
| Two of three servers | No site | Yes | Yes | Yes |
| Two of three servers | A site | Yes | No | No |
| Some servers | Both sites, or one site and then all other servers. Also a first start | Yes | No | No |
| One site | One of three servers, or only the other site | Yes | Yes | No |
| One site | Two of three servers, or a server and the other site | Yes | No | No |
| One site and one of three servers | Nothing | No | Status and list | No |
| One site and two of three servers | Anything | No | No | No |
| Both sites | Nothing | No | Status and list, if every server of the consortium answers | No |

A cancellation needs what a removal does. Start the absent node, or [remove](../docs/deployment.md#changing-the-servers) a lost server.
For a site that has left for good, set `retired_sites = ["NAME"]` in each server's `node.toml` and restart the servers. They
then no longer wait for it, and a request that only that site holds is lost. While a server is down, a list can lack a run
of two retired sites that only this server holds. Such a run cannot be cancelled or removed.

## Lists

A complete list needs the nodes of a status for every pair of known sites: those in a server's `sites`, catalogs and records. The servers pass
these names to each other through the sites. If some pairs lack their quorum, as after a rolling restart while a hospital is offline, the list
names one site of each such pair as **unknown**: in a warning, and in `unknown_sites` of the result of `Client.list_runs`.

| Runs | In such a list |
|---|---|
| Without an unknown site | Complete and current |
| The researcher's own with one | Each that a server knows is read like a status. If that fails, the command prints what it has found and exits with 3 |
| Those of others with one | Omitted, because the site's policy may have changed |

The command also exits with 3 if `--site` names an unknown site, if fewer than two other sites remain, or if no site has caught up with all the
servers of some runs. So does a name or prefix that matches none of the researcher's listed runs.

A run is reported as unknown only if all its servers have pulled all known sites
and every other server answers.
While a site and a server are both absent, a list is also refused if one of the site's runs was ending, because the two may
have settled it. It is incomplete, and says so, if every server has lost the catalog of a retired site and another researcher's
run with that site would be in it.

## Atlases

All [atlases](../docs/atlas.md) of a researcher have the same three servers, and each site of a version holds its own part. The levels
follow from the exchanges of parts as a run's do from pulls.

| | Rule |
|---|---|
| A server's level 1 | It has pulled most of the version's sites. Of two, that is both |
| Its level 2 | It has pulled all of them after they had pulled the three servers |
| A submit or a command is stored by | Most of the servers and half of the sites, or three servers and one site. A run between two absent sites needs all the servers |
| A status shows only a version, a command or an end that is held by | The same nodes |
| A status reads | Most of the servers, of which at least half are at level 2; or all servers at level 1. It needs no site |

No two lost disks therefore hide what a reply has shown, nor one with fewer than three servers. The progress of an unfinished
version is what the reachable sites report. A server that has lost the progress of an ended one collects it from the sites again.

Like a list of runs, `atlas list` and the reply that a name is unknown need those levels with every known site. Otherwise the
list warns, and that reply exits with 3. A submit needs them only with most known sites, so that an absent site does not
prevent new atlases. It can miss that the name is taken if two servers have lost that atlas and all its other holders are absent.

## Withdrawals

| Of a withdrawal | 3 servers | 2 servers | 1 server |
|---|---|---|---|
| `site withdraw` is confirmed by | 2 | 2 | 1 |
| After every start, the site sends no data until it has heard from all, or from this many that are complete | 2 | 1 | 1 |

The servers store the dataset's digest and a token that identifies the donor only to the site, in the ledger and in
`withdrawals/` of their node directory. A server is **complete** for a site's withdrawals once its process has received them from
the site, after that had caught up. The site repeats each withdrawal that it has lost, or waits for its
[steward](../docs/backup.md#withdrawals-after-the-backup). While one of three servers is down, restart a site and the other servers one after
another. A site that restarts together with one of them waits for the absent server or its steward, because both might have lost a withdrawal.

A site that was restored or copied needs complete servers, or its steward, unless it has kept its node, data or mirror directory. It
recognises each by its **ctime marker**: `.caught-up` holds the status change time of the file `.anchor`, which no copy
has. Do not edit either file.

## Restrictions

The servers hold these by the rule for withdrawals, in the ledger and in `restrictions/`. Each has a run id or a digest, and no name.

| Restriction | Arises when | A site that has lost it |
|---|---|---|
| Removal | `site remove-run`, `site remove-dataset`. An expired run has only the notice in its record | Repeats it |
| Generation | A dataset name is prepared, unless nothing has changed or the dataset is a withdrawal's successor | Does not publish the old dataset, start a run on it, send its labels and genes or prepare a successor, until the steward repeats `site prepare` |
| Policy edit | The serving site reads a changed, missing or invalid policy. `policy-key.toml` has the edit's number and digest | Publishes and sends nothing, until the steward repeats the edit or runs `site confirm-withdrawals --yes` |
| Directory | Another node directory has served last | Removes nothing through a mirror or data directory outside its own |

**Only the serving process publishes.** An erasing command writes tombstones and waits up to 15 s until most servers hold them. In a
stopped directory, which may be a copy, it exits with 3, and the next start publishes them. With `--publish` the command sends them
itself, but no removal from a directory that is known to be a copy or to have been replaced. The runs get their notices only once the site serves.

A **generation** is a number for each dataset name. A preparation or removal takes one above those that the site and its servers
know, and voids all lower ones, also those of versions that the site has lost. The clock is a lower bound for a site that prepares before it
reaches a server. If that clock is behind, the site withholds or removes the dataset, and the steward has to prepare it again. Each
`--reassign-donors` has a number too, which is stored like a withdrawal.

A generation or an edit is lost with the site's disks if the site has not served since. `fedmatch check` warns of an edit that most
servers lack. A mirror or data directory that is or was outside the serving node directory has that directory's id in `.directory-id`, which the
commands read if the servers cannot tell.

## Catalogs

A site sends a server its catalog once it has applied that server's restrictions.
Each catalog of a site has a higher version than the previous one. A client takes the datasets from a server that the site
answers and has sent its catalog, or else the newest of three servers' catalogs. It filters a list by the newest catalog in any reply. A server shows
the runs of other researchers only by catalogs that it has received since its start, so a list needs, for each pair of sites,
one server that has heard from both. While a site cannot write the audit entry of a changed catalog, lists and the reports of
its runs exit with 3.

## Changes of servers

The **membership** is a list of the servers and their addresses, with a version, signed by the CA. Servers pass it to
their sites and shards, and those pass it back. A client with an older version gets the newer one instead of an answer,
and repeats its request. Each node stores it in `servers.toml`. Until the first change, the servers are those in the
sites' `node.toml`. A site that lists others than most sites do counts for no quorum, and the status of its runs says so.

`fedmatch cluster change-servers` takes three steps:

1. Every server stores a joint membership. A write now needs a quorum with the run's old servers and one with its new
   servers. For reads, they form one group.
2. Each server copies the records and withdrawals that it gains from all servers that have held them. If fewer
   than three servers remain, each copies everything.
3. Every server stores the final membership, whose version directly follows the joint one.

No server deletes the records that it hands over. One that leaves without answering is in no quorum, and does not learn
of the change. At least one server of each membership stores the next, so a client that hears from no site asks them all. Each membership resets
the servers' levels, so the runs of a site that is absent during a change cannot be read until it returns. A server is complete for a site's
withdrawals if it held them before, or has copied them from enough complete servers.
