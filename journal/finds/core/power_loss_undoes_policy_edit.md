# A power loss undoes a policy edit that the servers hold

**LEAK. An ordinary fault:** a site loses power before the kernel has written the edited `policy.toml`, which takes about 30 s.

**Promises.** Whatever the policy does not list is forbidden, and a researcher sees only the runs for which the policies list
them. The servers hold the number of a site's last policy edit, so that a site withholds everything after a lost one
(docs/replication.md#restrictions). The stated exception, a site that has not served since its edit, does not apply.

**Steps.**

1. On XFS, the steward appends a `[dataset.blood]` table with `cat >> policy.toml`. It unlists a researcher and forbids all genes.
2. The serving site applies and audits the edit. That researcher's `run status` exits with 6, and `check` has no warning of an
   unconfirmed edit.
3. The site loses power and starts again. The file has its earlier content.
4. The unlisted researcher's `run status` exits with 0, `run impute-genes` delivers the forbidden gene, and `check` exits with 0.

On ext4 with its default options, the same follows an edit that overwrites the file in place (`--in-place`). There, an append
leaves zeros at the end of the file, which forbids everything. On btrfs, a separate test of the file system also lost a rewrite
with `>` or `cp`.

**Cause.** `RestrictionTracker._compare_policy` (`site/daemon/restrictions.py`) flushes `policy-key.toml` and publishes the edit's
number, but nothing flushes `policy.toml`. After the restart, the key is the newest one and the policy's digest differs from it,
so the earlier policy is numbered as a new edit.

**Control.** With a kill in place of the power loss, both commands exit with 6.

**Repeated** in 3 of 3 runs.

**Fix.** Flush the descriptor from which the policy was read, and its directory, before an edit is applied, numbered or
confirmed by `check`.
