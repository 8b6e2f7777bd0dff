# One annotation made logarithmic genes linear

Found by an independent test of the readers' fixes. With a column `TCR_clonotype`, all genes were log-transformed twice.

**Cause.** The column was read as a gene, and the maximum of all genes decides the scale.

**Fix.** In a table of normalised genes, an integer column of unknown name is an annotation. In any format, preparation
stops and names the columns if the known genes alone would be transformed differently; integer columns among fractions do
not count as known. Letting those genes decide was
rejected: in shallow linear data, the only large values can be those of a non-coding gene such as MALAT1.

**Test.** `tests/datasets/sources/test_annotations_among_genes.py`
