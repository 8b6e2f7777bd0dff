# What a withdrawal covers

**Problem.** Release 0.3.0 treated a dataset as related if it had the requested name or path, and then erased the named id
in it. Any other dataset was searched once, by hashes that depend on the feature list. Independent tests found errors in both
directions: other people were erased, and the donor stayed.

## The rule

The id selects cells only in versions of the named dataset. Cells carry the withdrawal to other datasets, until none is added.

| Evidence | Use | Why |
|---|---|---|
| Equal id, cell name or path | None alone | Unrelated cohorts share all three |
| Equal values on the common features | Erases | The stored hashes suffice for equal feature lists. Otherwise the sources are hashed |
| A file with the donor's cells holds cells of both | Erases | Shared cells alone would miss two tissues of one file, and both sides of a CITE-seq file |
| Correlated noise of cells with equal names | Erases with a common path or other shared cells, and otherwise blocks | It needs no source, but is statistical |
| No comparison is possible | Blocks | Only the steward can know |

A source is verified row by row against the stored hashes, because stewards delete a donor's rows before or after the command.

**Chance matches.** Cells with few counts are equal by chance. If two sets have r and s cells whose hash is repeated in their own
dataset, at most about sqrt(rs) of them match by chance. A donor's matches count above that bound plus five standard
deviations, or if most cells with equal names also have equal values. With 3 to 300 counts a cell over 30 features, a copy
was covered and an unrelated cohort with the same types was unchanged. With 2 counts, the copy was undecided.

**Ids.** Only the named dataset defines the person, because any other donor column may name pools or specimens. Treating all
covered datasets alike caused most errors of the first fix. A cell that the named dataset, or its column in another source, gives
to somebody else is never erased.

Matches extend to an id if all its shared cells are the donor's, it is equal or shares a fifth of the possible cells, and neither
another covered dataset's column nor a third dataset divides it. Cells that remain unexplained block their dataset and its copies.
Half of all its cells as the rule missed supersets; that and nine tenths of the shared cells both erased whole pools.

**A pool that nothing divides** is still erased as one person (`test_pool_member_that_nothing_tells_apart_is_kept`, an expected
failure). Its files equal those of a site whose second dataset has more cells of the donor under a pseudonym, where they must be
erased, and its steward has declared the column to name donors. Blocking both would make every such superset undecided.

**An unrelated cohort with row numbers as names** and other features is undecided once a source is gone
(`test_other_cohort_with_row_numbers_stays_usable`, an expected failure). Neither the stored hashes nor the names tell it from a
sorted copy, which must not be used.

**Noise.** The statistic is the correlation between the two datasets' cosine similarities of each cell's deviation from its
meta-cell. On simulated sites of 6,000 cells, with 20 to 300 pairs, with and without a donor floor:

| Paired cells | RNA | Protein |
|---|---|---|
| The same, with a tenth of the features dropped | 0.44-0.61 | 0.67-0.71 |
| The same, as logarithms | 0.47-0.66 | 0.60-0.74 |
| Others of the same donor and type | Not significant | Not significant |

The thresholds are 0.1 to block and 0.3 to erase.

## Rejected

| Design | Reason |
|---|---|
| Hash by feature name | It changes every digest, and one dropped gene still changes the hash |
| Store hashes of groups of features in the tombstone | A few small counts can be recovered from their hash |
| Block whenever a source is gone | Every withdrawal would stop all cohorts of a pipeline that reuses one path |
| Write each tombstone when its dataset is searched | The dataset may then be redacted before it has been compared with the others |

## Test

`tests/site/governance/test_withdrawal_properties.py` runs 16 random sites, half of them with pools, a shared control file,
row numbers as names and rows deleted beforehand. 20 further sites of that half passed once.
