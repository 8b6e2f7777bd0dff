# A lineage of two donors was partly labelled as another

**Found by** an independent test of the matching.

**Symptom.** With NK cells in two of six RNA donors, up to 33% of them were confidently labelled as T cells. The status said that the dataset does not share NK.

**Cause.** A part of the NK cells formed shared meta-cells. The floors erased their genes, so they were called T, and the declared lineage was dropped without a cause.

**Fix.** If the calls lack a declared lineage, the populations that show it in their plain means get that call. A lineage that only those or local populations have counts as local, so both sites leave it
out and the status names the floor. Keeping it as a common lineage was worse: without its genes, 72% of its cells chose T cells for one secret.

Up to 13% remain, in a shared population that mixes NK and effector T cells and is T by its plain means too. RNA cells have no lineage check of their own.

**Test.** `test_lineage_of_two_donors_is_not_labelled_as_another`.

**Cost.** The call of such a population depends on its means before the noise.
