"""Compares the labels, genes, profiles, exports and atlas map of `teaseq` with the sender's own cells.

It prints the figures of each step: as prepared, after `site prepare --add` and after a withdrawal. `--control` prepares
all cells at once and withdraws nobody.
"""

import numpy as np
import pandas as pd
from harness import complete_atlas, load_cells, run_scenario

import fedmatch

MIN_ACCURACY, MIN_CORRELATION, MIN_CELL_COUNT = 0.7, 0.8, 30


def normalize_counts(data):
    counts = data.to_df()
    totals = counts.sum(axis=1)
    return np.log1p(2 * counts.div(totals / totals.mean(), axis=0))


def compare_means(name, values, labels, expected):
    """Return a failure if the features' means by label do not follow the sender's `expected` ones."""
    counts = labels.value_counts()
    means = values.groupby(labels, observed=True).mean().dropna(axis=1, how="all")
    means = means.loc[counts.index[counts >= min(MIN_CELL_COUNT, counts.median())].intersection(means.index)]
    expected = expected.loc[means.index, means.columns]
    correlations, errors = means.corrwith(expected), (means - expected).stack()
    worst = {key: (round(means.loc[key], 2), round(expected.loc[key], 2)) for key in errors.abs().nlargest(4).index}
    print(f"  {name}: {len(correlations)} features, median r {correlations.median():.2f}; worst {worst}", flush=True)
    return [f"{name} has a median r of {correlations.median():.2f}"] * int(correlations.median() < MIN_CORRELATION)


def compare_formats(consortium, run_id, cells):
    failures = []
    for suffix, read_table in (("csv", pd.read_csv), ("parquet", pd.read_parquet)):
        options = ("--directory", "north", "--genes", "*", "--output", f"result.{suffix}")
        consortium.run_command("site", "export", run_id, *options)
        table = read_table(consortium.directory / f"result.{suffix}").set_index("cell").loc[cells.obs_names]
        imputed = cells.obsm["match_imputed"]
        if not np.allclose(table[[f"imputed_{name}" for name in imputed]], imputed, atol=1e-5, equal_nan=True):
            failures.append(f"the genes of the {suffix} export differ from those of annotate")
        if (
            not table["match_label"]
            .astype(object)
            .fillna("")
            .equals(cells.obs["match_label"].astype(object).fillna(""))
        ):
            failures.append(f"the labels of the {suffix} export differ from those of annotate")
    return failures


def check_atlas(consortium, client, name, protein, rna):
    complete_atlas(client, name)
    run_id, protein, rna = client.get_atlas_status(name).runs[0].run_id, protein.copy(), rna.copy()
    genes = normalize_counts(rna).groupby(rna.obs["label"], observed=True).mean()
    markers = np.log1p(protein.to_df()).groupby(protein.obs["label"], observed=True).mean()
    client.impute_genes(run_id)
    client.impute_proteins(run_id)
    fedmatch.annotate(protein, consortium.directory / "north", run_id, genes="*")
    fedmatch.annotate(rna, consortium.directory / "south", run_id, markers="*")
    accuracies = [
        np.mean(item.obs["match_label"].astype(str) == item.obs["label"].astype(str)) for item in (protein, rna)
    ]
    print(f"{name}: label accuracies {accuracies[0]:.2f} and {accuracies[1]:.2f}")
    failures = ["a label accuracy is too low"] * int(min(accuracies) < MIN_ACCURACY)
    failures += compare_means("gene profiles", protein.obsm["match_imputed"], protein.obs["match_label"], genes)
    failures += compare_means("marker profiles", rna.obsm["match_imputed"], rna.obs["match_label"], markers)
    failures += compare_formats(consortium, run_id, protein)
    client.impute_genes(run_id, genes.std().nlargest(100).index)
    fedmatch.annotate(protein, consortium.directory / "north", run_id)
    failures += compare_means("named genes", protein.obsm["match_imputed"], protein.obs["match_label"], genes)
    for has_metacells in (False, True):
        rows = client.load_atlas_map(name, genes=genes.std().nlargest(100).index, metacells=has_metacells)
        rows = rows[rows.obs["site"] == "south"]
        failures += compare_means(f"map, metacells={has_metacells}", rows.to_df(), rows.obs["label"], genes)
    return [f"{name}: {failure}" for failure in failures]


def check_values(consortium, is_control):
    consortium.create_nodes("north", "south")
    cells = {"north": load_cells("teaseq", "protein", 10), "south": load_cells("teaseq", "rna", 10)}
    sides, late_donors = {"north": "protein", "south": "rna"}, [] if is_control else ["P7", "P8", "P9", "P10"]
    first = {site: data[~data.obs["donor"].isin(late_donors)].copy() for site, data in cells.items()}
    for site, side in sides.items():
        consortium.prepare_cells(site, side, first[site])
    client = consortium.start_nodes()
    failures = check_atlas(consortium, client, "prepared", *first.values())
    if is_control:
        return "; ".join(failures)
    for site, side in sides.items():  # The batch has its cells and its features in reverse order.
        batch = cells[site][cells[site].obs["donor"].isin(late_donors)].copy()[::-1].copy()[:, ::-1].copy()
        batch.write_zarr(consortium.directory / f"{site}-batch.zarr")
        consortium.prepare_dataset(site, side, "--add", f"{site}-batch.zarr")
    consortium.run_command("check", "--directory", "analyst", "--wait-for=north", "--wait-for=south")
    failures += check_atlas(consortium, client, "added", *cells.values())
    for site in sides:
        consortium.run_command("site", "withdraw", "--directory", site, "--dataset", "blood", "--donor", "P2")
    consortium.run_command("check", "--directory", "analyst", "--wait-for=north", "--wait-for=south")
    failures += check_atlas(consortium, client, "withdrawn", *(x[x.obs["donor"] != "P2"] for x in cells.values()))
    return "; ".join(failures)


if __name__ == "__main__":
    run_scenario(check_values)
