# A column of genes replaced the marker names

Found by an independent test of the readers. With a numbered `var`, the column with the most gene symbols or Ensembl ids
was selected before the marker columns were tried, so a panel lost its links.

Such a column now needs over twice as many known names as the best marker column. Test:
`tests/datasets/sources/test_competing_evidence.py`.
