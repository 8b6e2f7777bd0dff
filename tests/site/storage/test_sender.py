"""The labels and genes of a registered dataset, through edits of its source and losses of its disks."""

import shutil
import time
from unittest import mock

import anndata
import numpy as np
import pytest

from fedmatch.arrays import decode_arrays
from fedmatch.cli.node import create_node
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.store.source_files import read_state
from fedmatch.errors import PolicyError
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.protocol.spec import CellFilter
from fedmatch.releases.interfaces import ReleaseError
from fedmatch.releases.kinds import KINDS
from fedmatch.releases.profiles import compute_profiles
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.migration.steps import load_migrated_layout
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.columns import ColumnStore
from fedmatch.site.storage.datasets import delete_columns, open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.sender import DatasetSender, apply_donor_floor

CELL_COUNT = 1500
GENES = ("dense", "sparse", "two_cells", "one_donor")
FILTER = CellFilter("type", ("T",))


class Site:
    """Log-scale values, which are not normalised again, of three types and six donors."""

    def __init__(self, directory):
        generator = np.random.default_rng(0)
        types, donors = generator.integers(0, 3, CELL_COUNT), generator.integers(0, 6, CELL_COUNT)
        background = generator.random((3, 30))[types] * 4 + generator.random((CELL_COUNT, 30))
        is_expressed = [types >= 0, generator.random(CELL_COUNT) < 0.05, np.arange(CELL_COUNT) < 2, donors == 0]
        values = np.column_stack([background, np.transpose(is_expressed) * (1 + generator.random((CELL_COUNT, 4)))])
        self.cells, self.path = anndata.AnnData(values.astype(np.float32)), directory / "rna.h5ad"
        self.cells.var_names = [*(f"background{index}" for index in range(30)), *GENES]
        create_node("site", directory / "site", "south", ["hub=https://127.0.0.1:8443"])
        self.layout = load_layout(directory / "site")
        self.import_columns(donor=donors.astype(str), type=np.array(["B", "NK", "T"])[types])
        digest = self.registration.info.digest
        self.store = ColumnStore(self.layout, digest, "cells")

    def import_columns(self, **columns):
        self.cells.obs = self.cells.obs.assign(**columns)
        self.cells.write_h5ad(self.path)
        while not read_state([self.path]).is_settled:
            time.sleep(0.01)
        options = PrepareOptions(
            "rna", min_metacell_donors=3, donor_column="donor", value_scale="log", extra_genes=GENES
        )
        self.registration = register_dataset(self.layout, "cells", str(self.path), options, thread_count=1)
        assert not self.registration.predecessors
        self.dataset = open_dataset(self.layout, self.registration.info.digest)
        self.sender = DatasetSender(self.layout, self.registration, self.dataset)

    def compute_release(self, kind, *names, pair_metacells=slice(None)):
        request = ReleaseRequest("0" * 24, "0" * 64, "rna", kind, names)
        pair_metacells = np.arange(self.dataset.shared_metacell_count)[pair_metacells]
        content = KINDS[kind].compute_release(request, self.sender, self.dataset, {"pair_metacells": pair_metacells})
        assert KINDS[kind].is_valid_content(request, content, len(pair_metacells))
        return content


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def test_released_gene_is_a_function_of_the_linked_one(site):
    from_cells = site.sender.pool_genes([*GENES, "background0"]).values[:-1]
    np.testing.assert_array_equal(site.sender.pool_genes(GENES).values, from_cells)
    dataset = site.dataset
    linked = dataset.linkable_values[dataset.linkable_features.index("dense")][: dataset.shared_metacell_count]
    is_pooled = linked != dataset.feature_backgrounds[dataset.feature_names.index("dense")]
    assert is_pooled.mean() > 0.9
    np.testing.assert_array_equal(from_cells[0, is_pooled], linked[is_pooled])
    assert (from_cells[0] <= linked).all()
    assert from_cells[0].min() >= site.cells[:, "dense"].X.min()
    rows = [dataset.linkable_features.index(gene) for gene in GENES[1:]]  # Their background is 0.
    np.testing.assert_array_equal(dataset.linkable_values[rows][:, : dataset.shared_metacell_count], from_cells[1:])


def test_genes_below_the_floors_release_nothing_and_the_others_do_not_depend_on_the_request(site):
    whole = decode_arrays(site.compute_release("genes", *GENES).arrays)["values"]
    assert np.isnan(whole).mean(axis=0).tolist() == [0, 0, 1, 1]
    part = site.compute_release("genes", "SPARSE", pair_metacells=slice(None, None, -2))
    np.testing.assert_array_equal(decode_arrays(part.arrays)["values"][:, 0], whole[::-2, 1])


def test_unknown_column_is_reported_without_a_path(site):
    with pytest.raises(ReleaseError, match="'absent'") as error:
        site.compute_release("labels", "absent")
    assert site.path.name not in str(error.value)


def test_absent_gene_is_released_like_a_withheld_one(site):
    assert site.compute_release("genes", "absent").arrays == site.compute_release("genes", GENES[-1]).arrays


def test_copy_of_the_donor_column_releases_nothing(site):
    site.import_columns(record=site.cells.obs["donor"])
    with pytest.raises(ReleaseError, match="'record' cannot be used"):
        site.compute_release("labels", "record")


def test_labels_do_not_depend_on_earlier_columns(site):
    cells = np.random.default_rng(1).choice(["no", "yes"], CELL_COUNT)
    site.import_columns(infected=cells)
    first = site.compute_release("labels", "infected")
    cells[:5] = "yes"
    site.import_columns(infected=cells, copy=cells)
    expected = site.compute_release("labels", "infected")
    delete_columns(site.layout, site.dataset.digest)
    assert site.compute_release("labels", "infected") == site.compute_release("labels", "copy") == expected != first


def test_filter_keeps_its_cells_while_a_transfer_follows_a_correction(site):
    site.sender.freeze_filter(FILTER)
    expected = site.cells.obs["type"].to_numpy()[site.dataset.cell_order] == "T"
    site.import_columns(type=site.cells.obs["type"].astype(str).replace({"NK": "T"}))
    with pytest.raises(ReleaseError, match="has been edited"):
        site.sender.freeze_filter(FILTER)
    shutil.rmtree(site.layout.column_directories[0])
    np.testing.assert_array_equal(site.store.read_masks(FILTER)[0], expected)
    assert site.compute_release("labels", "type").label_names == ("B", "T")


def test_filter_stays_usable_after_an_edit_of_other_values(site):
    site.sender.freeze_filter(FILTER)
    site.import_columns(type=site.cells.obs["type"].astype(str).replace({"NK": "B"}))
    fingerprint = site.registration.read_source_state().fingerprint
    assert not site.store.are_masks_current(FILTER, fingerprint)
    site.sender.freeze_filter(FILTER)
    assert site.store.are_masks_current(FILTER, fingerprint)
    assert not site.store.are_masks_current(FILTER, None)


def test_profiles_pool_each_gene_once_and_do_not_depend_on_the_cache(site, monkeypatch):
    dry_sender = DatasetSender(site.layout, site.registration, site.dataset, is_dry_run=True)
    expected = compute_profiles(dry_sender, site.dataset, GENES)
    monkeypatch.setattr(site.sender, "map_pooled_features", spy := mock.Mock(wraps=site.sender.map_pooled_features))
    for names in (GENES[1:], GENES, GENES):
        actual = compute_profiles(site.sender, site.dataset, names)
    assert [call.args[1] for call in spy.call_args_list] == [list(GENES[1:]), list(GENES[:1])]
    np.testing.assert_equal(actual, expected)


def test_dry_run_stores_no_labels(site):
    sender = DatasetSender(site.layout, site.registration, site.dataset, is_dry_run=True)
    assert sender.label_column("type").values == ("B", "NK", "T")
    assert not list(site.layout.directory.rglob("_labels-*"))
    site.sender.label_column("type")
    assert len(list(site.layout.directory.rglob("_labels-*"))) == 1


def test_dataset_of_version_1_releases_under_the_donor_floor_of_its_first_release(archive):
    layout = load_migrated_layout(archive.get_node_directory("rna"))
    (registration,) = list_registrations(layout)
    dataset = open_dataset(layout, registration.info.digest)
    assert dataset.floors.min_donor_count < 5
    with pytest.raises(PolicyError, match="has fewer"):
        DatasetSender(layout, registration, apply_donor_floor(layout, dataset, 100)).label_column("label")
    sender = DatasetSender(layout, registration, apply_donor_floor(layout, dataset, 5))
    unpooled = DatasetSender(layout, registration, dataset, is_dry_run=True).label_column("label")
    assert (sender.label_column("label").metacell_codes != unpooled.metacell_codes).any()
    assert apply_donor_floor(layout, dataset, 1).floors.min_donor_count == 5
    with pytest.raises(PolicyError, match="has released with 5"):
        apply_donor_floor(layout, dataset, 6)
