# A mirror that was mounted late stayed outdated

**Found by** an independent test of a site's storage. The real mirror kept an old release for up to a day, and the loss
of the data directory undid a correction.

**Cause.** The scrubber looked for changed timestamps, and a mount changes none.

**Fix.** A change of a root's device or inode queues all files of its store.

**Test.** The last test of `tests/site/daemon/test_scrubber.py`.

A site that knows its volume [does not start without it](files-below-mount-point.md).
