"""Copies of run records and of the sites' restrictions: the ledger, pulls, quorums and the catch-up state."""
