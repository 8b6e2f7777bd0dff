# A site that had found both copies of a result corrupt did not replay it

- **Found by** a review of the losses that the fault check accepts.
- **Symptom.** The result stayed lost until somebody exported it. An upgrade, a withdrawal or the partner's removal of the
  run in that time made the loss final, and every backup lacked the result.
- **Cause.** The scrubber only logged the loss, and a start replays only results without any file.
- **Fix.** The scrubber queues the replay. Unlike an export, it deletes nothing: the replay overwrites the corrupt copies.
- **Test.** `test_corrupt_result_is_replayed_before_any_export` in `tests/faults/test_excused_losses.py`.
