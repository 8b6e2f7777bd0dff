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

**Left.** Markers and genes outside the table cannot be checked.
