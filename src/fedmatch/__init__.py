"""Federated matching of single cells between a protein site and an RNA site."""
