# `check` as root passes a site that cannot read its policy

**PROMISE,** minor. **Plain use:** root follows step 4 of docs/deployment.md, and copies `policy.template.toml` to `policy.toml`.

**Promises.** A node's commands work as root or as the service's user, and `check` tests the policy.

**Steps.** The template has mode 0600, so the site's user cannot read root's copy, and the site publishes nothing. The
researcher's `check` reports that. At the site, root's `check` prints "policy: publishes blood" and exits with 0. It
only warns that the servers have not confirmed the last edit.

**Cause.** `_check_policy` (`deploy/diagnosis.py`) reads with the caller's rights. No check compares a file's owner with that of
the node directory, which `register_node_owner` knows.

**Control.** If the file belongs to the site's user, the site publishes its dataset.

**Fix.** As root, report each file of the three directories that the node directory's owner cannot read.
