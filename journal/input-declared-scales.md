# Proving or declaring the value scale

## Problem

Release 0.4.0 chose between linear values and logarithms by the shape of the distribution, with about 25 thresholds. Each
repair of one file broke another: logarithms of rare markers have long tails, and linear values of one cell type have short
ones. A wrong scale lowers the accuracy on `mibi_breast` from 0.81 to 0.67, with exit code 0. Denoised fractions of some
genes were read as logarithms.

## Options

| Option | Real test files that need an option | Result |
|---|---|---|
| More thresholds | 0 | Known misreads were left, and new files kept adding to them |
| Ranks instead of values | 0 | An earlier experiment lost 0.02 to 0.09 on seven of nine real pairs |
| Always ask | 28 of 28 | Safe, but counts leave no doubt |
| Integers, a maximum above 4,096, or `uns["log1p"]` | About 11 of 24, by an earlier estimate | Asks for antibody counts and for Seurat's output |
| **Metadata, a range, or an exact identity** | **8 of 28** | Chosen |

The eight are the protein files of `mibi_breast`, `mibi_dcis`, `codex_pancreas` and `cytof_blood`, the denoised RNA of
`codex_pancreas`, and the CODEX, HALO and inForm samples. The suggestion equals the earlier reading for seven. It is wrong
for the HALO sample, which has ten cells.

## The identity

`expm1` of a log-normalised cell is a multiple of one unit. The five smallest distinct values of a cell must be within 0.02 of
distinct integer multiples, for a smallest count of up to 32, and fit twice as well as the values themselves: tiny linear
values nearly equal their own logarithms. Nine in ten cells with three distinct values must fit. Seurat's default CLR has the
identity in each marker instead.

Random subsets of 15, 50, 300 and 2,000 genes of five real RNA files, and of 6, 15 and 46 antibodies of two panels:

| Values | Proved rightly | Asked | Wrong |
|---|---|---|---|
| Counts | 25 | 1, as empty droplets; that check now needs 50 genes | 0 |
| `log1p` per 10,000 or per median total, `log2` per million | 66 | 0 | 0 |
| The same, rounded to three decimals | 19 | 1 | 0 |
| CLR by marker or by cell | 12 | 0 | 0 |
| Linear, per 10,000 or per median total | 24 | 16 | 0 |
| Fractions | 0 | 20 | 0 |

The inference takes 0.2 CPU seconds for 200,000 cells, against 0.35 before.

## What failed

- **The same identity for linear values.** Not built: rounded logarithms are multiples of their rounding step.
- **A header such as `Cell: Mean` as metadata.** Users transform a table and keep its header.
- **Trusting `uns["log1p"]`.** It outlives an assignment to `X`, so it counts only for a maximum between 1 and 20.
- **Refusing linear data with dim cells,** to find a sample of logarithms among them. In a real CyTOF file, 9% of the events
  stay below 20. Debris continues into slightly brighter events, and logarithms do not, so the check compares those two counts.
  A sample of logarithms can still hide among many dim cells, if it is no file or donor of its own.
- **The range of a single column.** A serum level among log-normalised genes made them linear. Ten features must be large.

## Two further declarations

A spillover matrix is applied because the FCS standard prescribes uncompensated values. The test for a double compensation
used to decide; now it refuses, and so does a matrix whose coefficients are too small for it.

A batch correction that varies within donors cannot be undone, and defeats the donor floor. Negative values or absent zeros
are its traces, so they need a declaration. A correction that was clipped at zero has neither. Requiring the identity instead
would catch it, but also refuse every table of TPM.

## Inputs of the earlier studies that are now refused

Of the 63 small inputs that earlier releases misread, 56 are read without an option. These seven are ambiguous. Each gets the
right suggestion, and the right result with the option.

| Input | Why it is ambiguous | Option |
|---|---|---|
| Z-scored linear values | Z-scored logarithms of rare markers have the same shape | `--value-scale intensities` |
| Linear values up to 15, or divided by the 99th percentile (two inputs) | Logarithms have the same range | `--value-scale intensities` |
| Arcsinh values under a QuPath header | Mean ion counts have the same range and header | `--value-scale log` |
| Z-scored logarithms beside `row` and `col` | Z-scored linear values of one cell type have the same shape | `--value-scale scaled` |
| dsb values | Background-subtracted intensities have the same range | `--value-scale log` |
| A plain column `ITLN1` after the markers | It can be a transcript, an imputed gene or a score | `--panel` |
