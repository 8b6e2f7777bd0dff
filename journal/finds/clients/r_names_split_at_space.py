"""A barcodes.tsv of docs/r.md is split at spaces if its names start with a number, as `paste(image, object)` does."""

import numpy as np
from harness import load_cells, run_scenario
from scipy.io import mmwrite
from scipy.sparse import csc_array

IMAGE_SIZE = 631


def check_names(consortium, is_control):
    cells, directory = load_cells("teaseq", "protein", donor_count=6), consortium.directory / "protein"
    images, objects = np.divmod(np.arange(len(cells)), IMAGE_SIZE)
    separator = "_" if is_control else " "
    cells.obs_names = [f"{image + 1}{separator}{number + 1}" for image, number in zip(images, objects, strict=True)]
    directory.mkdir()
    mmwrite(directory / "matrix.mtx", csc_array(cells.X.T))
    (directory / "features.tsv").write_text("\n".join(cells.var_names) + "\n")
    (directory / "barcodes.tsv").write_text("\n".join(cells.obs_names) + "\n")
    cells.obs.to_csv(directory / "metadata.csv")
    lines = consortium.run_command("site", "inspect", "protein").stdout.splitlines()
    print(next(line for line in lines if line.startswith("cells")))
    result = consortium.run_command(
        "site", "inspect", "protein", "--cell-metadata", "protein/metadata.csv", check=False
    )
    return result.stderr.strip() if result.returncode else None


if __name__ == "__main__":
    run_scenario(check_names)
