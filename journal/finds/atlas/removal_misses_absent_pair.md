# A confirmed `atlas remove` leaves the run of two absent sites

- **Kind.** LEAK with two servers down, and LOSS with `--lost-disks`. Release 0.5.0 has the loss too.
- **Promise.** docs/atlas.md#commands: `remove` deletes the atlas with the runs of all its versions. docs/guarantees.md: an
  atlas's commands have three copies, and docs/replication.md#atlases: no two lost disks hide what a reply has shown.
- **Steps.** An atlas of four sites succeeds. `protein-2` and `rna-2` are paused, and `server-3` is down. `atlas remove`
  exits with 0. The other two servers go down, and the three absent nodes return. Both sites learn of the removal, and
  `site atlases` lists nothing. `run impute-genes` on their run still delivers genes, and `site export --offline` succeeds.
  If the two servers return with empty disks, the run stays for good: the atlas is unknown to `atlas status`, and the
  release and a plain `site export` exit with 0.
- **Cause.** A site stores only the commands for its own runs, so those of the absent pair exist at two servers alone.
  `_describe_missing_copies` in `atlas/servers.py` requires all servers in that case, but derives `has_absent_pair` from
  `record.runs`, which is empty in the addition of a command. The sites and `ExportGate._check_atlas_of_run` act on the run
  commands and not on the version's `remove`, and `_replicate_history` does not sign them again. The run commands of a
  cancellation and of an update take the same path.
- **Control.** With `server-3` up during the removal, the release and the export exit with 2.
