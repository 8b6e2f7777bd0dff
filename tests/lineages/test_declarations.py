import pytest

from fedmatch.errors import InputError
from fedmatch.lineages.declarations import parse_lineages


@pytest.mark.parametrize(
    ("texts", "expected"),
    [(None, None), ("None", ()), (" MYELOID, t,T,", ("T", "myeloid")), (["b", "nk,Stromal"], ("NK", "B", "stromal"))],
)
def test_names_are_normalized(texts, expected):
    assert parse_lineages(texts, "--lineages") == expected


@pytest.mark.parametrize("texts", ["", " , ", [], "T,tumour", "T,none", "T B", [1]])
def test_errors_name_the_option_and_every_lineage(texts):
    with pytest.raises(InputError, match=r"^rna_lineages.*T, NK, B, myeloid, .* stromal, granulocyte, or only none"):
        parse_lineages(texts, "rna_lineages")
