"""A proof of a scale concerns the very matrix that is read, in each of its files."""

import numpy as np
import pandas as pd
import pytest
from scipy.sparse import csr_matrix

from fedmatch.datasets.inspection import inspect_source
from fedmatch.datasets.sources.anndata_objects import write_input
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.scale import AmbiguousScaleError, infer_value_scale
from tests.datasets.sources.reading import open_files
from tests.datasets.sources.test_scale import ANTIBODY_COUNTS, INTENSITIES, NORMALIZED, standardize_columns
from tests.datasets.sources.writing import create_anndata, write_h5ad

SMALL = 15 * INTENSITIES / INTENSITIES.max()
LOGARITHMS = np.log1p(INTENSITIES)


def create_cells(values, has_record=True, **layers):
    cells = create_anndata(pd.DataFrame(values, dtype=np.float32).add_prefix("Marker"))
    cells.layers.update(layers)
    cells.uns.update({"log1p": {}} if has_record else {})
    return cells


def read_scale(paths, side="protein"):
    with open_files(paths, side) as source:
        try:
            return infer_value_scale(source)
        except AmbiguousScaleError:
            return "ambiguous"


LAYER_CASES = {
    "z-scores beside the logarithms": (standardize_columns(INTENSITIES), {"log": LOGARITHMS}, "ambiguous"),
    "small values beside the logarithms": (SMALL, {"log": np.log1p(SMALL), "counts": ANTIBODY_COUNTS}, "ambiguous"),
    "counts": (LOGARITHMS, {"counts": ANTIBODY_COUNTS}, "log"),
    "large linear values": (standardize_columns(LOGARITHMS), {"raw": INTENSITIES}, "scaled"),
    "small linear values": (np.log1p(SMALL), {"raw": SMALL}, "log"),
    "values before the normalisation": (
        standardize_columns(np.log1p(SMALL / SMALL.sum(axis=1, keepdims=True) * np.median(SMALL.sum(axis=1)) * 1.03)),
        {"raw": SMALL},
        "scaled",
    ),
    "copies before the scaling": (
        standardize_columns(np.log1p(SMALL)).clip(max=5),
        {"raw": SMALL, "log": np.log1p(SMALL).astype(np.float32)},
        "scaled",
    ),
    "further transformation": (LOGARITHMS, {"raw": INTENSITIES, "arcsinh": np.arcsinh(INTENSITIES / 5)}, "log"),
    "layer of strings": (LOGARITHMS, {"calls": np.where(SMALL > 1, "high", "low").astype(object)}, "log"),
    "scaled copy": (LOGARITHMS, {"scaled": standardize_columns(LOGARITHMS).clip(max=2)}, "log"),
}


@pytest.mark.parametrize("case", LAYER_CASES)
def test_log1p_record_applies_only_if_it_cannot_describe_a_layer_alone(tmp_path, case):
    values, layers, expected_scale = LAYER_CASES[case]
    cells = create_cells(values, **layers)
    write_input(cells, tmp_path / "object.h5ad", None)
    assert read_scale([write_h5ad(tmp_path, cells)]) == read_scale([tmp_path / "object.h5ad"]) == expected_scale


AREAS = np.log1p(INTENSITIES[:, :2] + 3)


@pytest.mark.parametrize(
    ("key", "element", "expected_scale"),
    [
        ("morphology", AREAS, "ambiguous"),
        ("morphology", csr_matrix(AREAS), "ambiguous"),
        ("morphology", pd.DataFrame(AREAS, columns=["area", "length"]), "ambiguous"),
        ("morphology", 100 * np.expm1(AREAS), "log"),
        ("X_umap", AREAS, "log"),
        ("X_scvi", standardize_columns(AREAS), "log"),
        ("probabilities", AREAS / AREAS.sum(axis=1, keepdims=True), "log"),
        ("calls", pd.DataFrame({"call": np.where(AREAS[:, 0] > 3, "high", "low")}), "log"),
    ],
)
def test_log1p_record_applies_only_if_it_cannot_describe_obsm_alone(tmp_path, key, element, expected_scale):
    cells = create_cells(LOGARITHMS)
    cells.obsm[key] = element.set_axis(cells.obs_names) if isinstance(element, pd.DataFrame) else element
    write_input(cells, tmp_path / "object.h5ad", None)
    assert read_scale([write_h5ad(tmp_path, cells)]) == read_scale([tmp_path / "object.h5ad"]) == expected_scale


@pytest.mark.parametrize("correction", ["regress_out", "combat"])
@pytest.mark.parametrize(("values", "expected_scale"), [(np.log1p(SMALL), "scaled"), (SMALL, "ambiguous")])
def test_log1p_record_applies_to_a_corrected_copy_of_the_layer(tmp_path, correction, values, expected_scale):
    annotations = pd.DataFrame({"total": INTENSITIES.sum(axis=1), "batch": np.resize(list("abc"), len(values))})
    if correction == "regress_out":
        design = np.column_stack([np.ones(len(values)), annotations["total"]])
        values = values - design @ np.linalg.lstsq(design, values, rcond=None)[0]
    else:
        values = pd.DataFrame(values).groupby(annotations["batch"]).transform(lambda x: (x - x.mean()) / x.std()).values
    cells = create_cells(standardize_columns(values).clip(max=4), log=np.log1p(SMALL).astype(np.float32))
    cells.obs = annotations.set_axis(cells.obs_names)
    write_input(cells, tmp_path / "object.h5ad", None)
    assert read_scale([write_h5ad(tmp_path, cells)]) == read_scale([tmp_path / "object.h5ad"]) == expected_scale


@pytest.mark.parametrize("transform", [standardize_columns, lambda values: values / values.sum(axis=1, keepdims=True)])
def test_one_file_on_another_scale_among_logarithms_is_refused(tmp_path, transform):
    parts = np.split(LOGARITHMS, 4)
    paths = [write_h5ad(tmp_path, create_cells(part), f"{index}.h5ad") for index, part in enumerate(parts)]
    assert read_scale(paths) == "log"
    write_h5ad(tmp_path, create_cells(transform(parts[3])), "3.h5ad")
    assert read_scale(paths) == "ambiguous"


def test_scaled_cells_among_logarithms_of_one_file_are_refused(tmp_path):
    values = np.vstack([LOGARITHMS[:300], standardize_columns(LOGARITHMS[300:])])
    assert read_scale([write_h5ad(tmp_path, create_cells(np.random.default_rng(0).permutation(values)))]) == "ambiguous"


@pytest.mark.parametrize(("has_record", "expected_scale"), [(True, "log"), (False, "ambiguous")])
def test_uncentred_z_scores_of_rare_genes_prove_no_linear_scale(tmp_path, has_record, expected_scale):
    generator = np.random.default_rng(0)
    values = np.hstack([np.tile(np.log1p(NORMALIZED), (2, 1)), np.eye(800) * generator.uniform(1, 2, 800)])
    values /= values.std(axis=0)
    assert np.median(values.max(axis=1)) > 20
    assert read_scale([write_h5ad(tmp_path, create_cells(values, has_record))], "rna") == expected_scale


def test_logarithms_with_one_total_are_not_read_as_linear(tmp_path):
    values = 1e4 * np.log1p(NORMALIZED) / np.log1p(NORMALIZED).sum(axis=1, keepdims=True)
    assert read_scale([write_h5ad(tmp_path, create_cells(values))], "rna") == "ambiguous"
    assert read_scale([write_h5ad(tmp_path, create_cells(NORMALIZED))], "rna") == "intensities"


def test_inspection_names_the_commands_that_take_the_scale(tmp_path):
    inspection, _ = inspect_source(write_h5ad(tmp_path, create_cells(LOGARITHMS, False)), "protein", SourceOptions())
    assert "--value-scale log to `site prepare`, or --protein-scale log to `match`" in inspection.warnings[0]


@pytest.mark.xfail(strict=True, reason="any large positive values can be a linear measurement")
def test_square_roots_are_not_read_as_linear(tmp_path):
    assert read_scale([write_h5ad(tmp_path, create_cells(np.sqrt(100 * INTENSITIES), False))]) != "intensities"
