# The run report and the dashboard

Figures are CPU time on a 32-core machine with a load average above 30, unless they say otherwise.

## Drawing 3 million cells

A report must be small enough to mail and must not hide rare populations. `journal/experiments/report_maps.py` draws one
800-pixel map of 3 million uniformly placed cells with 25 labels, the worst case for compression. Three alternating runs:

| Option | CPU seconds | Size | Cells used |
|---|---|---|---|
| matplotlib, SVG, a sample | 1.2 to 1.5 | 5.35 MB | 50,000 |
| matplotlib, PNG, a sample | 0.5 to 0.6 | 1.68 MB | 200,000 |
| matplotlib, PNG | 3.0 to 3.5 | 1.64 MB | all |
| Binning into a palette PNG (chosen) | 0.41, 0.43, 1.22 | 0.34 MB | all |

Antialiasing makes matplotlib's PNG five times larger. Drawing one label after another also lets the last label cover
the others, and drawing in input order does the same for files sorted by donor or type. Each pixel therefore shows a
random one of its cells. A canvas script with zoom was not built: the page would need the coordinates of every cell and
could no longer forbid scripts.

Two first attempts failed, and both were seen only in screenshots at full size:

- 25 colours cannot be told apart, so each label also gets a thumbnail. The first version marked every pixel that held a
  cell of the label. That looked right at 30,000 cells and was solid red at 3 million, with about 70 cells per pixel.
  Thumbnails now shade by count, rounded up so that a single cell stays visible.
- Cutting the embedding at the 0.1% quantiles sliced visibly through dense populations. The range is now 30% wider.

The embedding is shown on components 1 to 4 and not as a UMAP. A UMAP adds a large dependency, and a well-mixed UMAP is
known to mislead (MaxFuse issue 12 reports one whose transferred gene disagrees with the measured one).

The whole command, for 3 million simulated cells with transferred labels and coordinates, wrote 1.39 MB in 15, 18 and
23 s of wall time (9 s of user time each) and used 1.8 GiB. In a separate run, loading the result took 6.7 CPU seconds and
1.8 GiB, and the tables and all images 2.5 CPU seconds. Loading also builds cell names and all 32 components, of which the
report needs only four components; that is the next thing to cut.

## Names never reach matplotlib

Labels and marker names come from files. matplotlib treats `$...$` as mathtext, and its bundled font lacks many scripts.
Instead of escaping names for it, legends and the per-link and per-population bars are HTML, escaped by Jinja. Those
bars sit in the tables that hold their numbers. matplotlib draws only the three charts with numeric axes.

## Coverage by transferred label says little

Unmatched cells receive no label, so every transferred label has a coverage of 100%. Only the site's own labels can show
that a population lacks a partner, which is why `--label-column` exists. It verifies the whole source first: comparing
cell names alone would be faster, but would not notice reordered rows in a table without ids.

## Agreement per link is not a verdict

With 30 shuffled links on 40,000 simulated cells a side, the quality check failed (agreement -0.007, p = 0.59), yet the
agreement per link ranged from 0.13 to 0.70, with CD163 and IL2RA at the top. The assignment maximises exactly that
quantity. The first wording called the values "optimistic", which was too weak; the page now says that wrong links can
score high, and that a failed run's values are no evidence. With 6 links or fewer the check cannot fail, so a pass with
p > 0.05 is shown in amber as inconclusive.

## Where the dashboard keeps its secret

| Option | Result |
|---|---|
| Cookie | Rejected. Cookies are not separated by port, so another local user's server on 127.0.0.1 would receive it. |
| Header set by the script | Rejected. A report could not be an ordinary link. |
| First path segment (chosen) | Relative links work. It stays in the browser's history, but expires with the process. |

The command does not open a browser, because the URL would appear in the process list.

## Slow servers

The client waits 4 s for a server that hangs, and asks for overviews one server after another. The page therefore reads
a cache, and a request starts at most one background refresh. Runs and nodes have separate caches. With three servers
and SIGSTOP, polled every second (wall time, maxima):

| Servers stopped | Reply to the page | Age of the runs | Age of the nodes |
|---|---|---|---|
| 0 | 5 ms | 1.0 s | 2.0 s |
| 1 | 3 ms | 4.0 s | 5.0 s |
| 3 | 8 ms | reported as an outage | reported as an outage |

Asking the servers concurrently would bound the delay at 4 s for any number of hanging servers; it is not done. Ctrl-C
waits for a query in progress, which took 8 s with all three stopped.

The run list comes from any one server, but only a run's own server knows of a pause caused by a missing dataset or by
crashing shards. The dashboard asks that server for the 10 oldest unfinished runs that wait for no site. Pauses of
further runs with those causes appear as `running` or `queued`.

With a fake client that reports 500 sites, 480 shards and 200 runs, the state is 135 kB, the first view takes 0.55 s and
an update 25 to 35 ms (wall time). Rows are updated in place, because replacing them would reset the focus and the
selected dataset every second.

## Double submissions

Disabling the button during a request did not prevent a second run: a local server confirms before the second click of a
double click. Ignoring clicks with `event.detail > 1` would have missed a repeated Enter key, and a retry after an
unconfirmed submission, which may have been stored. The dashboard's server therefore keeps the signed plan of each
submission and sends it again for an equal one: for 3 s after a confirmation, and for 10 min after none.

## Fields of view

`mibi_breast` has nine images with one coordinate range, identified only by its column `donor`, so one map of all cells
was noise. Overlap alone cannot find the column, because cell types overlap too; names alone would cut a stitched slide
into its tiles. Candidates are chosen by name, and one is dropped if the bounding boxes of its values add up to at most
1.02 times their common box. Images that no column with a known name identifies still overlap without `--field-column`.

## Missing labels in squidpy

`nhood_enrichment` (squidpy 1.8.2) looks every label up among the categories, so one NaN raises `KeyError`; one of the
51,496 cells of `mibi_breast` is unmatched. A category in place of NaN in every export would break programs that use the
documented `isna()`, and a second label column would double each transferred column. `match` and `annotate` take
`missing_label` instead.

## Rules in release 0.5.0

Maps are coloured by the newest transferred label, else by `--label-column`, else by match status. The 28 most frequent
labels get their own colour and thumbnail. A label's name determines its colour, unless another label on the page has
taken that one; up to 10 or 20 labels use only that many, more distinct colours. Grey means no label or no match. Where cells share a pixel, a map shows a random one of them. Above a million cells, the maps
and thumbnails show a random million; the tables count all.

Fields of view that share their coordinates are drawn side by side at one scale, with captions. The report looks for them in the donor
column and in the source's columns with names such as `fov`, `image`, `roi`, `sample`, `slide`, `library_id` or `patient`.
It ignores a column whose values already lie side by side, like the tiles of a stitched slide. If cells still collide,
it searches the first 30 other columns for one whose values separate them. Without one, the cells are drawn as one image. The page
warns if there are further columns, or if the annotations cannot be read.
