# A rare marker became an annotation

Found by an independent test of the readers' fixes, with FoxP3 in 3% of the cells and z-scores for each image.

**Cause.** The zeros had one value in each image, as a serum level has.

**Fix.** A known marker stays one if most of its values occur once, or if single cells interrupt the runs.

**Test.** `tests/datasets/sources/test_retained_features.py::test_rare_marker_that_is_standardized_in_each_image_is_kept`
