# A run succeeded with one copy of its result

**Found by** an independent test of a site's storage. The mirror had room for the record but not for the result. The run
succeeded, and the loss of the data directory then lost the result.

**Cause.** The first `Finish` wrote one copy and failed. The retry found an intact copy and skipped the write. A
filter's masks and the donors of a version 1 dataset were treated alike.

**Fix.** Each retry repairs the file and propagates the error, so the run pauses until the mirror has space. A starting
site adds the missing copy of an older result.

**Test.** The first three tests of `tests/site/daemon/test_full_mirror.py`.
