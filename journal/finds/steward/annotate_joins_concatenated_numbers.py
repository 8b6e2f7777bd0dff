"""`anndata.concat` with `index_unique` names row numbers `0-a`, `1-a` and so on.

Rows are deleted before a second `concat`. The control has the number last, as in `a-0`.
"""

import anndata
from steward import OPTIONS, run_scenario

import fedmatch
from fedmatch.errors import InputError


def concatenate_samples(samples):
    for sample in samples.values():
        sample.obs_names = list(map(str, range(sample.n_obs)))
    cells = anndata.concat(samples, index_unique="-")
    if OPTIONS.control:
        cells.obs_names = ["-".join(name.split("-")[::-1]) for name in cells.obs_names]
    return cells


def find_bug(consortium):
    consortium.run_command("simulate", "--cells", 5000, "--seed", 1, "--output", "data")
    source = anndata.read_h5ad(consortium.root / "data/protein.h5ad")
    source.obs["original_name"] = source.obs_names
    cells = concatenate_samples({"a": source[:2500].copy(), "b": source[2500:].copy()})
    cells.write_h5ad(consortium.root / "cells.h5ad")
    consortium.run_command("match", "--protein", "cells.h5ad", "--rna", "data/rna.h5ad", "--output", "matched")
    (result_path,) = (consortium.root / "matched").glob("protein*.h5ad")
    fedmatch.annotate(cells, result_path)
    filtered = concatenate_samples({"a": source[100:2500].copy(), "b": source[2600:].copy()})
    try:
        fedmatch.annotate(filtered, result_path)
    except InputError as error:
        print(error)
        return None
    expected = cells.obs.set_index("original_name").loc[filtered.obs["original_name"], "match_pair"].to_numpy()
    count = int((expected != filtered.obs["match_pair"].to_numpy()).sum())
    return f"{count} of {filtered.n_obs} cells have another cell's result" if count else None


run_scenario(find_bug)
