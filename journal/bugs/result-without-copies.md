# A result without an intact copy cannot always be replayed

Found by a review of the documented limits. It stays open: `tests/site/storage/test_known_losses.py`.

A result is a function of both datasets, the filter's masks and the method. Servers and shards store no arrays, and the
partner's result has only the partner's cells. After the loss of both copies, a replay needs all of those inputs.

| Obstacle | State |
|---|---|
| The mirror never got its copy | [Fixed](result-with-one-copy.md) |
| The other disk fails every access | [Fixed](unreadable-disk.md) |
| The dataset is lost too, and its source has a new column | [Fixed](lost-dataset-other-rules.md) |
| The filter's column was edited | Fixed: the node directory has a third copy of the masks (`tests/system/test_filter_recovery.py`) |
| Either site withdrew a donor | No fix: the input was erased on purpose, and a replay would send the donor's data again |
| The partner removed the run | No fix: its steward has ended all releases for that run |
| The algorithm version changed | Not fixed: both sites and a shard would have to run the earlier method and preparation, with the disclosures that the new version removes |

In the last three cases, export exits with 2 and names the backup as the remedy.
