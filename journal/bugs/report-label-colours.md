# A label's colour changed between reports

Found by an independent test of the pages in a browser. Two reports with the same labels gave them different colours.

**Cause.** Colours followed the labels' frequency ranks.

**Fix.** A label takes the first free colour from its name's hash, in the order of names. Equal sets of labels get equal
colours; in different sets a collision can still move one, because distinct colours on a page matter more.

**Test.** `test_label_keeps_its_color_if_frequencies_or_other_labels_change`.
