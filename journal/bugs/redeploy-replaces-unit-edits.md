# A deployment over the output of 0.2.0 replaced edits of the unit

**Found by** an independent reading of the upgrade code. Edited `User=` and `ExecStart=` lines were replaced silently.

**Cause.** Without `generated.json`, every generated line counted as changed.

**Fix.** Without a record the file is kept, and a warning names the generated lines that it lacks.

**Test.** `tests/deploy/test_redeployment.py`.
