# What a withdrawal covers

Release 0.5.0 replaced this search by [a registry of persons](persons-registry.md).

**Problem.** Release 0.3.0 treated a dataset as related if it had the requested name or path, and then erased the named id
in it. Any other dataset was searched once, by hashes that depend on the feature list. Independent tests found errors in both
directions: other people were erased, and the donor stayed.

## The rule

The id selects cells only in versions of the named dataset. Cells carry the withdrawal to other datasets, until none is added.

| Evidence | Use | Why |
|---|---|---|
| Equal id, cell name or path | None alone | Unrelated cohorts share all three |
| Equal values on the common features | Erases | The stored hashes suffice for equal feature lists. Otherwise the sources are hashed |
| A dataset or file with the donor's cells has more under the same id | Erases for the named id and donor column, and otherwise blocks | Shared cells alone would miss two tissues of one file, and both sides of a CITE-seq file |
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

Matches extend to an id only if it is the named id, in a donor column of the same name, all its shared cells are the donor's, and
no third dataset divides it. Under any other id, only copies of the donor's cells are erased; an empty or repeated cell counts
as one if the whole id has the donor's values. The rest block their dataset and
its copies, and cannot be prepared again, until the steward withdraws that id or states the donor's absence.

| Weaker evidence that was tried | Whom it erased |
|---|---|
| Nine tenths of an id's shared cells, or a fifth of all | The other members of a pool. Its files can equal those of a superset under a pseudonym |
| The named dataset's column in another source | The other P1 of an atlas of two cohorts |
| That column together with the dataset's own id | The same, if the cohorts also number their pools alike |
| A covered dataset's id in a common file | A pool's member in a third dataset |

The cost is a second command for a superset under pseudonyms, or by specimen.

**An unrelated cohort with row numbers as names** and other features is undecided once a source is gone
(`test_other_cohort_with_row_numbers_stays_usable`, an expected failure). Neither the stored hashes nor the names tell it from a
sorted copy, which must not be used.

**Two cases of pools cannot be decided,** and are expected failures in `test_withdrawal_certainty.py`. A pool under the named id and
column, which no dataset divides, has the same files as a dataset with more cells of the donor. Blocking it would make every such superset need a
second command. And under other cell names, the donor's empty or repeated cells in a pool equal those of another member, so erasing them would be a guess.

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

`tests/site/governance/test_withdrawal_properties.py` runs 24 random sites. Eight have pools, a shared control file, row numbers as
names and rows deleted beforehand. Eight have parts of an atlas of two cohorts with equal ids, by person, pool and specimen.
