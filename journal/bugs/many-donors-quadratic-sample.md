# Preparation took time quadratic in the number of donors

- **Found by** an independent test of the limits.
- **Symptom.** 20,000 cells took 6 core-seconds with 250 donors, and 58 with 1,000.
- **Cause.** The sample for the value scale read one range of rows for each donor, and each read decoded a whole group of
  the cell store.
- **Fix.** The ranges are read in order, and consecutive ones share the decoded group.
- **Tests.** `tests/datasets/sources/test_scale_sample.py`.
- **Cost.** Two decoded groups are in memory.
