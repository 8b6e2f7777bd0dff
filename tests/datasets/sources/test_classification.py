"""Headers in the conventions of segmentation, cytometry and analysis software. Each must give exactly its markers."""

import anndata
import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.inspection import inspect_source
from fedmatch.datasets.sources.base import PanelRow, SourceOptions
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.panel import PanelRequiredError
from tests.datasets.sources.reading import read_dense
from tests.datasets.sources.writing import CELL_COUNT, MARKERS, draw_columns, draw_intensities, write_fcs, write_table

NOVEL_MARKER = "ITLN1"
PANEL = [*MARKERS, NOVEL_MARKER]

# The template of the expected columns; those of other columns for each marker; names of continuous columns.
CONVENTIONS = {
    "QuPath 0.2": (
        "Cell: {} mean",
        ["Nucleus: {} mean", "Cell: {} std dev", "Cytoplasm: {} max", "Smoothed: 25 µm: Cell: {} mean"],
        ["Nucleus: Max caliper", "Nucleus/Cell area ratio", "Delaunay: Mean distance", "Nucleus: Hematoxylin OD mean"],
    ),
    "QuPath 0.5": (
        "{}: Cell: Mean",
        ["{}: Cell: Median", "{}: Membrane: Mean", "{}: Cell: Percentile: 70.0", "{}: Cell: Haralick Entropy (F8)"],
        ["Detection probability", "Cell: Length µm", "DAPI: Nucleus: Mean", "Distance to annotation with Tumor µm"],
    ),
    "QuPath intensity features": ("ROI: 0.50 µm per pixel: {}: Mean", ["ROI: 0.50 µm per pixel: {}: Std.dev."], []),
    "MCMICRO masks": ("{}_cellRingMask", ["{}_nucleiRingMask", "{}_cytoRingMask"], ["DNA_1_cellRingMask", "Extent"]),
    "MCMICRO sums": ("{}", ["{}_intensity_sum"], ["Hoechst1", "A488", "MajorAxisLength"]),
    "MCMICRO medians": ("{}", ["{}_intensity_median", "{}_gini_index"], []),
    "HALO": (
        "{} Cell Intensity",
        ["{} Nucleus Intensity", "{} % Nucleus Completeness"],
        ["Cell Area (µm²)", "Nucleus Roundness", "DAPI Cell Intensity"],
    ),
    "inForm": (
        "Entire Cell {} (Opal 520) Mean (Normalized Counts, Total Weighting)",
        ["Entire Cell {} (Opal 520) Total (Normalized Counts, Total Weighting)"],
        ["Entire Cell Autofluorescence Mean (Normalized Counts, Total Weighting)", "Nucleus Axis Ratio"],
    ),
    "CODEX with descriptions": ("{} - T helper cells:Cyc_2_ch_2", [], ["HOECHST1:Cyc_1_ch_1", "size:size"]),
    "HORIZON": ("Cells/Mean Intensity ({} - Cy5 (1))", ["Nuclei/Mean Intensity ({} - Cy5 (1))"], ["Cells/Area in μm²"]),
    "CellProfiler": (
        "Intensity_MeanIntensity_{}",
        [
            *(f"Intensity_{name}_{{}}" for name in ("IntegratedIntensity", "MADIntensity", "MeanIntensityEdge")),
            *("Intensity_UpperQuartileIntensity_{}", "Location_MaxIntensity_X_{}", "Texture_Variance_{}_3_00_256"),
        ],
        ["AreaShape_FormFactor", "Neighbors_PercentTouching_4", "Correlation_K_CD3_CD4"],
    ),
    "ark": ("{}", ["{}_nuclear"], ["major_minor_axis_ratio", "perim_square_over_area", "centroid_dif", "nc_ratio"]),
    "MIBI elements": ("{}", [], ["Au", "Ca", "Fe", "Na", "P", "Si", "Ta", "dsDNA", "Background", "Noodle"]),
    "histoCAT": ("Cell_{}(Nd142Di)", [], ["Cell_DNA1(Ir191Di)", "Cell_80ArAr(ArAr80Di)", "Percent_Touching"]),
    "Visiopharm": ("Intensity (Cell) - {}", ["Intensity (Nucleus) - {}"], ["Object info (cell) - Form factor"]),
    "CosMx": ("Mean.{}", ["Max.{}"], ["AspectRatio", "Width", "Mean.DAPI", "nCount_negprobes"]),
    "FlowJo": ("Comp-FITC-A :: {}", ["FITC-A :: {}", "Comp-FITC-H :: {}"], ["FSC-A", "Comp-BV510-A :: Live Dead"]),
    "Cytobank": ("142Nd_{} (v)", [], ["Event_length", "191Ir_DNA1 (v)", "190BCKG", "Residual", "tSNE1"]),
    "scikit-image": ("intensity_mean-{}", ["intensity_max-{}"], ["axis_major_length", "feret_diameter_max"]),
    "standardised copies": ("{}", ["{}_z", "{}_asinh"], ["UMAP_1", "PC2", "pseudotime"]),
    "unknown suffix": ("{}_smth", [], ["Area", "tumour_proximity"]),
    "upper case": ("{}", [], ["MAJORAXISLENGTH", "CELLAREA", "XMIN", "NUCLEUSPERIMETER"]),
    "ImageJ": ("{}", [], ["XM", "BX", "Circ.", "AR", "Round", "RawIntDen", "MinFeret", "StdDev"]),
    "MACSima": ("{} Cell Exp", ["{} Nucleus Exp"], ["Nuc Size"]),
    "scores": ("{}", ["{}_score", "distance_to_{}"], ["row", "col"]),
}
DISCRETE_COLUMNS = {
    "gates": dict.fromkeys(("CD3+", "CD4+ICOS+", "CD8a_pos", "CD20 Positive Classification"), 2),
    "clusters": dict.fromkeys(("kmeans", "leiden", "spatial_kmeans"), 9),
}


def assert_panel_is_read(path, expected, side="protein"):
    """A marker outside the table is stated in a panel if its column has no convention."""
    options = SourceOptions(panel=(PanelRow(NOVEL_MARKER, "feature"),) if NOVEL_MARKER in expected else ())
    with open_source(path, side, options) as source:
        np.testing.assert_allclose(read_dense(source, 100), expected, rtol=1e-6)
    assert len(inspect_source(path, side, options)[0].links) == len(MARKERS)


def list_unknown_columns(path, side="protein"):
    with pytest.raises(PanelRequiredError) as error:
        open_source(path, side)
    return [report.column for report in error.value.columns if report.role == "unknown"]


def write_h5ad(directory, *parts):
    anndata.AnnData(pd.concat(parts, axis=1).rename(index=str).astype(np.float32)).write_h5ad(directory / "cells.h5ad")
    return directory / "cells.h5ad"


@pytest.mark.parametrize("write_file", [write_table, write_h5ad, write_fcs])
@pytest.mark.parametrize("convention", CONVENTIONS)
def test_every_format_gives_one_column_for_each_marker(tmp_path, convention, write_file):
    template, other_templates, other_names = CONVENTIONS[convention]
    expected = draw_intensities(map(template.format, PANEL))
    others = draw_columns([*other_names, *(other.format(name) for other in other_templates for name in PANEL)])
    assert_panel_is_read(write_file(tmp_path, others, expected), expected)


@pytest.mark.parametrize("write_file", [write_table, write_h5ad])
@pytest.mark.parametrize("kind", DISCRETE_COLUMNS)
def test_discrete_columns_among_intensities_are_annotations(tmp_path, kind, write_file):
    expected = draw_intensities(MARKERS)
    codes = [draw_columns([name], level_count, int) for name, level_count in DISCRETE_COLUMNS[kind].items()]
    path = write_file(tmp_path, expected, *codes)
    assert_panel_is_read(path, expected)
    with open_source(path, "protein") as source:
        assert list(source.read_column(codes[0].columns[0])) == codes[0].iloc[:, 0].astype(str).tolist()


@pytest.mark.parametrize("write_file", [write_table, write_h5ad])
def test_known_marker_with_the_values_of_a_gate_requires_a_panel(tmp_path, write_file):
    path = write_file(tmp_path, draw_intensities(MARKERS), draw_columns(["FOXP3"], 2, int))
    assert list_unknown_columns(path) == ["FOXP3"]


@pytest.mark.parametrize("write_file", [write_table, write_h5ad])
def test_integers_under_an_unknown_name_require_a_panel(tmp_path, write_file):
    path = write_file(tmp_path, draw_intensities(MARKERS), draw_columns(["RCN", "foo", "leiden"], 12, int))
    assert list_unknown_columns(path) == ["RCN", "foo"]


def test_boolean_gates_are_annotations(tmp_path):
    expected = draw_intensities(PANEL)
    assert_panel_is_read(write_table(tmp_path, expected, expected.gt(9).add_suffix("+")), expected)


def test_metadata_among_counts_are_annotations(tmp_path):
    counts = draw_intensities(MARKERS).astype(int)
    metadata = draw_columns(["nCount_ADT", "nFeature_ADT", "nCount_RNA", "RNA_snn_res.0.8", "individual"], 9, int)
    path = write_table(tmp_path, counts, metadata)
    assert_panel_is_read(path, counts)
    with open_source(path, "protein") as source:
        assert source.column_names == tuple(metadata)
    assert list_unknown_columns(write_table(tmp_path, counts.assign(Hosp=np.arange(CELL_COUNT) // 100))) == ["Hosp"]


def test_marker_that_is_zero_in_the_first_rows_is_kept(tmp_path):
    expected = draw_intensities(PANEL)
    expected.loc[:250, NOVEL_MARKER] = 0
    assert_panel_is_read(write_table(tmp_path, expected), expected)


UNLISTED_MARKERS = ["ITLN1", "pS6", "H3K27me3", "ID2", "Nephrin", "CD4/CD8"]


@pytest.mark.parametrize("position", [0, 3, len(MARKERS)])
@pytest.mark.parametrize("write_file", [write_table, write_fcs])
def test_name_position_and_values_make_no_marker(tmp_path, write_file, position):
    values = draw_intensities([*MARKERS[:position], *UNLISTED_MARKERS, *MARKERS[position:]])
    assert list_unknown_columns(write_file(tmp_path, values)) == UNLISTED_MARKERS


def test_variables_and_stains_are_markers_by_the_metadata(tmp_path):
    values = draw_intensities([*MARKERS, *UNLISTED_MARKERS])
    detectors = [f"Nd{142 + index}Di" for index in range(values.shape[1])]
    for path in (write_h5ad(tmp_path, values), write_fcs(tmp_path, values, detectors=detectors, stains=list(values))):
        with open_source(path, "protein") as source:
            assert source.feature_names == tuple(values)


@pytest.mark.parametrize("write_file", [write_table, write_h5ad, write_fcs])
def test_derived_copy_of_an_unlisted_marker_is_no_feature(tmp_path, write_file):
    names = [*MARKERS, "phospho.S6", NOVEL_MARKER]
    path = write_file(tmp_path, draw_intensities([*names, *(f"{name}_lag" for name in names)]))
    with open_source(path, "protein", SourceOptions(keep_features=("phospho.S6", NOVEL_MARKER))) as source:
        assert list(source.feature_names) == names


@pytest.mark.parametrize(
    "name", ["Ki67", "S100", "B220", "Rb IgG", "156Gd_p38", "GM-CSF Ra", "ZAP70 (pY319)", "phospho-EGFR"]
)
@pytest.mark.parametrize("write_file", [write_table, write_h5ad, write_fcs])
def test_markers_that_resemble_other_columns_are_kept(tmp_path, name, write_file):
    with open_source(write_file(tmp_path, draw_intensities([*MARKERS, name])), "protein") as source:
        assert source.feature_names == (*MARKERS, name)


@pytest.mark.parametrize(
    "names", [["wobble"], ["PFS"], ["CD4_special"], [f"{name}_{end}" for name in MARKERS for end in "uv"]]
)
def test_columns_without_evidence_require_a_panel(tmp_path, names):
    plain = MARKERS if len(names) == 1 else []
    with pytest.raises(PanelRequiredError) as error:
        open_source(write_table(tmp_path, draw_intensities(plain), draw_columns(names)), "protein")
    assert [report.column for report in error.value.columns if report.role == "unknown"] == names


def test_two_antibodies_against_one_marker_are_both_kept(tmp_path):
    names = [*MARKERS, "CD3-2", "CD38-1", "CD38-2"]
    with open_source(write_table(tmp_path, draw_intensities(names)), "protein") as source:
        assert list(source.feature_names) == names


@pytest.mark.parametrize(
    ("names", "x", "y"),
    [
        (["In-Tile X", "In-Tile Y", "Absolute X", "Absolute Y"], 2, 3),
        (["CenterX_local_px", "CenterY_local_px", "CenterX_global_px", "CenterY_global_px"], 2, 3),
        (["UMAP_X", "UMAP_Y", "Location_Center_X", "Location_Center_Y"], 2, 3),
        (["row", "col"], 1, 0),
        (["Ypos", "Xpos"], 1, 0),
    ],
)
def test_best_coordinates_are_selected(tmp_path, names, x, y):
    positions, expected = draw_columns(names), draw_intensities(MARKERS)
    path = write_table(tmp_path, positions, expected)
    assert_panel_is_read(path, expected)
    with open_source(path, "protein") as source:
        np.testing.assert_allclose(source.read_coordinates(), positions.iloc[:, [x, y]], rtol=1e-6)


@pytest.mark.parametrize("template", ["{}|AHS0001|pAbO", "{}_TotalSeqB", "adt_{}"])
def test_antibodies_and_genes_of_one_table_are_separated(tmp_path, template):
    antibodies = draw_intensities(map(template.format, PANEL)).astype(int)
    genes = draw_columns(["CD4", *(f"GENE{index}" for index in range(500))], 3, int)
    path = write_table(tmp_path, pd.DataFrame({"Cell_Index": range(CELL_COUNT)}), antibodies, genes)
    path.write_text("####################\n## Analysis pipeline\n####################\n" + path.read_text())
    assert_panel_is_read(path, antibodies)
    with open_source(path, "rna") as source:
        assert source.feature_names == tuple(genes)


def test_gene_table_loses_only_controls_and_metadata(tmp_path):
    genes = [
        "IDS",
        "ID2",
        "MAX",
        "PC",
        "DNA2",
        "CD4",
        "RING1",
        "MT-CO1",
        "COL1A1",
        "AC004.1",
        "NEGR1",
        "Y_RNA",
        "HLA-Z",
    ]
    genes += [f"ZNF{number}" for number in range(100, 150)]
    others = ["fov", "NegPrb3", "SystemControl7", "BLANK_0006", "nCount_RNA", "percent.mt", "S.Score", "UMAP1"]
    others += ["Age", "SEX", "Time", "Tissue", "__not_aligned", "N_noFeature", "res.0.8", "cnv_burden"]
    with open_source(write_table(tmp_path, draw_columns([*genes, *others], 5, int)), "rna") as source:
        assert list(source.feature_names) == genes


@pytest.mark.parametrize("name", ["Total ERK", "Nuclear Lamin", "Surface IgM", "HBV core", "Phospho-Histone H3"])
@pytest.mark.parametrize("template", ["Cell: {}: Mean", "{} Cell Exp", "{}_Nd144", "{} FITC-A"])
def test_naming_convention_overrides_the_words_of_a_name(tmp_path, template, name):
    expected = draw_intensities(map(template.format, [*MARKERS, name]))
    assert_panel_is_read(write_table(tmp_path, expected), expected)


@pytest.mark.parametrize(
    ("write_file", "markers", "name"),
    [
        (write_table, ["Opal 520", "Opal 570"], "wobble"),
        (write_table, ["CD3", "marker_1", "marker_2"], "PFS"),
        (write_table, MARKERS, "ECOG"),
        (write_fcs, MARKERS, "Gain"),
    ],
)
def test_unknown_column_does_not_become_a_marker(tmp_path, write_file, markers, name):
    with pytest.raises(PanelRequiredError) as error:
        open_source(write_file(tmp_path, draw_intensities(markers), draw_columns([name])), "protein")
    assert [report.role for report in error.value.columns] == ["feature"] * len(markers) + ["unknown"]


@pytest.mark.parametrize("name", ["HBV core", "Surface IgM"])
@pytest.mark.parametrize("position", [0, 2, len(MARKERS)])
@pytest.mark.parametrize("transform", [np.positive, np.log])
def test_possible_marker_with_an_annotation_word_requires_a_panel(tmp_path, transform, position, name):
    values = transform(draw_intensities([*MARKERS[:position], name, *MARKERS[position:]]))
    with pytest.raises(PanelRequiredError, match=name):
        open_source(write_table(tmp_path, values), "protein")


@pytest.mark.parametrize("template", ["{}_TotalSeqB", "{}_smth", "Mean.{}"])
def test_annotation_word_in_the_convention_of_the_markers_requires_a_panel(tmp_path, template):
    with pytest.raises(PanelRequiredError, match="Surface IgM"):
        open_source(write_table(tmp_path, draw_intensities(map(template.format, [*MARKERS, "Surface IgM"]))), "protein")


@pytest.mark.parametrize(
    ("names", "factor"), [(["EMT"], 1), (["G2M", "Th17", "IFNG_sig"], 1), (["MP1", "MP2"], 1), (["GEP18"], 0.01)]
)
def test_skewed_score_beside_the_markers_requires_a_panel(tmp_path, names, factor):
    with pytest.raises(PanelRequiredError) as error:
        open_source(write_table(tmp_path, draw_intensities(MARKERS), factor * draw_intensities(names)), "protein")
    assert [report.column for report in error.value.columns if report.role == "unknown"] == names


@pytest.mark.parametrize(
    ("template", "marker", "detectors"),
    [("{} KO525-A", "ITLN1 PB450-A", ["Violet610-A", "YG 586/15-A"]), ("{}-A", "ITLN1-A", [])],
)
def test_unlisted_detectors_are_told_from_unlisted_markers(tmp_path, template, marker, detectors):
    expected = draw_intensities([*map(template.format, MARKERS), marker])
    assert_panel_is_read(write_table(tmp_path, expected, draw_intensities([*detectors, "FSC-A"])), expected)


@pytest.mark.parametrize("name", ["CD31 endothelial cells", "HLA-DR_dendritic_cells", "ITLN1 goblet cells"])
def test_marker_with_a_cell_type_requires_a_panel(tmp_path, name):
    with pytest.raises(PanelRequiredError) as error:
        open_source(write_table(tmp_path, draw_intensities(MARKERS), draw_columns([name, "CD4 T cells"])), "protein")
    assert [report.column for report in error.value.columns if report.role == "unknown"] == [name]


@pytest.mark.parametrize(("genes", "axes"), [(["ICA1", "PCA3"], ["PC1", "PC2"]), (["Ica1"], ["PCA1", "PCA2", "PCA3"])])
def test_genes_are_told_from_the_axes_of_an_embedding(tmp_path, genes, axes):
    with open_source(write_table(tmp_path, draw_intensities(["MS4A1", *genes, *axes])), "rna") as source:
        assert source.feature_names == ("MS4A1", *genes)


@pytest.mark.parametrize("template", ["{}Cd_CD45", "Pd{}_CD45", "{}Pd_B2M", "CD298 (Cd{}Di)"])
def test_live_cell_barcodes_are_dropped(tmp_path, template):
    expected = draw_intensities([*MARKERS[1:], "89Y_CD45"])
    path = write_table(tmp_path, expected, draw_intensities(map(template.format, (106, 108, 110))))
    assert_panel_is_read(path, expected)


def test_possible_fluorescent_barcodes_require_a_panel(tmp_path):
    path = write_table(tmp_path, draw_intensities([*MARKERS, "CD45 FITC", "CD45 PE", "CD45 APC"]))
    with pytest.raises(PanelRequiredError, match="'CD45 FITC', 'CD45 PE', 'CD45 APC'"):
        open_source(path, "protein")


def test_pulse_height_is_dropped_for_unlisted_dyes(tmp_path):
    names = [*(f"{marker} FITC" for marker in MARKERS), "ITLN2 PB450", "CD38 KrO", "ITLN1 Kiravia"]
    expected = draw_intensities([f"{name}-A" for name in names])
    assert_panel_is_read(
        write_fcs(tmp_path, draw_intensities(["PI/PE-Cy5.5-A", *(f"{name}-H" for name in names)]), expected), expected
    )


@pytest.mark.parametrize(
    ("name", "gene"),
    [("CCR7 PB450-A", "CCR7"), ("cyCD79a", "CD79A"), ("nuTdT", "DNTT"), ("smIgM", "IGHM")],
)
def test_staining_sites_and_unlisted_dyes_do_not_prevent_links(tmp_path, name, gene):
    summary, _ = inspect_source(write_table(tmp_path, draw_intensities([*MARKERS, name])), None, SourceOptions())
    assert name in summary.features
    assert list(summary.links.get(name, [None])) == [gene]


def test_seurat_results_do_not_make_an_antibody_table_rna(tmp_path):
    names = [f"adt_{marker}" for marker in MARKERS]
    path = write_table(tmp_path, draw_columns(["RNA_snn_res.0.8", "G2M.Score"]), draw_intensities(names))
    with open_source(path, None) as source:
        assert (source.side, list(source.feature_names)) == ("protein", names)


@pytest.mark.parametrize("offset", [0, -5])
def test_scores_are_told_from_genes(tmp_path, offset):
    genes = draw_intensities(["Metazoa_SRP", "5S_rRNA", *(f"ZNF{number}" for number in range(300))]) + offset
    named_scores = draw_columns(
        ["G2M.Score", "Cluster1", "Exhaustion_UCell", "HALLMARK_HYPOXIA", "malignant(1=no,2=yes)"]
    )
    signed_scores = draw_columns([] if offset else ["Treg1", "IFN1"]) - 500
    path = write_table(tmp_path, genes, named_scores, signed_scores)
    assert offset or list_unknown_columns(path, "rna") == list(signed_scores)
    with open_source(path, "rna", SourceOptions(drop_features=tuple(signed_scores))) as source:
        assert list(source.feature_names) == list(genes)


def test_genes_with_a_chromosome_suffix_are_rna(tmp_path):
    genes = ["MS4A1__chr11", *(f"ZNF{number}__chr19" for number in range(200, 700))]
    summary, _ = inspect_source(write_table(tmp_path, draw_intensities(genes)), None, SourceOptions())
    assert (summary.side, list(summary.linkable_genes)) == ("rna", genes[:1])


def test_whole_cell_with_a_segmentation_parameter_is_preferred(tmp_path):
    expected = draw_intensities([f"Cells (distance 5 px)/Mean Intensity ({marker} - Cy5)" for marker in PANEL])
    nuclei = draw_intensities([f"Nuclei/Mean Intensity ({marker} - Cy5)" for marker in PANEL])
    assert_panel_is_read(write_table(tmp_path, nuclei, expected), expected)


def test_shape_with_the_prefix_of_the_markers_is_an_annotation(tmp_path):
    expected = draw_intensities([f"Nuclei Selected - {marker} Mean" for marker in MARKERS])
    others = [*(f"Nuclei Selected - {marker} CV [%]" for marker in MARKERS), "Nuclei Selected - Cell Roundness"]
    assert_panel_is_read(write_table(tmp_path, expected, draw_intensities(others)), expected)


def test_channel_named_after_a_dye_requires_a_panel(tmp_path):
    names = [f"{name}: Cell: Mean" for name in (*MARKERS, "TRITC_Q1", "Cy5 baseline", "ITLN1 Cy5")]
    with pytest.raises(PanelRequiredError) as error:
        open_source(write_table(tmp_path, draw_intensities(names)), "protein")
    assert [report.column for report in error.value.columns if report.role == "unknown"] == ["TRITC_Q1: Cell: Mean"]


def test_serum_level_is_told_from_a_rare_marker(tmp_path):
    expected = draw_intensities(MARKERS)
    expected.loc[8:, "CD56"] = -0.125
    levels = pd.DataFrame({"CEA": np.repeat([2.5, 7.5, 1.25, 40], CELL_COUNT // 4)})
    for column in (levels, levels.sample(frac=1, random_state=0, ignore_index=True)):
        assert list_unknown_columns(write_table(tmp_path, expected, column)) == ["CEA"]


@pytest.mark.parametrize(
    ("name", "genes"),
    [("Er|170|CD20", ("MS4A1",)), ("Pr (ITLN1)", None), ("Er_156Gd", ("ESR1",)), ("ER (SP1)", ("ESR1",))],
)
def test_element_without_an_adjacent_mass_is_not_linked(tmp_path, name, genes):
    summary, _ = inspect_source(
        write_fcs(tmp_path, draw_intensities(["CD3", name, "CD4"])), None, SourceOptions(keep_features=(name,))
    )
    assert summary.links.get(name) == genes


def test_abbreviated_nucleus_coordinates_are_found(tmp_path):
    coordinates = draw_columns(["Nuc X", "Nuc Y"])
    with open_source(write_table(tmp_path, coordinates, draw_intensities(MARKERS)), None) as source:
        np.testing.assert_allclose(source.read_coordinates(), coordinates, rtol=1e-6)


@pytest.mark.parametrize("template", ["{0}({1})_{1}{0}-{2}", "{0}[{1}] {2}", "X{1}{0}_{2}", "{0}.{1}._{2}"])
def test_element_symbols_are_not_linked_as_hormone_receptors(tmp_path, template):
    isotopes = [("Pr", 141), ("Er", 170), ("Y", 89), ("Nd", 143), ("Sm", 147), ("Yb", 176)]
    names = [template.format(*isotope, marker) for isotope, marker in zip(isotopes, MARKERS, strict=True)]
    controls = [template.format(*fields) for fields in (("Pt", 195, "Seg1"), ("Pd", 104, "BC"), ("Gd", 157, "open"))]
    summary, _ = inspect_source(write_table(tmp_path, draw_intensities(names + controls)), None, SourceOptions())
    assert list(summary.features) == names
    assert [summary.links[name][0] for name in names] == ["CD3D", "CD4", "CD8A", "CD19", "CD14", "NCAM1"]


@pytest.mark.parametrize("write_file", [write_table, write_fcs])
@pytest.mark.parametrize(
    ("template", "name"),
    [("152Sm_{}", "194Pt_Cis_2"), ("152Sm_{}", "102Pd_BAR"), ("Mean.{}", "Mean.G"), ("{}", "Brightfield")],
)
def test_convention_or_position_alone_requires_a_panel(tmp_path, write_file, template, name):
    unlisted = () if template == "{}" else ("AMACR", "IkBa", "Synapto")
    names = [template.format(marker) for marker in (*MARKERS, *unlisted, "CD45")]
    with pytest.raises(PanelRequiredError) as error:
        open_source(write_file(tmp_path, draw_intensities([*names[:3], name, *names[3:]])), "protein")
    assert [report.column for report in error.value.columns if report.role == "unknown"] == [name]


def test_codes_named_like_the_markers_require_a_panel(tmp_path):
    markers = draw_intensities(f"Mean.{marker}" for marker in MARKERS)
    with pytest.raises(PanelRequiredError, match="RCN1"):
        open_source(write_table(tmp_path, markers, draw_columns(["Mean.RCN1"], 12, int)), "protein")


def test_upper_case_cadmium_is_not_linked(tmp_path):
    names = ["ND142_CD19", "SM152_CD4", "ER170_CD116", "CD116_ITLN2", "CD111_CD45"]
    summary, _ = inspect_source(
        write_table(tmp_path, draw_intensities(names)), None, SourceOptions(keep_features=("CD116_ITLN2",))
    )
    assert list(summary.features) == names
    assert [summary.links.get(name) for name in names[2:]] == [("CSF2RA",), None, ("PTPRC",)]


def test_abseq_table_without_genes_is_protein(tmp_path):
    names = ["Siglec-F|Siglecf|AMM2013|pAbO", "CD274|Cd274|AMM2038|pAbO"]
    path = write_table(tmp_path, pd.DataFrame({"Cell_Index": range(CELL_COUNT)}), draw_intensities(names).round())
    with open_source(path, None) as source:
        assert (source.side, list(source.feature_names)) == ("protein", names)


def test_fractional_scores_among_gene_counts_require_a_role(tmp_path):
    genes = draw_intensities(f"ZNF{number}" for number in range(300)).round()
    path = write_table(tmp_path, genes, draw_columns(["Treg1", "EMT"], 1))
    assert list_unknown_columns(path, "rna") == ["Treg1", "EMT"]
    with open_source(path, "rna", SourceOptions(drop_features=("Treg1", "EMT"))) as source:
        assert list(source.feature_names) == list(genes)
