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
| A quadrant of `mibi_breast` without its T cells: those of the partner | 0 | 25 | 0 |

| Option | Why not |
|---|---|
| A required `--where-kind` | It breaks every filter of 0.4.0. Types are the safe meaning of the old option, because a region that is read as types only leaves cells unmatched |
| A region keeps every lineage with one selected meta-cell | This was my first rule. A region that really has no T cells still selects a few meta-cells of T populations, by spillover: 84% of the partner's T cells were matched in the last row |
| A limit on the rate of selected cells | That quadrant has 0.30 of the dataset's rate in its T populations, and a whole quadrant of the spleen 0.41. By meta-cells the two have 0.05 and 0.22, so the limit of 0.15 is on those |

**Left.** A selection that omits a type, but is stated as a region, matches that type. In the spleen no rate shows it: most cells of its
T populations have other labels.
