"""Durable files, the ledger of run records and its replication."""
