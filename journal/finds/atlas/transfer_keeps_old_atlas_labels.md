# After a label edit, the manual's command leaves the old labels in the atlas

- **Kind.** WRONG, and a regression from 0.5.0.
- **Promise.** docs/atlas.md#updates: "If a site only edits its labels, use `run transfer-labels` on its runs."
- **Steps.** An atlas succeeds. The RNA site corrects its labels and repeats `site prepare`. The researcher runs
  `run transfer-labels RUN --column label --from rna`, which exits with 0 and prints "Delivered ... where
  `fedmatch site export` now includes it". `site export --atlas` at the partner exits with 0 and has only the old labels,
  without a warning. `atlas status` shows no notice.
- **Cause.** An export of an atlas now reads only the transfers that its version has pinned (`AtlasFields._add_run` in
  `site/atlas_export.py`). That is intended, but the manual still gives the earlier advice, and neither the command nor
  the export says that `atlas update` is needed.
- **Control.** With `atlas update` instead, the export has the corrected labels.
