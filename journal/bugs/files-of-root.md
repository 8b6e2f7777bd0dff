# A command that root ran kept the site from starting

- **Found by** an independent test of the [record of mount points](files-below-mount-point.md).
- **Symptom.** After `sudo fedmatch check`, the service failed with `Permission denied: 'mount-points'`.
- **Cause.** New files have mode 0600 and belonged to their creator. The same held for the locks and repairs of `check` and
  `backup`, and for tombstones, audit segments and datasets.
- **Options.** Refusing root would stop backups that work. Switching to the service's user would lose access to root's output
  directories and sources. Changing the owners at the end would miss a killed command, and the site reads the files earlier.
- **Fix.** A process of root notes the owner of the node directory. Whatever it creates in a directory of that user gets the
  directory's owner and group, before any rename. Outputs elsewhere stay root's.
- **Test.** `tests/deploy/test_commands_as_root.py`.
- **Not covered.** `init` and `restore` cannot know the user of a new node directory. A kill between the creation of a directory,
  a lock or an audit segment and the next system call leaves it to root.
