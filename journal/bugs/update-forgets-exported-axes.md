# An update of a paused atlas replaced its exported axes

- **Found by** an independent test of atlases.
- **Symptom.** `axis_shift` was NaN and the cells moved by over 1, although three datasets were unchanged.
- **Cause.** The client named only a succeeded version as the reference, but a site exports axes as soon as it has them.
- **Fix.** Each summary has the positions of the newest earlier version whose alignment its site holds, and the shard
  uses those of the newest version that any summary names.
- **Tests.** `tests/atlas/test_pinned_inputs.py`, and `test_update_follows_only_the_newest_version_that_a_site_holds` in
  `tests/atlas/test_alignment.py`.
- **Cost.** The summary gains `reference_version`, so an alignment waits until all its sites are upgraded.
