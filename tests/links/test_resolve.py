import gzip

import anndata
import pytest

from fedmatch.errors import InputError
from fedmatch.links.resolve import read_links, resolve_links, select_linkable_genes
from fedmatch.protocol.spec import Link


@pytest.mark.parametrize(
    "text",
    [
        "protein,gene\nCD3,CD3D\nCD3,CD3E\nPD1,PDCD1\n",
        "\ufeffProtein;Gene\r\nCD3;CD3D\r\n;\r\nCD3;CD3E\r\n\r\nPD1;PDCD1",
        "Panel 2, January\n\ngene\tprotein\tnote\nCD3D\tCD3\t\nCD3E\tCD3\ta, b\nPDCD1\tPD1\t\n",
        'sep=,\nprotein, gene\n# T cells\n"CD3", "CD3D, CD3E"\n PD1 , PDCD1,\n',
    ],
)
def test_links_file_is_read_however_it_was_saved(tmp_path, text):
    (tmp_path / "links.csv").write_bytes(text.encode())
    (tmp_path / "links.csv.gz").write_bytes(gzip.compress(text.encode()))
    for path in tmp_path.iterdir():
        assert read_links(path) == [("CD3", "CD3D"), ("CD3", "CD3E"), ("PD1", "PDCD1")]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "is empty"),
        (b"marker,symbol\nCD3,CD3E\n", "columns protein and gene"),
        (b"protein,gene\n", "no links"),
        (b"protein,gene\nCD3,CD3E\nCD4,\n", "line 3: the gene field is empty"),
        (b"protein,gene\nCD3,CD3D,CD3E\n", "line 2: 3 fields"),
        ("protein,gene\nCD3 抗体,CD3E\n".encode("gbk"), "not UTF-8"),
    ],
)
def test_invalid_links_file_names_the_cause(tmp_path, content, message):
    (tmp_path / "links.csv").write_bytes(content)
    with pytest.raises(InputError, match=message):
        read_links(tmp_path / "links.csv")


def test_built_in_links_use_the_spelling_of_the_datasets():
    markers = ["pd1", "HLA.DR", "CD3-1", "VISTA", "CD19", "znf90", "Opal 520", "CD20"]
    genes = ["ENSG00000188389.11", "HLA.DRA", "CD3E", "CD3E (2)", "C10orf54", "GRCh38_CD19", "ZNF90", "RPL7"]
    resolved = resolve_links(markers, genes, None)
    assert resolved.links == (
        Link("CD19", ("GRCh38_CD19",)),
        Link("CD3-1", ("CD3E", "CD3E (2)")),
        Link("HLA.DR", ("HLA.DRA",)),
        Link("VISTA", ("C10orf54",)),
        Link("pd1", ("ENSG00000188389.11",)),
        Link("znf90", ("ZNF90",)),
    )
    assert resolved.unlinked_markers == ("Opal 520", "CD20")
    assert select_linkable_genes(genes, ["znf90", "ABSENT"]) == genes[:-1]


def test_panel_without_shared_names_is_reported_as_unlinked():
    resolved = resolve_links(["a", "b"], ["c", "d"], None)
    assert (resolved.links, resolved.unlinked_markers) == ((), ("a", "b"))


def test_requested_links_replace_the_table():
    requested = [("PD-1", "pdcd1"), ("CD45RA", "PTPRC"), ("opal520", "CD4"), ("opal520", "CD4")]
    resolved = resolve_links(["CD279", "CD45RA", "CD45RO", "Opal 520"], ["PDCD1", "PTPRC", "CD4"], requested)
    assert resolved.links == (Link("CD279", ("PDCD1",)), Link("CD45RA", ("PTPRC",)), Link("Opal 520", ("CD4",)))
    assert resolved.unlinked_markers == ("CD45RO",)


def test_unknown_requested_names_are_all_listed():
    with pytest.raises(InputError, match=r"markers: 'CD4_old', 'CD45RO'.*genes: 'PTPRX' \(did you mean 'PTPRC'"):
        resolve_links(["CD4", "CD45RA"], ["CD4", "PTPRC"], [("CD4_old", "CD4"), ("CD45RO", "PTPRX")])


def test_too_many_genes_for_one_marker_are_refused():
    genes = [f"G{index}" for index in range(17)]
    with pytest.raises(InputError, match="'CD4' is linked to too many genes"):
        resolve_links(["CD4"], genes, [("CD4", gene) for gene in genes])


@pytest.mark.parametrize("dataset", ["teaseq", "mimitou"])
def test_built_in_table_contains_the_links_of_public_data(shared_data, dataset):
    markers, genes = (
        list(anndata.read_h5ad(shared_data / dataset / f"{side}.h5ad", backed="r").var_names)
        for side in ("protein", "rna")
    )
    built_in = {(link.protein, gene) for link in resolve_links(markers, genes, None).links for gene in link.genes}
    assert built_in >= set(read_links(shared_data / dataset / "links.csv"))


def test_genes_that_were_made_unique_still_link():
    genes = ["CD4-1", "CD14_ENSG00000170458", "ENSG00000177455_ENSG00000177455", "NKX2-1", "NKX2-2", "CD2.1"]
    assert resolve_links(["CD4", "CD14", "CD19", "TTF-1", "CD2"], genes, None).links == (
        *(Link(marker, (genes[index],)) for marker, index in {"CD14": 1, "CD19": 2, "CD2": 5, "CD4": 0}.items()),
        Link("TTF-1", ("NKX2-1",)),
    )


def test_mouse_genes_are_linked_by_the_mouse_table():
    expected = {"CD16/32": "Fcgr3", "CD24": "Cd24a", "F480": "Adgre1", "MHCII": "H2-Ab1", "NK1.1": "Klrb1c"}
    expected["CD4"] = "ENSMUSG00000023274"
    links = resolve_links([*expected, "CD1a"], [*expected.values(), "Cd1d1"], None).links
    assert {link.protein: link.genes for link in links} == {marker: (gene,) for marker, gene in expected.items()}


def test_genes_of_a_panel_replace_those_of_the_table():
    resolved = resolve_links(["CD3", "CD4", "CD19"], ["CD3E", "CD4", "CD19", "CD2"], None, {"CD3": ["CD2"], "CD4": []})
    assert resolved.links == (Link("CD19", ("CD19",)), Link("CD3", ("CD2",)))


def test_affix_that_a_panel_shares_is_not_part_of_the_marker():
    markers, genes = ["CD4 zeb", "CD19 zeb", "CD14 zeb", "CD2 foo", "CD2 receptor zeb"], ["CD4", "CD19", "CD14", "CD2"]
    assert resolve_links(markers, genes, None).unlinked_markers == ("CD2 foo", "CD2 receptor zeb")
    assert resolve_links([f"p-{gene}" for gene in genes], genes, None).links == ()


def test_too_many_links_are_refused():
    names = [f"G{index}" for index in range(513)]
    with pytest.raises(InputError, match=r"513 markers are linked, but a run takes at most 512"):
        resolve_links(names, names, None)


@pytest.mark.parametrize("dataset", ["codex_spleen_stvea", "cytof_blood", "cytof_marrow", "mibi_breast"])
def test_built_in_table_links_the_markers_that_public_links_files_do(shared_data, dataset):
    markers, genes = (
        list(anndata.read_h5ad(shared_data / dataset / f"{side}.h5ad", backed="r").var_names)
        for side in ("protein", "rna")
    )
    built_in = {(link.protein, gene) for link in resolve_links(markers, genes, None).links for gene in link.genes}
    assert set(read_links(shared_data / dataset / "links.csv")) - built_in <= {("TCR", "Trbc1")}


def test_reagent_named_after_a_ligand_is_not_linked_to_it():
    assert resolve_links(["CD19 CAR FMC63", "CD1d-PBS57"], ["CD19", "CD1D"], None).links == ()


@pytest.mark.parametrize("others", [[], ["CD4.1", "CD19.1", "CD14.1"]])
def test_number_that_denotes_another_protein_is_no_clone(others):
    links = resolve_links(["CD16", "CD16.2", *others], ["Fcgr3", "Fcgr4"], None).links
    assert links == (Link("CD16", ("Fcgr3",)), Link("CD16.2", ("Fcgr4",)))


@pytest.mark.parametrize("prefix", ["GRCh38premrna-", "refdata-gex-2024-A___", "custom:"])
@pytest.mark.parametrize("symbols", [["CD4", "MS4A1", "HLA-DRA", "FOO1"], ["Cd4", "Ms4a1", "H2-Aa", "Foo1"]])
def test_prefix_of_a_custom_reference_is_ignored(prefix, symbols):
    genes = select_linkable_genes([prefix + symbol for symbol in symbols], ())
    assert genes == [prefix + symbol for symbol in symbols[:3]]
    assert [link.genes for link in resolve_links(["CD20"], genes, None).links] == [(genes[1],)]
