"""After `annotate(genes="*")` with 5,000 genes, `write_h5ad` fails and leaves an unreadable file."""

import anndata
from harness import complete_run, run_scenario

import fedmatch


def check_saving(consortium, is_control):
    consortium.run_command("simulate", "--cells", 5000, "--seed", 1, "--output", "data")
    consortium.create_nodes("north", "south")
    consortium.prepare_dataset("north", "protein", "data/protein.h5ad")
    consortium.prepare_dataset("south", "rna", "data/rna.h5ad")
    client = consortium.start_nodes()
    client.impute_genes(run_id := complete_run(client, "north", "south"))
    cells, path = anndata.read_h5ad(consortium.directory / "data/protein.h5ad"), consortium.directory / "own.h5ad"
    cells.write_h5ad(path)
    genes = anndata.read_h5ad(consortium.directory / "data/rna.h5ad").var_names[:4000] if is_control else "*"
    fedmatch.annotate(cells, consortium.directory / "north", run_id, genes=genes)
    print(f"anndata {anndata.__version__}; match_imputed has the shape {cells.obsm['match_imputed'].shape}")
    try:
        cells.write_h5ad(path)
    except (OSError, RuntimeError) as error:
        try:
            state = f"has the entries {list(anndata.read_h5ad(path).obsm)} in obsm"
        except Exception as read_error:
            state = f"cannot be read ({read_error!r})"
        return f"write_h5ad raised {error!r}, and the overwritten file {state}"
    return None


if __name__ == "__main__":
    run_scenario(check_saving)
