# How small the readers can be

## Problem

Declarations were to shorten `datasets/sources` by 1,000 lines, not counting the readers of old formats. Release 0.4.0 had
5,799 lines without `version_1.py`. With declared scales and columns, the new formats and a faster import of tables, it had 6,001. No file that is read
rightly or refused may become silently misread.

## Result

The package has 5,873 lines, so **the target is missed by 1,074**. The guess that much code served only the deleted search for
withdrawn donors was wrong: a restored site imports its sources again, with the stored interpretation and a selection of files.

| Change | Reason |
|---|---|
| The rules of earlier releases are subclasses in `site/migration` | Only a stored interpretation reaches them. They take 287 lines there, far more than they took as flags, but no current reader has a branch for a release |
| The readers no longer compare file states | The import does so for every file, by change time too. `inspect` uses the same check |
| Files, donors and batches share one check for zero-filled markers | Files were sampled and compared separately. The error now names the group |
| Integers among intensities, and impossible numbers among genes, no longer make an annotation | These rules assigned a role by values alone. Such a column is now unknown, which no real test file notices |
| Row totals are a library call | They had their own kernel |

99 generated files, each opened by the rules of 0.4.0, of 0.3.0 and of format version 1, give the same cells or the same error as
before the move.

## What binds

| Code | Lines | Without it |
|---|---|---|
| Decoding formats, joining files, options and errors | About 3,700 | Formats are lost. Shapely would save 45 lines, and [was rejected](ordinary-files.md#shapes) |
| Names and header conventions: `markers`, `columns`, `vocabulary`, `genes`, `feature_types`, `name_lists` | 1,370 | Each vendor's table needs a panel, and controls and hashtags in a matrix become markers |
| Proofs and refusals: `scale`, `checks`, `donor_values`, `compensation`, `unmeasured` | 823 | Each deleted check turns a refusal into a silent misread |

Three detectors in `unmeasured`, about 80 lines, serve merged panels without a file, donor or batch column. None of the
inputs of the earlier studies needs them, but `anndata.concat` adds no such column by default, and zero-filled markers
lowered an accuracy from 0.69 to 0.64. They only refuse, so they stay.

## Tumour cells of `mibi_dcis`

Its epithelial cells alone are refused, which 0.4.0 read. The cause is one image: all its 828 cells have exactly zero E-cadherin,
which 86% of the other epithelial cells have, and the same donor has elsewhere. In the whole file that share is 59%, below the
limit of 75%. The values cannot tell a lost protein from a failed channel, so the question stays. The error lists nine markers,
because the rarer ones that the image lacks would have to be dropped too. It did not say where, and now names the image.
Exempting images from the rule for single markers was rejected: a table may have no other column for its slides.
