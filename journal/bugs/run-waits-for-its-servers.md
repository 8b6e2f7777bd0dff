# A run waits while its three servers are down

- **Found by** a review of the documented limits. It is open.
- **Symptom.** With more than three servers, the run makes no progress, however many others work.
- **Test.** `test_run_ends_while_its_three_servers_are_down` in `tests/simulator/cluster/test_membership.py`, an `xfail`.

## Why a fourth server must not take over

Let S4 drive a run of the servers S1 to S3 with its two sites, because neither site reaches those three.

1. The sites cannot tell stopped servers from a partition. So S1 to S3 may be running at level 1, where they are a read quorum.
   They report the run as queued after S4 has reported its success.
2. Forbidding that quorum does not suffice. S4 and both sites confirm a cancellation. Both sites revert to snapshots, S1 to S3
   return, and the sites pull them. All five holders are at level 2, none has the cancellation, and the run succeeds, although
   S4 still has its copy. The rule promises the opposite while one confirming copy survives.

To prevent the second case, a restarted site would have to pull every server that could have taken over, which is every server.
One stopped server would then delay the runs of all restarted pairs of sites, instead of three stopped ones delaying their own.
Recording the substitute in the run's record does not help, because the snapshots lack that entry too.

The safe way to move the run is a change of servers, whose signed list every node verifies and which resets the levels:
`fedmatch cluster change-servers --remove`.
