"""Released genes of rare types and small datasets, and the names of their columns."""

from types import SimpleNamespace

import anndata
import h5py
import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.datasets.floors import PooledFeatures
from fedmatch.datasets.options import PrepareOptions
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.releases.genes import apply_releases, compute_release
from fedmatch.releases.interfaces import ReceivedRelease, ReleasedFields, ReleaseError
from fedmatch.releases.kinds import validate_content
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.sender import DatasetSender
from tests.results.samples import create_cells
from tests.site.sites import create_site

GENES = ("only_in_type", "absent_in_type", "absent_in_two_cells", "absent_in_donor")
EXPRESSED_VALUE = 4


def create_request(*genes):
    return ReleaseRequest("0" * 24, "0" * 64, "rna", "genes", genes)


class Site:
    """Three types and 30 donors. The genes refer to type 0, which has the share `type_share` of the cells."""

    def __init__(self, directory, cell_count, type_share, absent_value=0):
        generator, rows = np.random.default_rng(0), np.arange(cell_count)
        types, donors = np.where(rows < type_share * cell_count, 0, 1 + rows % 2), generator.integers(0, 30, cell_count)
        profiles = 4 * generator.random((3, 60))[types] + generator.random((cell_count, 60))
        is_expressed = np.column_stack([types == 0, types != 0, rows >= 2, donors != 0])
        values = np.hstack([profiles, np.where(is_expressed, EXPRESSED_VALUE, absent_value)])
        cells = anndata.AnnData(values.astype(np.float32))
        cells.var_names, cells.obs["donor"] = [*(f"gene{index}" for index in range(60)), *GENES], donors.astype(str)
        cells.write_h5ad(directory / "rna.h5ad")
        layout, value_scale = create_site(directory), "scaled" if absent_value else "log"
        options = PrepareOptions(
            "rna",
            min_metacell_donors=3,
            donor_column="donor",
            value_scale=value_scale,
            extra_genes=GENES,
            is_uncorrected=True,
        )
        registration = register_dataset(layout, "cells", str(directory / "rna.h5ad"), options, thread_count=1)
        self.dataset = dataset = open_dataset(layout, registration.info.digest)
        self.sender, offsets = DatasetSender(layout, registration, dataset), dataset.metacell_offsets[:]
        shares = np.add.reduceat(1.0 * (types == 0)[dataset.cell_order[:]], offsets[:-1]) / np.diff(offsets)
        self.type_shares = shares[: dataset.shared_metacell_count]

    def release_genes(self, *genes):
        metacells = np.arange(self.dataset.shared_metacell_count)
        content = compute_release(create_request(*genes), self.sender, self.dataset, {"pair_metacells": metacells})
        return decode_arrays(content.arrays)["values"].T.astype(float)


@pytest.fixture(scope="module", params=[0, -3])
def absent_value(request):
    return request.param


@pytest.fixture(scope="module")
def site(tmp_path_factory, absent_value):
    return Site(tmp_path_factory.mktemp("site"), 10_000, 0.025, absent_value)


def test_a_ubiquitous_gene_is_absent_in_a_rare_type_that_lacks_it(site, absent_value):
    (values,) = site.release_genes("absent_in_type")
    assert values[site.type_shares == 1].mean() == pytest.approx(absent_value, abs=0.2)
    assert values[site.type_shares == 0].mean() == pytest.approx(EXPRESSED_VALUE, abs=0.1)
    np.testing.assert_array_equal(site.release_genes("gene0", "absent_in_type")[1], values)


def test_an_absence_below_the_floors_is_not_released(site):
    genes = "absent_in_two_cells", "absent_in_donor"
    np.testing.assert_array_equal(site.sender.pool_genes(genes).values, EXPRESSED_VALUE)
    assert np.isnan(site.release_genes(*genes)).all()


@pytest.mark.parametrize(("cell_count", "type_share"), [(300, 0.2), (6000, 0.01)])
def test_a_type_of_few_metacells_keeps_its_gene(tmp_path, cell_count, type_share):
    site = Site(tmp_path, cell_count, type_share)
    (values,) = site.release_genes("only_in_type")
    assert values[site.type_shares == 1].mean() > 0.85 * EXPRESSED_VALUE
    assert values[site.type_shares == 0].mean() < 0.05 * EXPRESSED_VALUE


def test_every_gene_gets_its_own_valid_column(tmp_path):
    requests, fields = [("A_B", ".", "_index"), ("A/B", "C/D", "/index")], ReleasedFields()
    apply_releases(
        [ReceivedRelease(create_request(*genes), lambda: ReleaseContent(b"")) for genes in requests], None, fields
    )
    assert fields.imputers[0].names == ["A_B_", "C_D", "_index_", "A_B", "._", "_index__"]
    with h5py.File(tmp_path / "frame.h5", "w") as file:
        for name in ("_index", *fields.imputers[0].names):
            file[name] = [0]
        assert set(file) == {"_index", *fields.imputers[0].names}


def test_value_beyond_the_range_of_float16_is_refused(site, monkeypatch):
    means = np.full((1, site.dataset.shared_metacell_count), 70_000, np.float32)
    monkeypatch.setattr(site.sender, "pool_genes", lambda genes: PooledFeatures(means, None, None, None))
    with pytest.raises(ReleaseError, match="exceed 65,504"):
        site.release_genes("gene0")


def test_genes_of_an_earlier_version_keep_their_zeros_and_are_unassessed(site):
    pairs, requests = np.arange(site.dataset.shared_metacell_count), [("absent_in_donor", "gene0"), ("gene0", "old")]
    contents = [
        compute_release(create_request(*requests[0]), site.sender, site.dataset, {"pair_metacells": pairs}),
        ReleaseContent(encode_arrays({"values": np.zeros((len(pairs), 2), np.float16)})),
    ]
    releases = [
        ReceivedRelease(create_request(*genes), lambda content=content: content)
        for genes, content in zip(requests, contents, strict=True)
    ]
    cells = create_cells(pairs, cell_components=np.ones((len(pairs), DIMENSION_COUNT), np.int16))
    apply_releases(releases, cells, fields := ReleasedFields())
    assert [name for imputer in fields.imputers for name in imputer.names] == ["gene0", "old", "absent_in_donor"]
    assert [quality.status for quality in fields.gene_qualities.values()] == ["usable", "unassessed", "withheld"]
    embedding = np.ones((len(pairs), DIMENSION_COUNT), np.float32)
    values = np.hstack([imputer.impute(pairs, embedding) for imputer in fields.imputers])
    assert (values[:, 0] > 0).all()
    np.testing.assert_array_equal(values[:, 1:], np.tile([0, np.nan], (len(pairs), 1)))


@pytest.mark.parametrize(("version", "expected"), [(4, ["gene0"]), (5, [])])
def test_usable_genes_of_release_0_5_keep_their_status_and_are_named(site, version, expected):
    request, pairs = create_request("gene0", "absent"), np.arange(site.dataset.shared_metacell_count)
    content = replace(compute_release(request, site.sender, site.dataset, {"pair_metacells": pairs}), version=version)
    apply_releases([ReceivedRelease(request, lambda: content)], None, fields := ReleasedFields())
    assert [quality.status for quality in fields.gene_qualities.values()] == ["usable", "withheld"]
    assert fields.unchecked_names == expected


@pytest.mark.parametrize(
    ("edits", "version"),
    [({}, 4), ({"is_suppressed": [2]}, 5), ({"predictabilities": [11]}, 5), ({"predictabilities": [1, 1]}, 5)],
)
def test_content_with_another_version_or_finer_measures_is_rejected(site, edits, version):
    request, report = create_request("gene0"), SimpleNamespace(pair_count=50)
    record = SimpleNamespace(commits=[SimpleNamespace(report=report)])
    validate_content(
        request,
        content := compute_release(request, site.sender, site.dataset, {"pair_metacells": np.arange(50)}),
        record,
    )
    arrays = decode_arrays(content.arrays) | {name: np.array(values, np.uint8) for name, values in edits.items()}
    with pytest.raises(RejectionError, match="does not hold genes"):
        validate_content(request, ReleaseContent(encode_arrays(arrays), version=version), record)
