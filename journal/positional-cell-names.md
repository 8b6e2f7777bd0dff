# Cell names that are positions

## Problem

A table without ids names its cells by row, and a repeated barcode gets `-1` by its order. Delete a withdrawn donor's rows and read
the file again: every remaining name is still in the result, so `annotate` silently gave later cells their predecessors' results.

## Options

| Option | Verdict |
|---|---|
| Name such cells by a hash of their values | The user's own AnnData has no such names to join on |
| Compare coordinates or values in `annotate` | Suspensions have no coordinates, exports no values, and users transform both |
| Accept the same names in any order | Sorting a file with repeated names swaps `a` and `a-1`, and keeps the set |
| Flag any names that end in consecutive numbers | A guess, which would refuse subsets of most real ids |
| Flag by an exact rule, and require exactly the result's names | Chosen |

The reader knows whether it generated or numbered names, and compares each file's names with its row numbers before any
exclusion or prefix. The flag is in the batch's manifest and not in the dataset, so no digest changes, and the import that
migrates an older dataset sets it too. Without a manifest, and in exports of earlier releases, only names that equal
their row numbers are recognised.

It also flags real ids that run from 1 to N, as MCMICRO's do: nothing shows whether the user's tool will renumber them. Sorted
and renumbered data has exactly the result's names, and still passes.
