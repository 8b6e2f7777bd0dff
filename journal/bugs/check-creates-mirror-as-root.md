# Root's `check` recreated a missing mirror with root as its owner

- **Found by** an independent test of commands run as root.
- **Symptom.** Below a parent that root owns, the new mirror belonged to root, with mode 0700.
- **Cause.** A new directory got only the owner of its parent.
- **Fix.** `check` gives the directories that it creates the owner of the node directory.
- **The other commands,** found by an independent test of `backup`, still created it as root's. Loading `node.toml` now registers the
  data and mirror directories, so whichever command creates one gives it that owner, and `check` needs no code of its own.
- **Test.** `test_mirror_that_root_recreates_belongs_to_the_owner_of_the_node` in `tests/deploy/test_storage_check.py`, and
  `test_any_write_of_root_to_a_missing_mirror_gives_it_the_owner_of_the_node`.
