"""Requested links that contradict the built-in table."""

import pytest

from fedmatch.errors import InputError
from fedmatch.links.resolve import resolve_links

MARKERS = ["CD19", "CD14", "Nd142Di_CD3", "clone-7"]
GENES = ["CD19", "CD14", "CD3D", "CD3E", "MS4A1", "LINC00926"]
SWAPPED = [("CD19", "CD14"), ("CD14", "CD19")]


def test_links_that_exchange_two_lineages_are_refused_unless_they_are_accepted():
    with pytest.raises(InputError, match="CD14 is linked to CD19 instead of CD14; CD19 is linked to CD14 instead of"):
        resolve_links(MARKERS, GENES, SWAPPED)
    links = resolve_links(MARKERS, GENES, SWAPPED, accept_conflicts=True).links
    assert [(link.protein, *link.genes) for link in links] == sorted(SWAPPED)


@pytest.mark.parametrize(
    ("genes", "link"),
    [
        (GENES, ("Nd142Di_CD3", "CD19")),
        (["CD14", "CD3E"], ("CD19", "CD14")),
        (["Cd19", "Cd14"], ("CD19", "Cd14")),
        (["ENSG00000177455", "ENSG00000170458"], ("CD19", "ENSG00000170458")),
    ],
    ids=["channel-name", "own-gene-absent", "mouse", "ensembl-id"],
)
def test_a_conflict_is_found_under_any_spelling(genes, link):
    with pytest.raises(InputError, match="contradict the built-in table"):
        resolve_links(MARKERS, genes, [link])


@pytest.mark.parametrize(
    "links",
    [[("CD19", "CD19"), ("CD19", "MS4A1")], [("CD19", "LINC00926")], [("clone-7", "CD14")], [("CD3", "CD3D")]],
    ids=["further-gene", "gene-outside-the-table", "marker-outside-the-table", "one-of-several-genes"],
)
def test_links_that_add_to_the_table_are_no_conflict(links):
    (link,) = resolve_links(MARKERS, GENES, links).links
    assert link.genes == tuple(gene for _, gene in links)


def test_a_link_that_the_panel_file_declares_is_no_conflict():
    (link,) = resolve_links(MARKERS, GENES, [("CD19", "CD14")], {"CD19": ["CD14"]}).links
    assert link.genes == ("CD14",)
