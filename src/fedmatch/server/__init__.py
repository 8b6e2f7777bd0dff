"""The server process: ledger, scheduling and the researcher API."""
