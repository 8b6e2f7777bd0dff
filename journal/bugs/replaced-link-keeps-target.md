# A withdrawal left the target of a linked result

- **Found by** an independent test of the site's disks.
- **Symptom.** The link was replaced by the redacted result, and its target kept the donor's matches.
- **Cause.** Only a deletion followed links. It also took a missing target for a deleted one.
- **Fix.** Every replacement of a stored file deletes a link's target. A link without a target stays and fails the erasure. A
  deletion renames its link first, so that its own kill is told from a missing volume.
- **Tests.** The last three tests in `tests/site/storage/test_former_directories.py`.
- **Cost.** A dangling link has to be deleted by hand.
