"""Coarse lineages: their marker and gene tables, the calls of a dataset, and the overlap of two datasets."""
