# A clinical column was read as the gene of its name

Found by an independent test of the readers. A serum level in a table of counts became a feature.

**Cause.** A known symbol outweighed the values, and integers resemble counts.

**Fix.** A column at either end is an annotation, with a warning, if its positive values lie in runs that sorting does not
explain, or if they are frequent and not consecutive integers. A refusal was rejected, because `match` cannot drop an
RNA feature. No gene is lost in subsets of the public data by donor and cell type, also sorted by a gene.

**Open.** A score from 0 to 3 in shuffled rows has the values of counts.

**Test.** `tests/datasets/sources/test_annotations_among_genes.py::test_clinical_*`
