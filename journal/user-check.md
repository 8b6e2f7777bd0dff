# A check through the documented commands

The features of 0.3.0 were tried on a local cluster of three servers, by someone who had not written them: `mibi_breast`
with donors at one site, and the RNA cells of `mibi_dcis` at the other. These decisions came from it.

## A filter after an edit of its column

A filter keeps the cells of its first use. After the steward had corrected the column, a new run succeeded with the old
cells, and nothing said so.

| Option | Result |
|---|---|
| Store the masks for each run | A new run would follow the correction. But two runs of one spec could then differ, and a backup from before a run could not replay it after an edit. Designed, not built |
| Refuse a new run whose filter now selects other cells | Chosen. A result stays a function of its spec. The steward has to use another column name |

The site compares the masks once for each state of the source, so an unchanged source costs one `stat`. My first version
accepted the result of any finished job for the filter. A test then passed once and failed twice: a result from before the
edit had been retained for 60 s. The site now polls until the stored comparison names the current source.

The refusal first had a message of its own and no audit entry. That told a researcher which values an edit had touched, so
it now has the common message of all refusals.

## Two filters with different values

Hospitals rarely share a vocabulary. `T/NK` against `CD4 T,CD8 T,NK cells` left 47% of the selected protein cells
unmatched, and `Myeloid` against `Myeloid` without declarations 43%. Seven other runs with equal values left none.
Comparing the selections' lineages instead of their values would force CD8 cells onto a partner that offers only CD4 cells,
so the method is unchanged, and a share above a quarter now gives a warning. That limit is a judgement.

## An abort at exit

One of 63 input cases failed with `SIGABRT` after it had printed the right answer. An Arrow thread freed the CSV reader's
Python row handler while the interpreter was finalising. A script that reads a table twice and exits, 100 times on one core of
a busy machine, gave:

| Python objects that an Arrow thread may free | Aborts |
|---|---|
| The row handler | 39 |
| The transcoder for Windows-1252 | 26 |
| None | 0 |

The parse options are now cached, and other encodings are transcoded to an unnamed file first. Two attempts at a test, with a
long switch interval and with `SCHED_IDLE` threads, passed without the fix too. The test therefore checks the cause:
`test_arrow_gets_no_python_object_to_free` in `tests/datasets/sources/test_cell_tables.py`.

## Smaller decisions

- A restored site cannot know of later corrections or withdrawals before it has reached a server. Refusing to export
  would take away the use of a backup without a consortium, so it warns.
- Preparation warns about a wrong declaration, but the correction needed a new name and so an edit of the policy. It now
  supersedes the dataset. That discloses nothing that a second name would not.
