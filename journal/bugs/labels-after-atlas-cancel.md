# Labels left, and runs started, after a confirmed `atlas cancel`

- **Found by** an independent test of atlases. The outdated site's case was found by a review of every path against
  every check.
- **Symptom.** A receiver that restarted after a cancellation or a drop requested the labels again, and got them. A site
  with an outdated part also started its runs.
- **Cause.** The sender did not compare a transfer with the atlas's commands. Its own part would not have sufficed,
  because only half of the sites confirm a command.
- **Fix.** A transfer needs an active version that lists it. Before each release of an atlas, and once for each version
  before its runs start or compute, the site merges its part with a read quorum of the atlas's servers.
- **Tests.** `tests/site/daemon/test_egress_table.py`, and
  `test_outdated_site_and_server_start_no_run_of_a_cancelled_atlas` in `tests/simulator/cluster/test_atlas_gates.py`.
- **Cost.** An atlas needs two of its three servers instead of one. Protocol version 6 adds `GetAtlasParts`.
