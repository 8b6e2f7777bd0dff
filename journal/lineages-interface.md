# Declarations, local cells and the simulator's genes

## Problem

A run can be restricted to common lineages only if somebody says what each file holds. Local cells were invisible:
preparing `mibi_breast` with donors printed 16,876 cells for a file of 51,496. And the simulator had few genes of the
lineage tables, so its scenarios did not test the calls.

## Interface

| Decision | Rejected | Why |
|---|---|---|
| `site prepare` checks `--lineages` after the policy and the donor option, before it opens a file | A required option of the parser | The parser's error lists no names, and would hide an invalid policy |
| `site datasets` prints `--lineages NAME,...` for an older dataset | `--lineages none`, which runs as pasted | Every upgraded dataset would end up undeclared |
| The catalog lists only declared lineages of shared meta-cells | The detected ones too | They include local cells, and a researcher would take them for a declaration |
| The status has its own `unmatched_lineages` | Its `warning` | Programs read `warning` as an inconclusive verdict |
| `match_lineage` and `match_local` come from the dataset at export | Arrays in each result | They do not depend on the run |

The first version of `match` printed the warnings about a declaration with its result, so a run that failed because of a
wrong declaration showed none. They now precede the run. The first report said "0 of 64 populations unmatched" below a
verdict with a third of the meta-cells left out, because populations are formed after the restriction; it now says so.

The warnings are only hints. NK cells are about 2% of the RNA cells of `mibi_breast`: they are "declared but not
detected" in the whole file, and detected once its tumour cells are removed.

## The simulator

43 genes are appended, each a program by itself. Random values depend only on their stream, row and column, so the other
5,000 genes and all markers keep their counts. Renaming existing genes would have changed the programs instead. No new
gene is in the built-in links of a simulated marker, so the links are the same too. The markers already defined every
simulated lineage.

Accuracy from protein to RNA with the method of 0.2.0, at 20,000 cells, accepting inconclusive verdicts. Every run took 9 rounds.

| Scenario | Genes | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| `balanced` | 5,000 | 0.930 | 0.915 | 0.895 |
| | 5,043 | 0.929 | 0.921 | 0.906 |
| `tumour` | 5,000 | 0.723 | 0.662 | 0.813 |
| | 5,043 | 0.731 | 0.581 | 0.816 |

The fall of `tumour` with seed 2 was not investigated.

A synthetic site stores only its parameters, and generates its source again for each release of labels or genes. With
the new genes, every synthetic dataset of 0.2.0 would have failed its source check. `SyntheticSite.generator_version`
is therefore 1 where a registration lacks it, and version 1 gives the bytes of 0.2.0.
