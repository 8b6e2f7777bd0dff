# The map reported suppressed markers as measurements

**Found by** an independent test of atlases.

**Symptom.** FOXP3 was 0.00 in CD4 T cells and 0.23 in epithelium, while the partner's profiles flagged it.

**Cause.** The map read the markers' stored link values, and set no flag for them.

**Fix.** Every table of the map takes its means and flags from the function that the other releases use.

**Tests.** `test_every_table_of_the_map_omits_the_values_that_the_profiles_flag`.

**Cost.** The first request for a marker reads the cells. Requests for meta-cells always do.
