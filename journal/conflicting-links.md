# Links must not contradict the built-in table

**Problem.** Links that give the B-cell markers the monocytes' genes, and the reverse, passed the link test and matched B cells with
monocytes. Such links are consistent with each other, so a test of the data has nothing to find.

**Choice.** A link is refused if its marker is in the table, has none of its own genes, and has a gene of another marker of the table.
`--accept-conflicting-links` accepts it. The link files of all ten real pairs and of the simulator pass. The check runs where links are
resolved, before a file is prepared or a run is signed.

| Option | Why not |
|---|---|
| Refuse any gene that the table does not give the marker | It refuses added genes, such as `MS4A1` beside `CD19`, and genes that the table does not know |
| Refuse only genes of another lineage's program | The programs have about 100 genes, and say nothing about subtypes |
| Let `--accept-inconclusive` accept them | Users pass that for a known weakness of their data, which says nothing about a shifted row in a file |
| Check the genes of a panel file too | They are the steward's declaration of what a channel measures, and can correct a wrong name |

## Accepted links, and those outside the table

The lineage calls do not depend on the links, so the final round compares the two. A run is inconclusive if most meta-cells of the same two lineages
choose partners of another lineage, at both sites. It reads the report's best partners and has no limit on size.

I exchanged the genes of two lineages' markers in 54 runs on seven datasets. 25 failed anyway, and in 27 the lineage masks of the early rounds
overruled the links, with at most 16% in a wrong lineage. The other two swapped B cells and monocytes, and are now refused.

| Also tried | Why not |
|---|---|
| The share of all meta-cells with a conflicting partner | Right runs reach 0.25, and the swap has 0.32 |
| One lineage at one site | A miscalled lineage has that in right runs, with up to 16% of a site |
| The best partner by signature | It also finds the overruled swaps, but right runs reach 0.26, and swaps begin at 0.12 |

**Left.** A swap within one lineage, or of lineages without a marker in the tables, cannot be seen.
