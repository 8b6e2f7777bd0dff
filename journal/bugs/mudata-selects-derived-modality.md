# A derived MuData modality was selected

Found by an independent test of the readers. A single name that contained `gene` or `adt` won, even `GeneActivity` or
`predicted_ADT`.

A name that denotes activities, scores, predictions or imputations now needs `--layer`. Test:
`tests/datasets/sources/test_competing_evidence.py`.
