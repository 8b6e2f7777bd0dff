# A `restore` that was killed in its last step could not be repeated

- **Found by** an independent test of restores.
- **Symptom.** The repetition was refused as "not empty", and an unredacted dataset stayed in the mirror.
- **Cause.** The marker of an incomplete restore was deleted before the erasures.
- **Fix.** The erasures come first, then `node.toml`. The marker is renamed instead of deleted, and allows a
  repetition until the node has served.
- **Test.** `test_restore_that_is_interrupted_in_its_erasures_can_be_repeated` in `tests/deploy/test_backup_losses.py`.
- **A fault of this fix,** from its independent test: a repetition replaced an edited `node.toml`. It now keeps it; see
  `tests/deploy/test_restored_copies.py`.
