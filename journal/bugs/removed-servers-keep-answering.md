# Removed servers that kept running gave old answers

- **Found by** a review of the documented limits.
- **Symptom.** A run's three servers were removed while they were cut off. A client with the old list then saw the
  succeeded run as queued, and a later run as unknown, even if it could reach the other servers.
- **Cause.** All of a run's servers are a read quorum without a site, and none of them knew of the change.
- **Fix.** A change needs one current server, so at least one server of each membership knows its successor. Before it
  returns an answer that no site has confirmed, the client asks all the other servers, and so learns the new list.
- **Test.** `test_removed_servers_that_keep_running_give_no_outdated_answer` in `tests/simulator/cluster/test_membership.py`.
- **Cost.** With more than three servers and one of them down, the status of a run whose sites are both down exits with
  3, and so does that of an unknown id.

Two cases stay open, each with an `xfail` in that file.

| Case | Why |
|---|---|
| Most of a run's servers are removed while they keep running and reach one of its sites. Their clients miss later submits and removals | That side cannot tell this from the failure of one server and one site, in which it must answer. The operator cannot tell it from the loss of those servers, after which a removal must work |
| A node whose servers were all removed during its absence needs a new `servers.toml` | Sites and clients accept no connection, and such a node has no address that answers. A removed server that has stored the change passes it on while it runs. Refusing a change while any node is absent would keep a dead server for ever |
