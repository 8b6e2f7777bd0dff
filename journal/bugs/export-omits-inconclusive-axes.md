# An export did not say that an inconclusive run had entered its axes

- **Found by** an independent test of atlases.
- **Symptom.** Only the two sites of that run had a warning.
- **Cause.** A site knows only its own runs.
- **Fix.** Each summary says whether its dataset has such a run, and the alignment stores whether any has. The export
  then warns, without naming the run.
- **Tests.** `test_export_warns_of_an_inconclusive_run_of_other_datasets` in `tests/atlas/test_pinned_inputs.py`.
- **Cost.** Alignments of 0.5.0 lack the flag.
