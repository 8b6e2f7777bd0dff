# Nearly empty barcodes counted as an epithelium

**Found by** an independent test on real tissue. The RNA of one tumour's microenvironment, patient CID4535 of `mibi_dcis`, matched a whole image
without a warning, and 75% of the protein cells got a wrong lineage. Its correctly declared immune cells were refused for omitting `epithelial`,
unlike in 0.3.0, and adding that name gave 55% a wrong one.

**Cause.** 130 barcodes with about 200 counts hold one or two ambient keratin transcripts. After the size normalisation they have an epithelial
ratio of 3.3, which detected and confirmed the lineage.

**Fix.** A population with an epithelial ratio under 4 loses that program if its cells detect under half as many genes as those of the other lineages.
The ambient populations have 0.24 to 0.38. The epithelia of five patients have at least 0.74, except for bright ones of CID4535.

The keratins' level alone does not work: the tumour of CID4465 is as dim. Nor does the sum over the linkable genes, which needs no further pass:
it is 0.41 to 0.45 for the ambient populations and from 0.42 for tumours. The rule covers only the epithelium, because neutrophils, red cells
and plasma cells do detect few genes.

**Test.** The two tests on ambient keratins in `tests/method/test_lineage_checks.py`. One wrongly declared case of the test on doublets had such barcodes.
It is no longer inconclusive, and has its own test: the tumour stays unmatched, as with the right declaration.

**Cost.** Preparation reads an RNA source once more if it has a dim epithelial population.

## The barcodes then disabled the lineage check

**Found by** an independent test of this fix. An undeclared run of a whole image with the lymphocytes and unlabelled cells of CID4535 succeeded with a warning,
and 59% to 97% of the protein cells got a wrong lineage. It was refused before the fix.

**Cause.** Without their keratins, the ambient populations are unknown. They had a third of the meta-cells, and above 30% no call of an RNA dataset is used.

**Fix.** They no longer count towards that limit, which is meant for tables that do not describe the cells. Of 34 runs on parts of this RNA, the two
wrong ones are now refused. With `epithelial` wrongly declared, one with 16% wrong is refused, and one that was refused has 2% wrong. No other outcome changes.

**Test.** `test_many_ambient_barcodes_do_not_disable_the_lineage_check` in the same file.
