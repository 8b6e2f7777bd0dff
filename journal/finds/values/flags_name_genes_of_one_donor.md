# The map's NaN values name the genes of one donor

**Kind:** LEAK. A regression of the flags of released means.

**Promise.** Every value that leaves rests on at least three cells of at least three donors, and a flag reveals no donor. The limit is r = 0.6.

**Steps.** Give `teaseq` five donors. Twenty monocyte genes are zero in all lymphocytes, except that the T cells of one donor express five of
them, as with an aberrant phenotype. Prepare under the default floors, complete an atlas, and load its map with those genes.

**Result.** The donor's five genes are NaN in 20 to 33 of the 35 T populations, and the other fifteen in none: r = 0.97. The floors withhold the
means themselves, so the flags are the only channel. Any researcher of the atlas learns from one version which genes one patient expresses in
which lineage. A flag among zeros has a direction. With the real ambient counts left in the other donors, the two groups still separate completely.

**Cause.** `DistortionCheck.flag_populations` in `datasets/preparation/distortion.py` computes `measured` from all shared cells of a population. It
caps the two largest cells, but has no donor floor and no noise, so one donor's cells set the flag. `_read_means` in `atlas/populations.py` releases it for each
population, and `is_suppressed` for each gene. `test_flags_describe_no_donor` compares only broad deviations. A gene that one donor has in *all* its populations equals an absent one; one
that other donors have in another lineage does not.

**Control.** Without the donor's expression, no value is NaN. With it, release 0.5.0 has no NaN either, and releases zeros for all twenty genes.
