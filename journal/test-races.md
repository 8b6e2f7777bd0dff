# Tests that raced a real run, and faults outside the model

## Races

CI failed twice because a test assumed that it is faster than a run. A review named three more.

| Test | Race | Now |
|---|---|---|
| Three servers share a burst | The balancer counts unfinished runs, and the test counted all. With submits 0.7 s apart, one server got 18 against a limit of 16 | A site holds every reply to a step during the burst. The limit is still 16 |
| A kill in mid-run | The shard was resumed for 3 ms at a time | A site holds the `Accept` of round 1, so the kill comes after exactly one commit |
| The 103 doctored records | They shared one real-time experiment, which had to hit each role within 0.5 s of a step | They edit a stored record of 170 KB. The live experiment is a test of its own, and its first three faults hit a node at a held message |

Suspending the shard instead of holding replies would have changed the first test: after 1.2 s its servers are no longer ready,
and the balancer skips them. A record that each test session writes again would need no upkeep, but one unlucky experiment
then failed all 103 tests. The stored one has to be written again when the recorder changes, which takes one command.

The helper that completes a run in the catch-up tests accepted a failed run, and now requires success.

## Staying within the fault model

With seeds 23 and 307, overlapping faults destroyed every copy of a run or an outcome, and the check failed for a loss that no
system survives.

| Option | Result |
|---|---|
| Excuse such runs in the checker | It would also excuse a product that copies too slowly or not at all |
| Read all ledgers before each loss of a disk | Exact, but it reads 17 ledgers of thousands of records for each fault, and asks the product whether it is safe |
| Never let both sites and a server lose disks within 30 s | About a quarter of the faults lose a disk, so most of them would wait. It also removes cases that the product must survive |
| **Defer a loss only if it could take the last confirming copy** | Chosen. The rule reads the schedule alone. A server without a fault counts as holding a copy, and a node has 10 s after its fault to catch up, so a product that is slower still fails the check |

## A steward who heard only of paused runs

Seed 811 ended with 65 violations, all of one site. It was restored without its mirror 90 s before the last fault, while two of its
servers restarted, so it waited for `site confirm-withdrawals`, as documented. The workload's steward ran that command only when
a run had paused for it. The site was one of the least popular and got no further run, so its 17 exports and its partner's 16 replays
were refused until the collector gave up.

Excusing those exports would have left the site's results unchecked. During the final exports, the steward now also reads the servers'
overviews. The two checks that decide whether a site may wait for its steward apply to that confirmation too; on the record of seed 811, both accept it.

Seed 1217 met the same wait inside a scenario. The steward had edited a source, and `site prepare` was refused until the scenario's time expired.
When the site later lost both disks, it could not import the changed source, so a release was refused and a backup lacked the annotations, both as
documented. The scenario now completes its import, and confirms the withdrawals if that needs it.

## A list that was one run short

Seed 1217 also found a fault of the product: two lists had 149 of the 150 requested runs, although hundreds of older ones existed. The client
reads a status again if no quorum is known to hold it, and dropped a run that had been removed in between. A short list means that there are no older
runs, so a search by name or filter would have ended there. The client now replaces such a run with the next older one.
