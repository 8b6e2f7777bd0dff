# The cap on displaced populations hits right myeloid matches (open)

- **Found by** an independent test of [the capped scores](../site-only-types.md), before their release.
- **Symptom.** In the two imaged tumours, 31% and 48% of the matched protein myeloid cells are capped, and 88% to 93% of those are
  right. [The find](../finds/values/cap_hits_right_myeloid_cells.md) has the figures.
- **Cause.** The round trip is compared with a median over all populations, whatever their lineage.
- **Fix.** None was tried. The cap stays, because it changes no match, and without it more types that one site lacks are confident.
- **Test.** `test_cap_spares_most_myeloid_cells_with_a_myeloid_partner`, an expected failure.
