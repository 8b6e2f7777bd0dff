import re

import numpy as np
import pytest

from fedmatch.datasets.sources.base import PanelRow, SourceOptions
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.panel import PanelRequiredError
from fedmatch.errors import InputError
from fedmatch.links.resolve import resolve_links
from fedmatch.links.table import get_linkable_genes
from tests.datasets.sources.reading import read_dense
from tests.datasets.sources.vendor_files import CASES, CELL_COUNT, create_case

# Modified proteins, markers outside the built-in table, and names with an isotope that does not exist.
UNLINKED_NAME = re.compile(
    r"^(p[A-Zp]|cleaved|cCasp)|AMACR|CarbonicAnhydrase|Ter119|PSD95|VGLUT1|^PV$|aDefensin5|ITLN1|IkBa|Notch|p65|"
    r"1(49|51)Nd"
)


def find_feature(source, matrix, values):
    """Return the name of the feature that has `values`, or None."""
    indices = np.flatnonzero(np.isclose(matrix.T, values, rtol=1e-4, atol=1e-3).all(axis=1))
    return source.feature_names[indices[0]] if len(indices) else None


def assert_source_is_expected(source, expected):
    assert (source.side, source.cell_count) == (expected.side, CELL_COUNT)
    matrix = read_dense(source, CELL_COUNT)
    names = [find_feature(source, matrix, values) for values in expected.values]
    optional_names = {find_feature(source, matrix, values) for values in expected.optional_values}
    assert None not in names, f"missing features: {[index for index, name in enumerate(names) if name is None]}"
    assert set(source.feature_names) - optional_names == set(names)
    assert set(expected.annotations) <= set(source.column_names)
    if expected.coordinates is None:
        assert source.read_coordinates() is None
    else:
        np.testing.assert_allclose(source.read_coordinates().T, expected.coordinates, rtol=1e-5)
    if expected.side == "protein":
        links = resolve_links(source.feature_names, sorted(get_linkable_genes(expected.species)), None).links
        linked_genes = {link.protein: set(link.genes) for link in links}
        for name, genes in zip(names, expected.links, strict=True):
            assert genes is None or linked_genes.get(name, set()) <= genes, name
            assert not genes or name in linked_genes or UNLINKED_NAME.search(name), name


def remove_rules(monkeypatch):
    """Make every inference fail, as a stored interpretation must not need any."""
    for name in (
        *(f"file_source.{name}" for name in ("classify_columns", "is_field_name", "check_orientation")),
        *(f"anndata_files.AnnDataFile._select_{name}" for name in ("table", "matrix", "name_column")),
        "compensation.Compensation._may_be_applied",
    ):
        monkeypatch.setattr(f"fedmatch.datasets.sources.{name}", None)


@pytest.mark.filterwarnings("ignore:Writing zarr v2")
@pytest.mark.parametrize("name", CASES)
def test_vendor_file_is_read_as_expected_or_refused(tmp_path, monkeypatch, name):
    expected = create_case(name, tmp_path)
    if expected.refusal:
        with pytest.raises(InputError, match=expected.refusal):
            open_source(expected.path, expected.requested_side)
        return
    roles = dict.fromkeys(expected.unlisted_markers, "feature") | dict.fromkeys(expected.unknown_columns, "annotation")
    if roles:
        with pytest.raises(PanelRequiredError) as error:
            open_source(expected.path, expected.requested_side)
        assert [row.column for row in error.value.columns if row.role == "unknown"] == list(roles)
    options = SourceOptions(panel=tuple(PanelRow(*item) for item in roles.items()))
    with open_source(expected.path, expected.requested_side, options) as source:
        assert_source_is_expected(source, expected)
        stored, cell_names = source.get_interpretation(), source.read_cell_names()
    remove_rules(monkeypatch)
    with open_source(expected.path, expected.side, options, stored=stored) as source:
        assert_source_is_expected(source, expected)
        assert source.read_cell_names() == cell_names
