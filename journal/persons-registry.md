# Persons are declared, not inferred

**Problem.** Up to release 0.4.0, a withdrawal searched the site's datasets and sources for the donor's cells
([what it covered](withdrawal-coverage.md)). Each example that it got wrong gained a rule, and each rule broke another example.
At the end, a withdrawal from `mibi_dcis` blocked the unrelated `mibi_breast` in 7 of 7 tries, an id was local to a dataset at a
withdrawal but site-wide at a preparation, and 15 known issues concerned the search. It asked its questions at the withdrawal,
when the steward may already have deleted the evidence, and a wrong answer erased somebody.

## Options

| Option | Result |
|---|---|
| More rules for the search | Rejected. The files of a pool can equal those of one person under a pseudonym, so no rule on values is right for both |
| An id is one person everywhere | Rejected. Unrelated cohorts number their donors alike, and a withdrawal would erase both |
| An id is local to a dataset | Rejected. A person's second sample would stay, and the floors and the noise would count it as another person |
| **A registry, filled by questions at import** | Chosen. A question then destroys nothing, and the withdrawal is a lookup |

## Decisions within it

**What a withdrawal erases is derived, not stored.** The first design wrote the person's tombstone and then one for each dataset,
as 0.4.0 did. That needs a pending state that blocks the whole site, and a deferred one for lost datasets. Instead, the registry
records whose cells each version has, so one tombstone puts every dataset out of use, also one that a backup brings back later.
The rows and hashes are written only before their deletion, in the format of the old tombstones, which therefore need no migration.

**Aliases are permanent.** A union-find of ids cannot undo a wrong link, and revocable aliases need a way to void tokens at the
servers: otherwise a restored site resolves an old pseudonym's token to its new person. A correction therefore uses a new cohort
and `--reassign-donors`, which moves the cells and leaves the old ids alone. For the same reason, a link to a withdrawn person is
refused: a typing error must not erase anybody.

**The donor map names the person's cohort in every row.** Either default, `default` or the import's own cohort, silently creates
new persons for a steward who expects the other. The import prints how many persons were known, which shows a misspelled id.

**A reassignment blocks a restored site.** A person's token would make it erase the cells under the uncorrected id. Each
reassignment adds one key to the withdrawals at the servers. The existing catch-up rule then needs no change, since a site that
lacks any key sends nothing. The tokens of datasets got a new formula, so that a pool's token cannot be taken for an old one, which
named a person.

**The check for copies** compares exact hashes, and only asks.

| Rule | Why |
|---|---|
| Cells with at least 5 nonzero values, over half of the smaller donor | Unrelated real donors shared at most 3%. Simulated cohorts with the same types and 2, 3, 10 or 300 counts a cell raise no question |
| One cell, if the source and the dataset are nested and no other donor has it | The first rule missed a correction that moves one image of three to another donor. The earlier version then kept those cells after that person's withdrawal |
| A withdrawn id in a column that was its donor column, but is not named now | 0.4.0 dropped those cells silently, which erased other cohorts' persons. Not looking would readmit the person |
| Exactly equal cell names | They survive a normalisation. Row numbers can be equal by chance, so `--unrelated-to` answers it. An explicit `--cohort` does not, because stewards pass it by habit |

The comparison is a product of sparse donor-by-hash matrices, in slices of 2 million hashes. Sampling the hashes would have bounded
the memory too, but lost small donors and the test for exactly equal cells.

## Wrong guesses

- Deleting a run's checkpoints before redacting its result looked harmless. A result of 0.1.0 is completed from its final
  checkpoint, so that lost it; the archive test showed it.
- An earlier version took over a re-imported partition by the digest of its values. After a corrected swap it then had the new
  ids, while the registry had the old ones. It now requires an equal id too.
- The command deleted first and left a lost dataset to the serving site. But no dataset can be prepared again after a withdrawal,
  so the other donors' results were lost with it. It now restores such a dataset before the commit.

## Evidence

`tests/site/donors/test_model.py` compares a site with a dictionary from persons to cells after each random step.
`FEDMATCH_MODEL_SEEDS=25` runs more than the 3 seeds of CI. Those 25 have about 100 withdrawals, 150 kills and 50 restores. They found no
lost or remaining cell, and one question that `--reassign-donors` did not answer, after a swap of two withdrawn persons. The test
fails if partitions are not deleted, results are not redacted or aliases are ignored. Its runs are stored, not computed, and its
servers are a set of keys; the fault check covers real ones.

CPU seconds of the commands at a site with two unrelated simulated protein datasets of 5,000 meta-cells. They are single runs on
three cores of an overloaded machine, where wall times meant little. The preparations of 0.5.0 include the import into the store.

| Command | 10,000 cells, 0.4.0 | 0.5.0 | 1 million cells, 0.4.0 | 0.5.0 |
|---|---|---|---|---|
| First `site prepare` | 5.6 | 5.9 | 37.8 | 45.1 |
| Second `site prepare` | 5.3 | 5.9 | 39.2 | 48.4 |
| Of which the questions | | 0.05 | | 3.4 |
| `site withdraw`, with the successor | 5.4 | 5.7 | 45.7 | 38.9 |
| `site withdraw --dry-run` | | 5.3 | | 35.6 |

The questions cost one pass over the source for each distinct list of features at the site. They use the prepared datasets' hashes,
and read stored values only if the source lacks some of a dataset's features.

## The comparison of cells in 0.5.0

The comparison of cells only asks; it never selects cells to erase. It compares exact values on the common features, among
distinct cells with at least five nonzero values, and asks if two donors share over half of the smaller one. If the source
and a dataset are nested, as after an edit of only the donor column, one cell under another person suffices. `--unrelated-to` also answers it, unless the two have exactly the same cells. Of a withdrawn person, only hashes over all features remain, so
a copy that lacks some of their nonzero values is recognised only by its cell names. **A copy under an undeclared pseudonym, with
other cell names and other values, is not recognised.**
