# `check` as root passed a site that could not read its policy

- **Found by** an independent test of operations.
- **Symptom.** After root had copied the template to `policy.toml`, the site published nothing, and `check` exited with 0.
- **Cause.** It read with the caller's rights.
- **Fix.** As root, it fails each TOML and PEM file that the node directory's owner cannot read by its mode.
- **Tests.** `test_check_names_a_policy_that_only_root_can_read` in `tests/deploy/test_commands_as_root.py`.
- **Cost.** Access that only an ACL grants is reported too.
