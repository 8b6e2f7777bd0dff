# One site's failed disk blocks the atlases of all other sites

- **Kind.** PROMISE, and a regression: release 0.5.0 accepts both atlases.
- **Promise.** An absent or slow site delays only its own runs (docs/guarantees.md).
- **Steps.** The flushes of site `rna-2` fail, and its steward edits the policy. A researcher submits an atlas of
  `protein-1` and `rna-1` only, once while `rna-2` serves and once after it has stopped.
- **Result.** Both submissions raise `UnavailableError`: "site rna-2 cannot publish its policy". The servers store that mark, so
  it lasts until the site is repaired or retired. `atlas update` reads the datasets in the same way.
- **Cause.** `Client._list_all_datasets` in `client.py` raises for every site of `list_unknown_catalogs`, whether or not
  the atlas's selection can include it.
- **Control.** `--control` edits the policy on a working disk, and both atlases are accepted.
