# With many meta-cells, a preparation passed its memory check and then ran out

- **Found by** an independent test of the limits.
- **Symptom.** `--metacells 1000000` needed 3.7 GiB for 30 markers and 6.2 GiB for 100 genes. The check asked for 1.5 GB.
- **Cause.** The estimate had no term for the arrays by meta-cell and feature. The peak is in the graph and in the
  averaging of the features.
- **Fix.** It has one for each side, fitted to those two peaks and to these on one thread: 0.70 GB for 100,000 meta-cells
  with 30 markers, 1.6 GB for 300,000, 1.9 GB for 100,000 with 130 markers, and 2.0 GB for 100,000 with 400 genes. The
  message names `--metacells`.
- **Tests.** `tests/datasets/preparation/test_limits.py` compares it with three of the recorded peaks.
- **Cost.** For a million protein meta-cells, the estimate is 40% above the peak.
