# One z-scored file among logarithms was accepted

**Found by** an independent test of inputs.

**Symptom.** Four files were read as `log`, of which one was also scaled. Its label accuracy fell from 0.92 to 0.85.

**Cause.** The share of negative values was tested over all files, and the check of each cell exempted signed ones.

**Fix.** Centred cells contradict the scale `log`, in any file, donor or mixture. So does a file or donor with no value above
1 if the proof is `uns["log1p"]`.

**Tests.** `test_one_file_on_another_scale_among_logarithms_is_refused` and the next test in
`tests/datasets/sources/test_scale_proofs.py`.

**Cost.** None.
