# A worker that the inventory moves to another site still serves the first

**LEAK. Plain use:** the operator corrects a worker's `site` and repeats `cluster deploy`, before anything is installed.

**Promises.** "Edit the inventory and repeat the command" (docs/deployment.md). A remote worker receives the values of single
cells, so it has to be a machine inside that site's hospital (docs/workers.md).

**Steps.** The inventory first gives `w1` to `north`, then to `south`, with the same host. Both commands exit with 0 and print no
warning. After the installation, `north` connects to `w1`, which is `south`'s machine, and logs it as a ready worker. `south` has
no worker.

**Cause.** `_write_worker` (`deploy/deployment.py`) admits a worker only if its directory does not exist, and never checks with
which site its keys are paired. `nodes/north/workers/w1` stays too.

**Control.** With the right site from the start, only `south` uses the worker.

**Fix.** Refuse a worker whose `pair_id` belongs to another site, or pair it again and delete the earlier admission.
