# Two nodes could serve with one data directory or mirror

- **Found by** an independent reading of the code.
- **Symptom.** A second node started without an error. Two servers would count one ledger twice, two sites would replace
  each other's results, and a restored copy would write to the original's mirror.
- **Cause.** Only the node directory was locked, and only the mirror had an owner.
- **Fix.** A serving node also locks those directories, and a site marks its data directory with its name.
- **Tests.** The last two of `tests/deploy/test_shared_directories.py`.
- **Limit.** A network file system may not share a directory's lock between machines.
