# A remote worker kept the cells of a removed version

- **Found by** an independent test of remote workers.
- **Symptom.** After `site remove-dataset DIGEST`, the worker did not restart, and the site kept trying to repair the dataset.
- **Cause.** The serving site polled the catalog, but that removal writes only a tombstone.
- **Fix.** `list_catalog_inputs` names all directories that the list of registrations depends on, and the site polls those.
- **Tests.** `test_serving_site_forgets_a_removed_version` in `tests/site/daemon/test_generations.py`.
- **Cost.** None.
