# A directory that was linked to another file system took no new files

- **Found by** a reading of the code.
- **Symptom.** With `data/cells` or `data/datasets` as such a link, every preparation and withdrawal failed.
- **Cause.** Staged files were renamed across devices.
- **Fix.** `move_file` copies in that case.
- **Tests.** `test_directory_that_is_linked_to_another_file_system_takes_new_files` in
  `tests/site/storage/test_former_directories.py`.
- **Cost.** None.
