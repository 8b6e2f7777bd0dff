# The catch-up rule for atlases

## Problem

An atlas's status accepted any three servers, whatever their disks. A cancellation that two servers and the sites had confirmed
was hidden once both servers were restored and the sites were down. Two servers also sufficed once they had heard from every site,
although such a site could have been restored too. And a status showed whatever one server held. Runs survive all three cases.

## Options

| Option | Result |
|---|---|
| The rule of runs, with all sites in the place of two | One absent site and a restart of two servers block every command, also `update --drop` of that site. With 100 sites, that is the usual state after an upgrade |
| The same, with the write by one server and all sites | Unsafe for a list: a site outside the atlas reaches level 2 without holding anything |
| Send the parts in the pages of runs, and use the runs' levels | A part that a site cannot store would stop the catch-up of its runs |
| "One site" becomes half of the sites, and "both sites" most, at both levels | Unsafe at level 2. After a write by three servers and one site, two restored servers reach it through sites that had pulled the third before the write |
| **The same, but level 2 needs all sites** | Chosen. With two sites, the levels are those of a run |

Most servers are in every write quorum, so a site needs no level. It only reports the servers whose parts it has stored, and the server
puts that into a second `PullHistory`. The price is that a status needs two of three servers, where a run's can do with one and both sites.
In return, it needs no site.

A status of one atlas needs only that version's sites, although a lost update may have others: every update first supersedes the
version, at a write quorum of the old sites. Only an unknown name needs all known sites. For a submit that would let any absent site
block all new atlases after a restart, so it needs most of them. No rule can give both, because the absent site may have the last copy.

## The end of a version

The final progress is stored by the servers, and a site must not learn the failures of other pairs. Two restored servers could therefore
report `paused` after `succeeded`, if a site was absent. The record now has a flag, which the parts carry. A server that has the flag
without the progress causes a refusal instead of an earlier state.

## Checks

`tests/simulator/cluster/test_atlas_quorums.py` has each case, and restores two nodes of each smallest write quorum.
Six random schedules of that kind had missed both of two planted bugs, and took longer. The random schedule now also requires that no status goes back, where it compared them only with commands.
