# A backup of a generated site directory led to the loss of the site's secret

- **Found by** an independent test of the operator's tools.
- **Symptom.** The operator backed up `nodes/SITE` of a deployment and later copied it to the host again. All copies of
  the site's secret were replaced.
- **Cause.** `backup` creates the secret of a site that has none yet.
- **Fix.** It creates none in an unused directory inside the output of `cluster deploy`.
- **Test.** `test_backup_adds_no_secret_to_the_directory_that_is_copied_to_a_site` in
  `tests/deploy/test_shared_directories.py`.
