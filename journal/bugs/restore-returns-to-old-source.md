# A restored site released labels from a source that had been replaced

- **Found by** an independent test of restores.
- **Symptom.** Corrected labels were prepared from a new file under the same name. After a restore without the mirror, a
  repeated transfer replaced the partner's corrected labels with the old ones.
- **Cause.** A digest covers no annotation, and an equal digest kept the registration's key, so the servers held no
  supersession. Releases did not look at supersessions either.
- **Fix.** Another source path, sample sheet or source option gives a new key, and the servers hold the earlier keys as
  superseded. A superseded current registration sends no release and gets no automatic successor. Datasets are ordered
  by their first key, so that a request without dataset names keeps its source.
- **Test.** `test_restored_site_releases_nothing_from_a_replaced_source` in `tests/server/test_restrictions.py`, and
  `tests/site/daemon/test_superseded_registration.py`.
- **Cost.** After such a restore, releases wait for `site prepare`, also if the source had only moved.

An independent test of the fix found [a gap after a withdrawal](withdrawal-hides-supersession.md).
