# An export replaced a file whose values the user had edited

- **Cause.** The export and `match` judged an existing file by the names of its fields. Corrected labels have the same names.
- **Options.** Never replacing would break every script that exports again after a release. A digest inside the file does not
  fit CSV, and an extended attribute does not exist on every file system.
- **Fix.** The site keeps an empty marker for the digest of each export, and `run.json` has those of `match`. Any other file needs
  `--force`. That deleted both lists of known fields.
- **Cost.** Outputs of 0.4.0 need `--force` once. So do those of a `match` that was killed between its last two renames.
- **Test.** `tests/site/test_export_targets.py`, `tests/deploy/test_match_outputs.py`.
