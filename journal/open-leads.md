# Leads from the fixes of 0.6.0

These were seen while fixing, mostly by reading the code. None has a test, unless the [known issues](../README.md#known-issues)
list it. The `LEADS.md` files in [`finds/`](finds/) have the leads of the independent tests.

## Not measured

- The burst against 0.5.0, after the gates, the flush of policy edits and the flags of means.
- `make accuracy` outside its parts on real data, overlap and floors. `reference.csv` and most figures of the manual are those of 0.5.0.
- An atlas of 100 sites. One of 6 sites took about 1 s longer than its earlier 6 s, on a loaded machine.
- An import of 30 million cells. The comparison of cells allocates up to 86 bytes for each.
- The rate at three times the capacity, 100,000 ended runs, and an atlas of 4,096 runs.

## Persons

- No set of 300 generated histories has passed at its first run. Three sets had 1, 1 and 5 failures, whose seeds pass now.
- The model has no servers, no restore of an older backup, and no concurrent commands.
- Split batches, and batches with dropped exclusions, cannot be imported again from their source.
- A pool of dropped cells counts a person twice, so the finished runs of its version release nothing more.
- `site withdraw --donor 100000` does not find a stored `1e+05`.

## Atlases

- `make faults` has competing commands, but no withdrawal from an atlas and no policy edit.
- A run's row can go from `failed` to `succeeded` if its labels arrive just as a donor withdraws. The version's outcome stays.
- Records of versions that lose a decision are never deleted.
- A site that is restored with earlier annotations fails an unfinished atlas.
- A server stores the last catalog that arrives, and not the highest version.
- A mirror once stayed outdated for 70 s.

## Servers

- A site that is retired while its catalog is marked as outdated appears to hide its reports for good.
- A server that keeps restarting takes its runs back each time.
- Filters other than an exact name list up to 10,000 runs in the client.
- Every run keeps 8 kB at three servers for good.
- Some wire code for nodes of 0.4.0 remains, such as `is_unknown_kind_error`.

## Storage

- Retention and an atlas's summary read the site's name from `certificate.pem`, and so probably fail while that file is invalid.
- A researcher's `run remove` fails on a full data disk. The steward's works.
- A site that is installed again, and reaches no server before its first `site prepare`, can create a second secret.
- The fallback of `read_checkpoint`, the creation of `removed-runs/` and the skipped `rmdir` on a frozen mirror have no test.
- `test_logged_state.py` accepts that a backup restores a lost audit entry without a report.

## Method and means

- The noise alone makes half of the genes `suppressed` that the pools would pass. In `teaseq` with eight random donors, 875 of
  2,019 genes were suppressed, against 3 in 0.5.0.
- A gene set is `suppressed` only if most of its genes are.
- Datasets of 0.4.0 and 0.5.0 still run, so their links leave with the earlier pools.
- `tests/atlas/test_map.py` now counts a gene if any population has a value, instead of all.

## Inputs

- `log1p` of an element of `obsm` that is signed, or named like an embedding, still counts as the record of `X`.
- Two unknown, exclusive antibodies are taken for hashtags, and need `--keep-feature`.
- `run submit` accepts a repeated name without a word. The cosmetic faults of the pages remain.
- No test runs the recipe for R.
