# A new private column blocks the map of a succeeded atlas, and fails an unfinished one

- **Kind.** PROMISE, and a regression from 0.5.0.
- **Promise.** docs/atlas.md#commands: an atlas fails only if a run does, or if "a removal, a withdrawal, a label edit or a
  revocation" has made its labels impossible. It proceeds without its client.
- **Steps.** A steward adds the column `freezer`, which no policy releases, to the source and repeats `site prepare`. No
  label changes. `atlas export` of a succeeded atlas now exits with 2, and an atlas whose labels have not left yet ends as
  `failed`. Every researcher has to run `atlas update` for every atlas of this dataset. `site prepare` does not warn, and
  `atlas status` of the succeeded atlas shows no notice.
- **Cause.** `_compute_annotation_digest` in `site/daemon/registry.py` hashes the names of all files of the manifest, and
  one file holds all annotation columns of a partition. The catalog thereby also shows researchers each private edit.
- **Control.** After the same `site prepare` without the column, the map is exported and the other atlas succeeds.
