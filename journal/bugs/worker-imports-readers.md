# Workers imported the readers' libraries

Found by the tests of worker failures, which took pyarrow's background thread for the sign of a ready worker.

**Cause.** A dataset's options took `ValueScale` from the module that infers it, and that had begun to import pandas.

**Fix.** They take it from `sources/base.py`, which defines it and has no heavy imports.

**Test.** `tests/site/daemon/test_worker_imports.py`
