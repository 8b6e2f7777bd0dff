# A rebuilt server answered with an empty list

- **Found by** three independent tests, of the core, the requests and restores.
- **Symptom.** `run list` printed nothing and exited with 0.
- **Cause.** A directory without an anchor file was taken for a new consortium's.
- **Fix.** No file certifies a server; see [the levels](../catch-up-levels.md).
- **Test.** `rebuild_the_confirming_server` in `tests/simulator/cluster/test_safeguards.py`.
- **Cost.** `run list` exits with 3 until each known site has connected once.
