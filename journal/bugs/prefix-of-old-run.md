# A prefix selected only among the newest 10,000 runs

- **Found by** a review of the documented limits.
- **Symptom.** An older run was "unknown", and a prefix that it shared selected the newer run without an error.
- **Cause.** The client searched a list of the newest runs.
- **Fix.** The request has the prefix, and the ledger's query applies it before the count.
- **Test.** `tests/simulator/cluster/test_prefixes.py`.
- **Cost.** A server scans the index entries of all runs that the researcher sees, instead of reading 10,000 records.
