# The R recipe merged the labels 1.1 and 1.10

**Found by** an independent test of the clients.

**Symptom.** `read_result` gave numeric labels, so two subclusters became one. `match_local` arrived as text.

**Cause.** `read.csv` converts every column that looks numeric or logical.

**Fix.** The recipe reads text, and converts only the columns that hold no label.

**Tests.** None in the suite, which has no R. I ran the recipe by hand on the labels `1.1`, `1.10` and `T`.

**Cost.** None.
