# A filter states whether it selects types or a region

**Problem.** A filter's values can denote cell types or a part of the tissue. A population of which few cells are selected is excluded
in the first case and represented in the second. Release 0.4.0 guessed from five conditions on the selected cells
([the last attempt](bugs/many-type-filter.md)). It took groups of donors for types, and a region without a noisy type for a whole region.
No limit separated them on 5,808 filters.

**Choice.** The researcher knows which is meant, so the option says it: `--protein-where` or `--protein-region`. The guess, its pass over
the cells and its bit for each population are deleted. The table has the percentage of the partner's cells that are matched.

| Filter on the protein cells | Guessed | As a region | As types |
|---|---|---|---|
| Half of the 9 donors of `mibi_breast`, three draws | 37 to 56 | 92 to 100 | 37 to 56 |
| Half of the 61 donors of `mibi_dcis`, three draws | 94 to 97 | 96 to 100 | 92 to 96 |
| The left third of `mibi_breast` | 83 | 97 | 76 |
| Three quadrants each of `mibi_breast` and the spleen | 85 to 98 | 92 to 100 | 31 to 82 |
| A quadrant of the spleen without its myeloid cells: those of the partner | 77 | 64 | 9 |
| The same without its T cells | 1 | 100 | 1 |
| A quadrant of `mibi_breast` without its T cells: those of the partner | 0 | 25, [now 5](#a-region-that-lacks-a-lineage) | 0 |

| Option | Why not |
|---|---|
| A required `--where-kind` | It breaks every filter of 0.4.0. Types are the safe meaning of the old option, because a region that is read as types only leaves cells unmatched |
| A region keeps every lineage with one selected meta-cell | This was my first rule. A region that really has no T cells still selects a few meta-cells of T populations, by spillover: 84% of the partner's T cells were matched in the last row |
| A limit on the rate of selected cells | That quadrant has 0.30 of the dataset's rate in its T populations, and a whole quadrant of the spleen 0.41. By meta-cells the two have 0.05 and 0.22, so the limit of 0.15 is on those |

## A region that lacks a lineage

**Found by** an independent test of the table's last two rows, which 0.4.0 passed.

**Cause in `mibi_breast`.** The rate was pooled over similar populations that share any permitted lineage. Three T populations without a
selected meta-cell were offered on the rate of their neighbours, although the region had 0.1 of the dataset's rate in the T lineage.

**Choice.** The lineage calls decide as well. A lineage is absent if the meta-cells that permit only it are selected at under the same 0.15
of the dataset's rate, and a population whose permitted lineages are all absent is not offered. The lead already has these calls and the selection,
so no message changes.

I compared the rules on 32 whole regions (quadrants, strips, halves of the donors and random draws, on both sides of four datasets), and on
each without its labelled T, B or myeloid cells. The table has the percentage of the partner's cells in matched populations.

| Rule | Whole regions | The 11 of `mibi_breast` without T: median, and how many are over 10 | Without myeloid cells | Why not |
|---|---|---|---|---|
| Similar populations, as before | 86 to 100 | 41, 10 | 35, 9 | |
| Also the unambiguous calls (kept) | The same in each | 5, 5 | 17, 6 | |
| Also all calls that permit the lineage | The same in each | 41, 10 | 35, 9 | No gain |
| Only the unambiguous calls | 97 to 100 | 5, 5 | 22, 11 | Three spleen regions without B cells match all of the partner's, up from 3 or less |
| The kept rule, and the rate of the single cells whose own call agrees | The same in the 24 on the protein side | 5, 1 | 6, 4 | The partner would learn a threshold on cell counts that no floor guards |

**The spleen's quadrant has T cells.** Two fifths of that dataset are unlabelled. Without the cells labelled T, the quadrant keeps 1,521
whose markers permit only T, which is 16% of it, and 1,315 of those are unlabelled. Prepared as a dataset of its own, it has 203 T meta-cells
of 958, passes every lineage check and matches 100% of the partner's T cells.

| Median intensity | TCR | CD3 | CD90 | CD5 | B220 |
|---|---|---|---|---|---|
| Labelled T | 2,541 | 691 | 7,189 | 3,677 | 32 |
| Those 1,521 cells | 1,818 | 474 | 6,123 | 2,383 | 281 |
| Labelled B | 164 | -351 | 1,141 | 25 | 2,714 |

Their rate is 0.82 of the dataset's, and that of a whole quadrant 0.42, so no limit separates the two. Without the unlabelled cells too, each of eight
spleen regions matches at most 1% of the partner's T cells. The test stays an expected failure, because its filter denotes types.

**Left.** In an image, cells of other types can fill more than traces of an omitted lineage's populations. Halves of the donors of `mibi_dcis` without
their T cells match 83 to 85% of the partner's, and regions of `mibi_breast` without B cells at least half of those. Such a filter must be stated as types.

## A region needs the steward's declaration

Both remaining cases are filters that omit a type and are stated as regions, and the tables above show that no limit on the selection separates
them from whole regions. The statement came from the researcher, who has not seen the column.

| Option | Why not |
|---|---|
| Refuse a selection that has holes in the coordinates | Images of one file overlap in their coordinates, a niche has holes too, and a group of donors or a suspension has no shape. Not built |
| Accept a selection of whole donors as proved | Such a column already needs `cell_columns`, so it would save no declaration. Not built |
| Treat an undeclared region as types | It would silently leave up to two thirds of the partner unmatched |
| **Refuse a region unless the policy lists its column in `region_columns`** | Chosen |

In `match` the custodian writes both the column and the option, so the option is the declaration. A false one still gives the figures above, and
the two expected failures now mark that edge of the fault model. A filter of 0.4.0 means types, and matches under 25% of the spleen's T cells.
