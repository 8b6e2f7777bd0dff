# A client of 0.3.0 accepted a status without a read quorum

- **Found by** following a lead of an independent test of upgrades.
- **Symptom.** After one site and one server had lost their disks, that site and the two other servers were its witnesses. A
  request that only the absent site still held would be missing.
- **Cause.** That client counts any three of five nodes. Only [its writes](earlier-release-weakens-quorums.md) were adapted.
- **Fix.** A server names a site to such a client only if it and the sites that have replied are a read quorum.
- **Test.** `test_majority_of_an_earlier_client_is_a_read_quorum` in `tests/simulator/cluster/test_mixed_releases.py`.

The pause of runs after a site and the only upgraded server restart, with another server down, stays, and has an `xfail` in that
file. Only the server of 0.3.0 could complete the read quorum, and it cannot tell an intact disk from a snapshot.
