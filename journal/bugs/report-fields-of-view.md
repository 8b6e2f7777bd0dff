# Fields of view overlapped or had no captions

Found by an independent test of the pages in a browser. Images were drawn over each other if their column had an unknown
name, and a grid had no captions.

**Cause.** Columns were found only by name.

**Fix.** Segmented cells of one image keep apart. The 1% quantile of the distance to the nearest cell, over its median,
was 0.48 to 0.59 in three public single images, and 0.12 in a public MIBI table of many. At 0.25 or less, the report
searches 30 further columns for one that gives the closest pairs equal values at most a fifth as often as chance would;
otherwise it warns. Bounding boxes cannot decide this, because cell types overlap too. Each field has a caption. The
cost is one k-d tree over the 40,000 central cells
(all of 3 million took 17 s) and, only if they collide, a second pass over the source.

**Test.** `test_column_of_the_images_is_recognized_by_colliding_cells` and
`test_images_in_a_column_of_unknown_name_are_drawn_apart_with_captions`.
