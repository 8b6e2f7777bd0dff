# A filter on a region left cells unmatched that have a counterpart

**Found by** an independent test of the method. The left half of a spleen section left a quarter of the partner's B cells unmatched.

**Cause.** A population counted as excluded under half of the filter's typical rate. Regions differ in composition by more.

**Fix.** The rate cannot separate the cases: outside its enriched populations, a filter on a type selects up to 11% of the meta-cells
of an image, and a quadrant 5%. Their position can. Of a region's meta-cells, 35% to 51% lie on the side of their population that
faces away from the enriched ones, and of a type's mostly under 30%. `method/shard/selection.py` keeps a lineage from 27% on. With
only the nearest enriched population as the direction, type filters on `mibi_breast` matched 22% of the partner's other cells;
requiring the same for the mean of all enriched ones brought that back to 2%.

The half and a quadrant of the spleen now match all T, B and myeloid cells of the partner, instead of 79% and 81%. A region with 90% of
the protein B cells and 30% of the others matches 86% of the partner's T and myeloid cells over ten pairs of datasets, instead of 17%.

That rule took filters on several types for regions. [Its replacement](type-filters.md) needs [the cells](quadrant-filter.md) for quadrants.

Two related faults showed on the way:

- Selected cells of a lineage without any selected meta-cell chose a pair of another lineage: 26% to 35% of them got a wrong one.
  They now stay unmatched, which leaves 3% to 8%.
- A rate under 1/254 was rounded to 0, and a small selection took too small a share of every choice. The lead now counts the
  meta-cells, and the limit is relative. Without a floor on that limit, a filter on pDCs matched monocytes.

**Test.** `tests/method/test_filters.py`.

**Left.** A meta-cell is selected only by its most frequent value, and only selected ones are paired. A region with a tenth of a
lineage has almost none, so that lineage stays unmatched; the status shows the partner's share, and the export warns. I tried
selecting every meta-cell with a selected cell. That matches 99% of such a region correctly, instead of 67%. But it shows single cells'
values, matches 79% of the partner with meta-cells whose label is not listed, and gives 8% of the cells of a T filter on `mibi_breast`
a wrong lineage instead of none. An expected failure in the same file shows it.
