# A slow backup stalls filtered runs and label transfers

**HANG,** for as long as the backup takes. **An ordinary fault:** the backup's destination is slow or hangs. The site's own disks
are healthy.

**Promises.** A node may run during its backup. A waiting run's status names the cause, and a frozen disk stalls no run that other
nodes could complete.

**Steps.** Start `backup` at a serving site, with its output on a frozen volume. Then submit a run with a new filter, and request the
first label transfer of a column.

- The run stays `queued` at 0 rounds, far beyond the round deadline, with the reason "column 'label' is being read". It succeeds once
  the backup has ended.
- The transfer exits with 3 after the round deadline: "reading the cells has stalled".

No message names the backup, so the steward would look for a fault in the site's disks. By the code, the first request for profiles
waits too, and each waiting job blocks the cached ones in its queue.

**Cause.** `write_backup` (`deploy/backup.py`) holds `lock_datasets` during all writes to the destination.
`DatasetSender._lock_store` (`site/storage/sender.py`) waits for that lock to store a filter's masks, and even to write a cache that
it could do without.

**Control.** With the output on a healthy volume, the run and the transfer succeed.

**Repeated** in 2 of 2 runs.

**Fix.** Let the backup exclude only deletions, for example with a shared lock that the writers of columns also take. Skip a cache
whose lock is busy, and name the holder of the lock in the reason.
