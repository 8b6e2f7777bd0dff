# A list while a hospital is offline

## Problem

One site is offline, and the servers restart one after another. No server has then pulled that site, so `run list` exited with 3 for every
researcher, `--json` printed nothing, and no run's name could be used. Among 100 sites, one is always offline.

A complete list is impossible in general. Two absent sites and one server confirm a submit, and that server returns with an older
snapshot. With one absent site, all servers and that site confirm it, and the servers revert before the partner has pulled one of them.
The running nodes are then in the state of a history without that run.

## Options

| Option | Verdict |
|---|---|
| Keep exit code 3, and print what was found | The state before. No program can use such a list, and nothing says which rows are exact |
| Skip the sites whose policy does not list the researcher | Unsafe. The servers' copy of an absent site's policy may be outdated, and a refused run exists whatever the policy says |
| A restarted server inherits its level: the partner pulls the other two after its start, and it pulls the partner | Not built, and not modelled. It would make the list complete for one absent site, but not for two, so the last option is needed anyway. It also needs fresh catalogs by the same route |
| **Return the pairs that have their quorum, and name a site of each other pair** | Chosen. No quorum changes: the rule already applied to each pair, and only its first failure was reported |

## What happens to the runs of an unknown site

My first plan was to omit them all. A researcher's script would then miss runs that the servers do know, with only a warning. Their own
runs are therefore read one by one like a status, which succeeds for those that quote the sites' epochs, and otherwise refuses the list as before.

Treating the runs of other researchers in the same way brought the problem back. Halfway through a rolling restart, one server still
has the absent site's catalog and lists them, so under an open policy everybody's list was refused. They are omitted.

A name or a prefix without a match would have been called unknown. It exits with 3 instead.

## Evidence

With real processes, four sites and three servers:

| State | New runs | `run list` |
|---|---|---|
| A site is offline, and one server has restarted | | Complete |
| Two or three have | Succeed | Exit code 0, with that site named |
| A server is down, and both sites of a pair have restarted | Succeed | Exit code 0, with both named, and with their new run |
| Then every other node has, one after another | Succeed | Exit code 3: no site can vouch for the names of the sites that the dead server knows |

The simulator's checker and the fault check excuse a missing run only if the list names one of its sites. With 100 servers and 400 sites,
the client needs up to 1.8 s to evaluate the 6,082 groups of servers.
