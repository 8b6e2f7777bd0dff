"""Small files in the layouts of instruments and analysis software, each with the result that a reader must give.

The headers imitate real exports; the values are simulated. The expectations are model-labelled.
"""

import gzip
from dataclasses import dataclass, field
from pathlib import Path

import anndata
import flowio
import h5py
import numpy as np
import pandas as pd
import scipy.io
import scipy.sparse

CELL_COUNT = 400
CASES = {}
# The genes that a marker may link to. A marker without genes must have no link.
HUMAN = """CD3=CD3D/CD3E/CD3G CD4=CD4 CD8=CD8A/CD8B CD20=MS4A1 CD68=CD68 FOXP3=FOXP3 Ki67=MKI67 PD-1=PDCD1 PD-L1=CD274
CD45=PTPRC CD31=PECAM1 CD19=CD19 CD14=CD14 CD56=NCAM1 CD16=FCGR3A/FCGR3B CD11c=ITGAX CD163=CD163"""
MOUSE = """CD3e=Cd3e/Cd3d/Cd3g CD4=Cd4 CD8a=Cd8a CD19=Cd19 B220=Ptprc CD11b=Itgam F4/80=Adgre1 Ly-6G=Ly6g
NK1.1=Klrb1c/Klrb1b CD62L=Sell"""


def parse_links(text):
    return {item.partition("=")[0]: set(filter(None, item.partition("=")[2].split("/"))) for item in text.split()}


LINKS = parse_links(HUMAN)
PANEL = list(LINKS)[:10]


@dataclass
class Expected:
    """The result of reading `path`; `refusal` is a pattern of the error message if the file is bad."""

    path: Path
    values: list = field(default_factory=list)
    links: list = field(default_factory=list)
    coordinates: tuple | None = None
    annotations: tuple = ()
    optional_values: list = field(default_factory=list)
    side: str = "protein"
    refusal: str | None = None
    requested_side: str | None = None
    species: str = "human"
    unknown_columns: tuple = ()
    """The annotations that only a panel file can tell from markers."""
    unlisted_markers: tuple = ()
    """The markers that only a panel file can tell from annotations."""


class Table:
    """Collects the columns of one file and what is expected of them."""

    def __init__(self, output_directory, seed):
        self.output_directory = output_directory
        self.rng = np.random.default_rng(seed)
        self.cell_types = self.rng.integers(0, 5, CELL_COUNT)
        self.columns = {}
        self.expected = Expected(output_directory)

    def draw_intensities(self, scale=100.0):
        positive = self.cell_types == self.rng.integers(0, 5)
        return np.round(self.rng.lognormal(0, 0.6, CELL_COUNT) * np.where(positive, 9, 1) * scale, 4)

    def draw_counts(self, scale=20.0):
        return self.rng.poisson(self.draw_intensities(scale))

    def add_marker(self, column, genes, values=None):
        """Add a feature; `genes` is a set, text with slashes, or None if the links are not checked."""
        values = self.draw_intensities() if values is None else values
        self.columns[column] = values
        self.expected.values.append(values)
        self.expected.links.append(set(filter(None, genes.split("/"))) if isinstance(genes, str) else genes)
        return values

    def add_markers(self, name_format, links=None, draw=None):
        for marker, genes in (links or {name: LINKS[name] for name in PANEL}).items():
            self.add_marker(name_format.format(marker), genes, draw() if draw else None)

    def add_intensities(self, *columns, scale=100.0):
        for column in columns:
            self.columns[column] = self.draw_intensities(scale)

    def add_optional(self, column, values=None):
        """Add a column that may be read as a feature or not."""
        self.columns[column] = self.draw_intensities() if values is None else values
        self.expected.optional_values.append(self.columns[column])

    def add_uniform(self, low, high, *columns):
        for column in columns:
            self.columns[column] = np.round(self.rng.uniform(low, high, CELL_COUNT), 4)

    def add_integers(self, low, high, *columns):
        for column in columns:
            self.columns[column] = self.rng.integers(low, high + 1, CELL_COUNT)

    def add_ids(self, column, name_format=None):
        numbers = np.arange(1, CELL_COUNT + 1)
        self.columns[column] = [name_format.format(number) for number in numbers] if name_format else numbers

    def add_labels(self, column, *labels):
        self.columns[column] = np.array(labels)[self.rng.integers(0, len(labels), CELL_COUNT)]
        self.expected.annotations += (column,)

    def add_coordinates(self, x_column, y_column):
        self.add_uniform(0, 5000, x_column)
        self.add_uniform(0, 3000, y_column)
        self.expected.coordinates = (self.columns[x_column], self.columns[y_column])

    def draw_barcodes(self):
        return ["".join(row) + "-1" for row in self.rng.choice(list("ACGT"), (CELL_COUNT, 16))]

    def get_frame(self, index=None):
        return pd.DataFrame(self.columns, index=index)

    def set_path(self, name):
        self.expected.path = self.output_directory / name
        return self.expected.path

    def write_csv(self, name="cells.csv", **options):
        self.get_frame().to_csv(self.set_path(name), **{"index": False, **options})

    def write_fcs(self, metadata=None):
        """Write the columns, named `detector|stain`, as an FCS file."""
        detectors, stains = zip(*(column.partition("|")[::2] for column in self.columns), strict=True)
        with self.set_path("events.fcs").open("wb") as file:
            flowio.create_fcs(file, self.get_frame().to_numpy(float).ravel(), detectors, stains, metadata)

    def get_anndata(self):
        frame = self.get_frame(self.draw_barcodes())
        return anndata.AnnData(frame.astype(np.float32))

    def add_genes(self, genes, name_format="{}"):
        self.expected.side = "rna"
        for gene in genes:
            self.add_marker(name_format.format(gene), None, self.draw_counts(0.6))


def register_case(create):
    CASES[create.__name__.removeprefix("create_")] = create
    return create


def create_case(name, output_directory):
    table = Table(output_directory, list(name.encode()))
    CASES[name](table)
    return table.expected


GENES = [
    *[
        "CD3D",
        "CD3E",
        "CD4",
        "CD8A",
        "MS4A1",
        "CD68",
        "FOXP3",
        "MKI67",
        "PDCD1",
        "PTPRC",
        "MAX",
        "SET",
        "REST",
        "CAT",
        "IMPACT",
        "CLOCK",
        "TANK",
        "MT-CO1",
        "XIST",
    ],
    *(f"{family}{number}" for family in ("RPL", "ZNF", "SLC25A", "TMEM", "CCDC", "KRT") for number in range(1, 61)),
]


@register_case
def create_qupath_instanseg(table):
    table.add_labels("Image", "tonsil.qptiff - resolution #1")
    table.add_ids("Object ID", "7b1e{:04x}-52c1-4a7e-9d0b-3f6a8c2e1d44")
    table.add_labels("Object type", "Cell")
    table.columns["Name"] = ""
    table.add_labels("Classification", "CD3: CD8", "CD20", "Other")
    table.add_labels("Parent", "Tumor", "Stroma")
    table.add_coordinates("Centroid X µm", "Centroid Y µm")
    for part in ("Nucleus", "Cell"):
        table.add_uniform(5, 90, *(f"{part}: {name}" for name in ("Area µm^2", "Length µm", "Max diameter µm")))
        table.add_uniform(0.5, 1, f"{part}: Circularity", f"{part}: Solidity")
    for marker in ["DAPI", *PANEL]:
        for part in ("Nucleus", "Cytoplasm", "Membrane", "Cell"):
            table.add_intensities(*(f"{part}: {marker}: {name}" for name in ("Mean", "Median", "Max", "Std.Dev.")))
    table.add_markers("Cell: {}: Mean")
    table.add_uniform(-200, 900, "Signed distance to annotation with Tumor µm", "Distance to detection with CD8 µm")
    table.add_integers(2, 9, "Delaunay: Num neighbors")
    table.add_uniform(5, 30, "Delaunay: Mean distance", "Cluster mean: Cell: CD3: Mean")
    table.write_csv("measurements.tsv", sep="\t")


@register_case
def create_qupath_after_read_csv_in_r(table):
    table.add_labels("Image", "slide1.ome.tif", "slide2.ome.tif")
    table.add_labels("Class", "Tumor", "Immune")
    table.add_coordinates("Centroid.X.µm", "Centroid.Y.µm")
    table.add_uniform(0.5, 1, "Detection.probability", "Nucleus..Circularity", "Nucleus.Cell.area.ratio")
    for marker in ["DAPI", *PANEL]:
        name = marker.replace("-", ".")
        table.add_intensities(f"{name}..Nucleus..Mean", f"{name}..Cell..Std.Dev.", f"{name}..Cell..Mean")
        if marker != "DAPI":
            table.add_marker(f"{name}..Cell..Mean", LINKS[marker])
    table.write_csv(index=True, quoting=2)


@register_case
def create_halo_highplex(table):
    table.add_labels("Image Location", r"\\server\images\A1.tif")
    table.add_labels("Analysis Region", "Layer 1")
    table.add_labels("Algorithm Name", "Indica Labs - HighPlex FL v4.2.14")
    table.add_ids("Object Id")
    table.add_integers(100, 9000, "XMin", "YMin")
    table.columns |= {"XMax": table.columns["XMin"] + 20, "YMax": table.columns["YMin"] + 24}
    table.expected.coordinates = (table.columns["XMin"] + 10, table.columns["YMin"] + 12)
    table.add_integers(0, 1, "CD3+CD8+", "Tregs", "DAPI Positive Classification")
    table.add_intensities("DAPI Nucleus Intensity", "DAPI Cell Intensity", "Empty-1 Cell Intensity")
    for marker in PANEL:
        table.add_integers(0, 1, f"{marker} Positive Classification", f"{marker} Positive Nucleus Classification")
        table.add_intensities(f"{marker} Nucleus Intensity", f"{marker} Cytoplasm Intensity")
        table.add_uniform(0, 100, f"{marker} % Nucleus Completeness", f"{marker} % Cytoplasm Completeness")
        table.add_marker(f"{marker} Cell Intensity", LINKS[marker])
    table.add_uniform(10, 90, "Cell Area (µm²)", "Nucleus Perimeter (µm)", "Nucleus Roundness")
    table.add_labels("Classifier Label", "Tumor", "Stroma")
    table.write_csv(encoding="cp1252")


@register_case
def create_halo_with_one_compartment_per_marker(table):
    table.add_ids("Object Id")
    table.add_integers(100, 9000, "XMin", "YMin")
    table.columns |= {"XMax": table.columns["XMin"] + 20, "YMax": table.columns["YMin"] + 24}
    table.expected.coordinates = (table.columns["XMin"] + 10, table.columns["YMin"] + 12)
    table.add_intensities("DAPI Nucleus Intensity")
    for marker, dye in zip(PANEL[1:], (480, 520, 540, 570, 620, 690, 780), strict=False):
        part = "Nucleus" if marker in ("FOXP3", "Ki67") else "Cytoplasm"
        table.add_integers(0, 1, f"{marker} (Opal {dye}) Positive")
        table.add_marker(f"{marker} (Opal {dye}) {part} Intensity", LINKS[marker])
    table.write_csv()


@register_case
def create_inform_cell_segmentation(table):
    table.add_labels("Sample Name", "S1_[51234,11890].im3", "S2_[48210,9034].im3")
    table.add_labels("Tissue Category", "Tumor", "Stroma")
    table.add_labels("Phenotype-CD8", "CD8+", "Other")
    table.add_ids("Cell ID")
    table.columns |= {"Total Cells": "", "Tissue Category Area (pixels)": "", "Cell Density (per megapixel)": ""}
    table.add_coordinates("Cell X Position", "Cell Y Position")
    table.add_integers(1, 30, "Category Region ID", "Distance from Tissue Category Edge (pixels)")
    units = "(Normalized Counts, Total Weighting)"
    links = parse_links("PDL-1=CD274 CD8=CD8A/CD8B FoxP3=FOXP3 CD68=CD68 AMACR=AMACR PD1=PDCD1")
    stains = [f"{marker} (Opal {dye})" for marker, dye in zip(links, (520, 540, 570, 620, 650, 690), strict=True)]
    for part in ("Nucleus", "Membrane", "Entire Cell"):
        table.add_uniform(1, 300, f"{part} Area (pixels)", f"{part} Compactness", f"{part} Axis Ratio")
        for stain in [*stains, "DAPI (DAPI)", "Autofluorescence"]:
            table.add_intensities(*(f"{part} {stain} {name} {units}" for name in ("Min", "Mean", "Std Dev", "Total")))
    for stain, genes in zip(stains, links.values(), strict=True):
        table.add_marker(f"Entire Cell {stain} Mean {units}", genes)
    table.add_integers(0, 0, "TMA Sector", "TMA Row", "TMA Column", "TMA Field")
    table.add_labels("Confidence", "99.12%", "54.30%")
    table.add_labels("inForm 2.6.7865.22", "")
    table.expected.annotations = ("Sample Name", "Tissue Category", "Phenotype-CD8")
    table.write_csv("S1_cell_seg_data.txt", sep="\t")


@register_case
def create_visiopharm_objects(table):
    table.add_labels("Study level 1", "Cohort A")
    table.add_labels("Name", "core_01", "core_02")
    table.add_labels("LayerData", r"C:\study\core_01.mld")
    table.add_ids("Object ID")
    table.add_coordinates("Center X", "Center Y")
    table.add_uniform(10, 90, "Object Area", "Form Factor", "Envelope left", "Envelope top")
    table.add_markers("Mean Intensity ({})")
    table.add_intensities("Mean Intensity (DAPI)")
    table.write_csv("export.tsv", sep="\t", decimal=",")


@register_case
def create_macsima_features(table):
    table.add_ids("Cell Id")
    table.add_coordinates("Cell Center X", "Cell Center Y")
    table.add_uniform(0, 5000, "Nuc Center X", "Nuc Center Y")
    table.add_uniform(20, 400, "Cell Size", "Nucleus Size", "Cell Bbox X Size", "Quality Cell In-Focus")
    table.add_intensities("DAPI C0 Cell Exp", "Nucleus DNA Mean")
    links = {"CD3 REA1151": LINKS["CD3"], "CD8a REA1024": "CD8A", "CD20 Cytoplasmic": "MS4A1", "Ki 67": "MKI67"}
    links |= {"HLA DR": "HLA-DRA/HLA-DRB1/HLA-DRB5", "CD279": "PDCD1", "Actin": None, "Plasma Cell": None}
    for marker, genes in links.items():
        table.add_marker(f"{marker} Cell Exp", genes)
        table.add_intensities(f"{marker} Cyto Exp", f"{marker} Nuc Exp")
    table.write_csv()


@register_case
def create_comet_channels_after_mcmicro(table):
    table.add_ids("CellID")
    table.add_intensities("DAPI", "TRITC", "Cy5", "TRITC_AF_2", "Cy5_AF_2")
    for index, marker in enumerate(PANEL):
        table.add_marker(f"{marker} - {('TRITC', 'Cy5')[index % 2]}", LINKS[marker])
    table.add_marker("aSMA_1-200 - Cy5", "ACTA2")
    table.add_coordinates("X_centroid", "Y_centroid")
    table.add_uniform(0, 1, "Eccentricity", "Solidity", "Extent", "Orientation")
    table.write_csv()


@register_case
def create_codex_processor(table):
    table.add_ids("cell_id:cell_id")
    table.add_integers(1, 9, "region:region", "tile_num:tile_num", "z:z")
    table.add_coordinates("x:x", "y:y")
    table.add_integers(0, 1400, "x_tile:x_tile", "y_tile:y_tile", "size:size")
    table.add_uniform(0, 3, "homogeneity:homogeneity")
    for index, marker in enumerate(PANEL):
        table.add_intensities(f"cyc{index + 2:03d}_ch001:DAPI{index + 2}", f"cyc{index + 2:03d}_ch004:Empty")
        table.add_marker(f"cyc{index + 2:03d}_ch002:{marker}", LINKS[marker])
    table.add_intensities("cyc001_ch002:Blank")
    table.write_csv("reg001_compensated.csv")


@register_case
def create_codex_with_neighborhoods(table):
    table.add_markers("{}")
    for marker, genes in parse_links("MUC2=MUC2 SOX9=SOX9 aDefensin5=DEFA5 ITLN1=ITLN1 CDX2=CDX2 CD49a=ITGA1").items():
        table.add_marker(marker, genes)
    table.add_coordinates("x", "y")
    table.add_uniform(0, 9000, "Xcorr", "Ycorr")
    table.add_labels("donor", "B004", "B005")
    table.add_labels("Cell Type", "Enterocyte", "B", "CD8+ T")
    table.add_labels("array", "B004_CL", "B005_SB")
    table.add_integers(0, 19, "neighborhood10", "community100", "tissue_unit")
    table.add_uniform(0, 1, "CD8+ T", "Enterocyte", "B")
    table.write_csv(index=True)
    table.expected.unknown_columns = ("community100", "tissue_unit", "CD8+ T", "Enterocyte", "B")
    table.expected.unlisted_markers = ("aDefensin5", "ITLN1")


@register_case
def create_steinbock_objects(table):
    table.add_labels("Image", "Patient1_001.tiff", "Patient2_001.tiff")
    table.add_ids("Object")
    links = "MPO=MPO SMA=ACTA2 HLADR=HLA-DRA/HLA-DRB1/HLA-DRB5 B2M=B2M Ido1=IDO1 LAG3=LAG3 PDGFRb=PDGFRB GrzB=GZMB "
    links += "CarbonicAnhydrase=CA9 Ecad=CDH1 CD303=CLEC4C cleavedPARP=PARP1 TCF7=TCF7 VISTA=VSIR"
    table.add_markers("{}", parse_links(links), lambda: table.draw_intensities(0.8))
    table.expected.unlisted_markers = ("CarbonicAnhydrase", "cleavedPARP")
    table.add_optional("HistoneH3")
    table.add_intensities("DNA1", "DNA2", "ArAr80", "ICSK1", "ICSK2")
    table.add_integers(10, 200, "area")
    table.add_coordinates("centroid-1", "centroid-0")
    table.add_uniform(1, 20, "axis_major_length", "axis_minor_length", "eccentricity")
    table.write_csv()


@register_case
def create_histocat_export(table):
    table.add_labels("ImageId", 1830412, 920113)
    table.add_ids("CellId")
    tags = ("Er170", "Gd156", "Dy162", "Dy161", "Tb159", "Gd155", "Er168", "Ho165", "Nd150", "Sm152")
    for marker, tag in zip(PANEL, tags, strict=True):
        table.add_marker(f"Cell_{marker.replace('-', '')}{tag}Di", LINKS[marker], table.draw_intensities(1))
    table.add_intensities("Cell_DNA1Ir191Di", "Cell_DNA2Ir193Di", "Cell_80ArArArAr80Di", "Cell_131XeXe131Di")
    table.add_uniform(1, 60, "Area", "EulerNumber", "MajorAxisLength", "Percent_Touching")
    table.add_coordinates("X_position", "Y_position")
    table.add_integers(0, 9, "Number_Neighbors", "Phenograph5803418745")
    table.add_integers(0, CELL_COUNT, *(f"neighbour_4_CellId{number}" for number in range(1, 7)))
    table.add_uniform(-40, 40, "tSNE4148542692_1", "tSNE4148542692_2")
    table.write_csv()


@register_case
def create_ark_cell_table(table):
    shapes = "area eccentricity convex_area equivalent_diameter major_minor_axis_ratio perim_square_over_area "
    shapes += "major_axis_equiv_diam_ratio convex_hull_resid centroid_dif nc_ratio"
    for suffix in ("_nuclear", ""):
        table.add_integers(30, 900, f"cell_size{suffix}")
        table.add_intensities(*(name + suffix for name in [*PANEL, "Calprotectin", "Au", "Noodle"]), scale=0.01)
        table.add_ids(f"label{suffix}")
        table.add_uniform(0.1, 30, *(name + suffix for name in shapes.split()))
        table.add_integers(0, 2, f"num_concavities{suffix}")
        table.add_coordinates(f"centroid-1{suffix}", f"centroid-0{suffix}")
    table.add_markers("{}", draw=lambda: table.draw_intensities(0.01))
    table.add_marker("Calprotectin", "S100A8/S100A9", table.draw_intensities(0.01))
    table.add_labels("fov", "TMA1_R1C1", "TMA1_R1C2")
    table.add_labels("cell_meta_cluster", "CD4T", "Tumor")
    table.write_csv("cell_table_size_normalized.csv")


@register_case
def create_mcmicro_cycif(table):
    table.add_ids("CellID")
    table.add_intensities(*(f"{name}_cellMask" for name in ("Hoechst0", "Hoechst1", "A488", "A555", "A647", "bg2b")))
    links = "CD3D=CD3D/CD3E/CD3G CD45RO=PTPRC PCNA=PCNA Desmin=DES NaKATPase=ATP1A1 CD8a=CD8A PDL1=CD274 Vimentin=VIM"
    for index, (marker, genes) in enumerate(parse_links(links).items()):
        table.add_marker(f"{marker}_{(488, 555, 647)[index % 3]}_cellMask", genes)
    table.add_intensities("anti_Rabbit_488_cellMask")
    table.add_optional("Goat-IgG_555_cellMask")
    table.add_coordinates("X_centroid", "Y_centroid")
    table.add_uniform(0, 5000, "column_centroid", "row_centroid")
    table.write_csv()


@register_case
def create_cellprofiler_with_object_header(table):
    table.add_integers(1, 3, "ImageNumber")
    table.add_ids("ObjectNumber")
    table.add_labels("Metadata_Well", "A01", "B01")
    table.add_uniform(1, 90, "AreaShape_Area", "AreaShape_Zernike_0_0", "Granularity_1_CD3", "Correlation_K_CD3_CD4")
    for marker in PANEL[:6]:
        table.add_marker(f"Intensity_MeanIntensity_{marker}", LINKS[marker], table.draw_intensities(0.01))
        names = ("MeanIntensityEdge", "MADIntensity", "UpperQuartileIntensity", "MassDisplacement")
        table.add_intensities(*(f"Intensity_{name}_{marker}" for name in names), scale=0.01)
        table.add_uniform(0, 900, f"Location_CenterMassIntensity_X_{marker}", f"Texture_Contrast_{marker}_3_00_256")
    table.add_coordinates("Location_Center_X", "Location_Center_Y")
    table.add_integers(1, CELL_COUNT, "Parent_Nuclei")
    frame = table.get_frame()
    objects = ["Image", "Cells", "Image", *["Cells"] * (frame.shape[1] - 3)]
    table.set_path("DATA.csv").write_text(",".join(objects) + "\n" + frame.to_csv(index=False))


@register_case
def create_cosmx_protein_matrix(table):
    table.add_labels("fov", 1, 2, 3)
    table.add_ids("cell_ID")
    links = "4-1BB=TNFRSF9 B7-H3=CD276 Bcl-2=BCL2 Beta-catenin=CTNNB1 CD11b=ITGAM CD127=IL7R EpCAM=EPCAM GITR=TNFRSF18 "
    links += "Her2=ERBB2 IL-1b=IL1B iNOS=NOS2 Ki-67=MKI67 p53=TP53 PD-L2=PDCD1LG2 STING=STING1/TMEM173 Tim-3=HAVCR2"
    table.add_markers("{}", parse_links(links))
    table.add_marker("NF-kB p65", "RELA")
    table.expected.unlisted_markers = ("NF-kB p65",)
    for channel in ("CD45", "PanCK"):
        table.add_optional(f"Channel-{channel}")
    table.add_intensities("Channel-DNA", "Channel-Membrane")
    for isotype in ("Ms IgG1", "Rb IgG"):
        table.add_optional(isotype)
    table.write_csv("slide_exprMat_file.csv.gz")


@register_case
def create_cosmx_rna_matrix(table):
    table.add_labels("fov", 1, 2, 3)
    table.add_ids("cell_ID")
    table.add_genes(GENES)
    for name in ("Negative1", "Negative2", "NegPrb3", "SystemControl1", "SystemControl2"):
        table.columns[name] = table.rng.poisson(0.05, CELL_COUNT)
    table.write_csv("slide_exprMat_file.csv")


def write_10x_h5(table, feature_types):
    frame = table.get_frame()
    matrix = scipy.sparse.csc_matrix(frame.to_numpy().T)
    with h5py.File(table.set_path("cell_feature_matrix.h5"), "w") as file:
        group = file.create_group("matrix")
        group.update(data=matrix.data, indices=matrix.indices, indptr=matrix.indptr, shape=matrix.shape)
        group["barcodes"] = np.array(table.draw_barcodes(), "S")
        group["features/name"] = np.array(frame.columns, "S")
        group["features/id"] = np.array([f"ID{index}" for index in range(frame.shape[1])], "S")
        group["features/feature_type"] = np.array(feature_types, "S")


@register_case
def create_xenium_protein(table):
    table.columns |= {gene: table.draw_counts(0.6) for gene in GENES[10:]}
    table.columns["NegControlProbe_00002"] = table.draw_counts(0.01)
    links = "PD-1=PDCD1 VISTA=VSIR LAG-3=LAG3 GranzymeB=GZMB CD138=SDC1 alphaSMA=ACTA2 E-Cadherin=CDH1 PTEN=PTEN"
    table.add_markers("{}", parse_links(links), table.draw_counts)
    write_10x_h5(table, ["Gene Expression"] * len(GENES[10:]) + ["Negative Control Probe"] + ["Protein Expression"] * 8)
    table.expected.requested_side = "protein"


@register_case
def create_totalseq_with_hashtags(table):
    links = {"Hu.CD4_RPA.T4": "CD4", "Hu.CD3_UCHT1": LINKS["CD3"], "HuMs.CD44": "CD44", "HuMsRt.CD278": "ICOS"}
    links |= {"Hu.CD14_M5E2": "CD14", "Hu.CD20_2H7": "MS4A1", "Hu.HLA.DR": "HLA-DRA/HLA-DRB1/HLA-DRB5"}
    links |= {"Hu.Ig.LightChain.k": "IGKC", "Hu.TCR.Va7.2": "TRAV1-2", "HuMs.integrin.b7": "ITGB7"}
    table.add_markers("{}", links, table.draw_counts)
    for name in ("Isotype_MOPC.21", "Isotype_RTK2071", "Isotype_HTK888"):
        table.add_optional(name, table.draw_counts(2))
    for name in ("HTO_1", "Hashtag2", "C0253", "TotalSeqC_0254"):
        table.columns[name] = table.draw_counts(2)
    write_10x_h5(table, ["Antibody Capture"] * len(table.columns))


@register_case
def create_totalseq_catalog_names(table):
    links = {"anti-human CD86": "CD86", "anti-human CD274 (B7-H1, PD-L1)": "CD274", "anti-mouse/human CD44": "CD44"}
    links |= {"anti-human CD270 (HVEM, TR2)": "TNFRSF14", "anti-human CD194 (CCR4)": "CCR4", "anti-human IgM": "IGHM"}
    links |= {
        "anti-human CD3": LINKS["CD3"],
        "anti-human FcεRI\N{GREEK SMALL LETTER ALPHA}": "FCER1A",
        "anti-human CD158 (KIR2DL1/S1/S3/S5)": None,
    }
    links |= {"anti-human CD57 Recombinant": "B3GAT1", "anti-human CD11a/CD18 (LFA-1)": "ITGAL/ITGB2"}
    table.add_markers("{}", links, table.draw_counts)
    for name in ("Mouse IgG1, κ isotype Ctrl", "Armenian Hamster IgG Isotype Ctrl"):
        table.columns[name] = table.draw_counts(1)
    table.get_frame(table.draw_barcodes()).T.to_csv(table.set_path("GSM1_ADT_umi.csv.gz"))
    table.expected.refusal = "transpose"


@register_case
def create_mouse_abseq(table):
    table.expected.species = "mouse"
    table.add_ids("Cell_Index")
    links = {"Siglec-F|Siglecf|AMM2013": "Siglecf", "CD274|Cd274|AMM2038": "Cd274", "CD11c:HL3|Itgax|AMM2008": "Itgax"}
    links |= {"Ly-6G|Ly6g|AMM2009": "Ly6g", "Ly-6A_Ly-6E|Ly6a_Ly6e|AMM2026": "Ly6a/Ly6e"}
    links |= {"I-A_I-E|H2-Ab_Ad_Aq_Ed_Ek|AMM2019": "H2-Ab1/H2-Aa/H2-Eb1"}
    table.add_markers("{}|pAbO", links, table.draw_counts)
    table.columns |= {gene.capitalize(): table.draw_counts(0.5) for gene in GENES}
    preamble = (
        "####################\n## BD Targeted Multiplex Rhapsody Analysis Pipeline Version 1.10\n####################\n"
    )
    table.set_path("Lung_DBEC_MolsPerCell.csv").write_text(preamble + table.get_frame().to_csv(index=False))
    table.expected.requested_side = "protein"


DYES = ("BUV395", "BV421", "BV605", "Alexa Fluor 700", "PE-Cy7", "APC", "PerCP-Cy5.5", "BB515", "PE-CF594", "APC-H7")


def add_scatter(table):
    table.add_uniform(2e4, 2e5, "FSC-A", "FSC-H", "FSC-W", "SSC-A", "SSC-H")
    table.columns["Time"] = np.sort(table.rng.uniform(0, 9000, CELL_COUNT))


@register_case
def create_flowjo_scale_values(table):
    add_scatter(table)
    for marker, dye in zip(PANEL, DYES, strict=True):
        table.add_marker(f"Comp-{dye}-A :: {marker}", LINKS[marker], table.draw_intensities(500) - 400)
    table.add_intensities("Comp-BV510-A :: L_D", "Comp-BV650-A", "Comp-FITC-A :: Dump")
    table.add_integers(1, 3, "SampleID")
    table.add_uniform(0, 250, "tSNE_of_concat_1_1", "tSNE_of_concat_1_2", "FlowSOM_7BQX")
    table.write_csv("export_Live.csv")


@register_case
def create_spectre_table(table):
    table.expected.species = "mouse"
    add_scatter(table)
    for (marker, genes), dye in zip(parse_links(MOUSE).items(), DYES, strict=True):
        values = table.add_marker(f"FJComp-{dye}-A_{marker}", genes)
        table.columns[f"FJComp-{dye}-A_{marker}_asinh"] = np.arcsinh(values / 500)
    table.add_labels("FileName", "CNS_Mock_01", "CNS_WNV_01")
    table.add_integers(1, 2, "FileNo", "Batch")
    table.add_integers(1, 196, "FlowSOM_cluster")
    table.add_uniform(-9, 9, "UMAP_X", "UMAP_Y")
    table.write_csv()


@register_case
def create_cytobank_events(table):
    table.add_ids("Event #")
    table.add_uniform(10, 60, "Event_length", "Center", "Offset", "Width", "Residual", "beadDist")
    for mass, marker in enumerate(PANEL, 142):
        table.add_marker(f"{mass}Nd_{marker} (v)", LINKS[marker])
    table.add_intensities("191Ir_DNA1", "195Pt_Cisplatin", "102Pd", "140Ce_EQbeads", "127I_IdU", "190BCKG")
    table.set_path("events.txt").write_text("sample01.fcs\n" + table.get_frame().to_csv(sep="\t", index=False))


@register_case
def create_maxpar_direct_fcs(table):
    table.add_uniform(10, 60, "Time", "Event_length", "Center", "Offset", "Width", "Residual")
    table.add_marker("Y89Di|89Y_CD45", "PTPRC")
    links = (
        "141Pr_CD196_CCR6=CCR6 143Nd_CD123_IL-3R=IL3RA 153Eu_CD25_IL-2Ra=IL2RA 163Dy_CD56_NCAM=NCAM1 146Nd_CD8a=CD8A "
    )
    links += "164Dy_TCRgd=TRDC/TRGC1/TRGC2 172Yb_CD66b=CEACAM8 174Yb_IgD=IGHD 176Yb_CD127_IL-7Ra=IL7R "
    links += "111Cd_CD3=CD3D/CD3E/CD3G"
    for stain, genes in parse_links(links).items():
        table.add_marker(f"{stain[3:5]}{stain[:3]}Di|{stain}", genes)
    table.add_intensities("Rh103Di|103Rh_Live_Dead", "Ce140Di|140Ce_Bead", "Ir191Di|191Ir_DNA1", "Pd104Di|104Pd_MCB2")
    table.add_intensities("Xe131Di|131Xe_Environ", "Ba138Di|138Ba", "Pb208Di|208Pb_Conta", "Cd106Di|106Cd", "Cd114Di")
    table.add_uniform(0, 1, "bc_separation_dist", "mahalanobis_dist")
    table.write_fcs()


@register_case
def create_signaling_cytof_fcs(table):
    table.add_uniform(10, 60, "Time", "Cell_length")
    links = (
        "CD3=CD3D/CD3E/CD3G CD33=CD33 CD20=MS4A1 pSTAT5=STAT5A/STAT5B pp38=MAPK14 pS6=RPS6 pSHP2=PTPN11 pZap70=ZAP70 "
    )
    links += "pSlp76=LCP2 pBtk=BTK pPlcg2=PLCG2 pLat=LAT IkBa=NFKBIA pAkt=AKT1/AKT2/AKT3 pRb=RB1 cCasp3=CASP3"
    for mass, (marker, genes) in enumerate(parse_links(links).items(), 142):
        table.add_marker(f"{marker}(Nd{mass})Dd|{marker}", genes)
    table.add_intensities("BC1(La139)Dd|BC1", "BC2(Pr141)Dd|BC2", "DNA-1(Ir191)Dd|DNA-1", "DNA-2(Ir193)Dd|DNA-2")
    table.write_fcs()


@register_case
def create_aurora_unmixed_fcs(table):
    add_scatter(table)
    table.add_uniform(2e4, 2e5, "SSC-B-A", "SSC-B-H")
    dyes = ("Spark Blue 550", "cFluor YG584", "Super Bright 436", "eFluor 450", "BUV805", "Pacific Orange", "RB744")
    for marker, dye in zip(PANEL, dyes, strict=False):
        table.add_marker(f"{dye}-A|{marker} {dye}", LINKS[marker], table.draw_intensities(4000) - 3000)
    table.add_marker("PE-A|NKG2C", "KLRC2")
    table.add_marker("APC-A|CD1c", "CD1C")
    table.add_intensities("LIVE DEAD Blue-A|Viability", "AF-A", "Zombie NIR-A")
    table.write_fcs({"cyt": "Aurora"})


@register_case
def create_diva_fcs_with_spillover(table):
    add_scatter(table)
    detectors = [f"{dye}-A" for dye in DYES[:6]]
    signals = [
        table.add_marker(f"{name}|{marker}", LINKS[marker]) for marker, name in zip(PANEL, detectors, strict=False)
    ]
    spillover = np.eye(6) + 0.3 * np.eye(6, k=1) + 0.05 * np.eye(6, k=-1)
    table.columns |= dict(zip(list(table.columns)[-6:], spillover.T @ np.array(signals), strict=True))
    table.write_fcs({"spillover": ",".join(["6", *detectors, *map(str, spillover.ravel())])})


@register_case
def create_cytoflex_fcs_with_heights(table):
    add_scatter(table)
    for number, (marker, dye) in enumerate(
        zip(PANEL, ("FITC", "PC5.5", "APC-A750", "PB450", "KO525", "ECD"), strict=False), 1
    ):
        table.columns[f"FL{number}-H|{marker} {dye}-H"] = table.draw_intensities()
        table.add_marker(f"FL{number}-A|{marker} {dye}-A", LINKS[marker])
    table.add_intensities("FL9-A|Violet610-A", "FL9-H|Violet610-H", "FSC-Width")
    table.write_fcs()


@register_case
def create_mouse_cytof_fcs(table):
    table.expected.species = "mouse"
    table.add_uniform(10, 60, "Time", "Event_length")
    links = parse_links(
        MOUSE + " Ter119=Ly76/Gypa Ly6C=Ly6c1/Ly6c2 TCRb=Trbc1/Trbc2 Sca-1=Ly6a MHCII=H2-Ab1/H2-Aa/H2-Eb1"
    )
    for mass, (marker, genes) in enumerate(links.items(), 142):
        table.add_marker(f"Sm{mass}Di|{mass}Sm_{marker}", genes)
    table.add_intensities("Ir191Di|191Ir_DNA", "Pt195Di|195Pt_cisplatin")
    table.write_fcs()


@register_case
def create_seurat_fetch_data(table):
    table.add_labels("orig.ident", "P1_0", "P2_0")
    table.add_integers(500, 9000, "nCount_ADT", "nFeature_RNA", "nCount_SCT")
    table.add_uniform(
        0, 1, "percent.mt", "S.Score", "G2M.Score", "RNA.weight", "predicted.celltype.l2.score", "pANN_0.25_0.09_913"
    )
    table.add_uniform(-9, 9, "wnnUMAP_1", "wnnUMAP_2", "PC_1", "harmony_1", "Cytotoxic1", "HTO_margin")
    table.add_integers(0, 20, "wsnn_res.0.8")
    table.add_labels("celltype.l2", "CD4 TCM", "B naive")
    links = (
        "CD3-1=CD3D/CD3E/CD3G CD4-1=CD4 CD56-1=NCAM1 CD11b-2=ITGAM CD19=CD19 CD8a=CD8A Notch-1=NOTCH1 Galectin-9=LGALS9"
    )
    table.add_markers("adt_{}", parse_links(links), table.draw_counts)
    table.get_frame(table.draw_barcodes()).to_csv(table.set_path("cells.txt"), sep="\t", index_label=False)
    table.expected.unknown_columns = ("Cytotoxic1",)


@register_case
def create_scanpy_obs_df_with_scores(table):
    table.add_genes(GENES)
    table.add_integers(200, 4000, "n_genes_by_counts", "total_counts")
    table.add_uniform(0, 20, "pct_counts_mt", "doublet_score", "dpt_pseudotime", "age")
    table.add_labels("leiden", 0, 1, 2, 3)
    table.add_labels("patient", 101, 102)
    table.get_frame(table.draw_barcodes()).to_csv(table.set_path("cells.csv"))


@register_case
def create_cellxgene_h5ad(table):
    table.add_genes(GENES)
    counts = table.get_anndata()
    counts.var = pd.DataFrame(
        {"feature_name": pd.Categorical(GENES)}, [f"ENSG{index:011d}" for index in range(len(GENES))]
    )
    cells = counts.copy()
    cells.X = scipy.sparse.csr_matrix(np.log1p(counts.X / counts.X.sum(axis=1, keepdims=True) * 1e4))
    cells.raw = counts
    table.expected.values = list(cells.X.toarray().T)
    cells.obs["donor_id"] = pd.Categorical(table.rng.choice(["D1", "D2"], CELL_COUNT))
    cells.obsm["X_umap"] = table.rng.normal(size=(CELL_COUNT, 2))
    table.expected.annotations = ("donor_id",)
    cells.write_h5ad(table.set_path("atlas.h5ad"))


@register_case
def create_scanpy_h5ad_with_antibodies_among_genes(table):
    table.add_genes(GENES)
    table.columns |= {f"{name}_TotalSeqB": table.draw_counts(80) for name in [*PANEL, "IgG1_control"]}
    table.get_anndata().write_h5ad(table.set_path("pbmc.h5ad"))
    table.expected.requested_side = "rna"


@register_case
def create_spatialdata_table(table):
    table.add_markers("{}")
    table.add_marker("Collagen IV", "COL4A1/COL4A2")
    table.add_marker("Mast cell tryptase", "TPSAB1/TPSB2")
    table.add_marker("Olig2", "OLIG2")
    table.add_intensities("DAPI (1)", "DAPI (2)", "Blank (1)")
    cells = table.get_anndata()
    table.add_coordinates("x", "y")
    cells.obsm["spatial"] = np.column_stack(table.expected.coordinates)
    cells.obs["region"] = pd.Categorical(["cellpose_boundaries"] * CELL_COUNT)
    cells.obs["instance_id"] = np.arange(CELL_COUNT)
    cells.write_zarr(table.set_path("table.zarr"))


@register_case
def create_brain_panel_with_clinical_columns(table):
    links = (
        "NeuN=RBFOX3 Iba1=AIF1 GFAP=GFAP MBP=MBP TMEM119=TMEM119 MAP2=MAP2 PSD95=DLG4 Calbindin=CALB1 VGLUT1=SLC17A7 "
    )
    table.add_markers("{}", parse_links(links + "TH=TH PV=PVALB CD31=PECAM1 CD45=PTPRC ApoE=APOE"))
    table.add_coordinates("PosX", "PosY")
    donors = table.rng.integers(0, 6, CELL_COUNT)
    for column, maximum in (("PMI", 30), ("MMSE", 30), ("BMI", 40), ("Braak", 6), ("OS", 900)):
        table.columns[column] = table.rng.uniform(1, maximum, 6).round(1)[donors]
    table.columns["Case"] = donors + 1001
    table.expected.annotations = ("Case",)
    table.expected.unlisted_markers = ("PSD95", "VGLUT1", "PV")
    table.expected.unknown_columns = ("PMI", "MMSE", "Braak", "OS")
    table.write_csv(sep=";", decimal=",", encoding="utf-8-sig")


@register_case
def create_mouse_starsolo_directory(table):
    table.add_genes(map(str.capitalize, GENES))
    path = table.set_path("filtered")
    path.mkdir()
    frame = table.get_frame()
    scipy.io.mmwrite(path / "matrix.mtx", scipy.sparse.coo_matrix(frame.to_numpy().T))
    features = [f"ENSMUSG{index:011d}\t{gene}\tGene Expression\n" for index, gene in enumerate(frame)]
    (path / "features.tsv").write_text("".join(features))
    (path / "barcodes.tsv").write_text("\n".join(table.draw_barcodes()) + "\n")


@register_case
def create_concatenated_tables_with_different_panels(table):
    table.add_ids("CellID")
    table.add_markers("{}")
    first = table.get_frame()
    second = first.rename(columns={"CD3": "CD4", "CD4": "CD3"}).assign(CellID=first["CellID"] + CELL_COUNT)
    table.set_path("all.csv").write_text(first.to_csv(index=False) + second.to_csv(index=False))
    table.expected.refusal = "Row #402.*invalid value 'CD4'"


@register_case
def create_cluster_means_in_place_of_cells(table):
    table.add_markers("{}")
    table.get_frame().describe().to_csv(table.set_path("summary.csv"))
    table.expected.refusal = "is a summary and not a cell"


@register_case
def create_geo_matrix_with_gene_annotation_columns(table):
    table.add_genes(GENES)
    frame = table.get_frame([f"P1_{row}{number}" for row in "ABCDEFGHIJKLMNOP" for number in range(1, 26)]).T
    frame.insert(0, "Length", table.rng.integers(500, 9000, len(frame)))
    frame.insert(0, "Strand", "+")
    frame.insert(0, "End", table.rng.integers(10**6, 10**8, len(frame)))
    frame.insert(0, "Start", frame["End"] - frame["Length"])
    frame.insert(0, "Chr", "chr1")
    with gzip.open(table.set_path("featureCounts.txt.gz"), "wt") as file:
        file.write('# Program:featureCounts v2.0.1; Command:"featureCounts" "-a" "genes.gtf"\n')
        frame.to_csv(file, sep="\t", index_label="Geneid")
    table.expected.refusal = "transpose"
