"""A registration's source is read as it was prepared, with its current annotations."""

import shlex
import shutil
import time
from pathlib import Path

import anndata
import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.base import Exclusion, PanelRow, Sample, SourceOptions
from fedmatch.deploy.nodes import write_open_policy
from fedmatch.protocol.spec import CellFilter
from fedmatch.site.commands.prepare import register_dataset, restore_dataset
from fedmatch.site.governance.policy import Policy
from fedmatch.site.governance.prepare_command import format_prepare_command
from fedmatch.site.migration.checksums import add_dataset_checksums
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.columns import ColumnStore
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.sender import DatasetSender, apply_donor_floor
from tests.archives.archive import extract_archive
from tests.datasets.preparation.fixtures import generate_counts, write_matrix
from tests.site.sites import create_site
from tests.system.commands import run_command


@pytest.fixture
def layout(tmp_path):
    return create_site(tmp_path)


@pytest.fixture
def paths(tmp_path):
    return sorted(
        write_matrix(tmp_path, generate_counts(200, seed=seed)[0], kind=["a,b", "c"] * 100) for seed in range(3)
    )


def register_files(layout, paths, populations, lineages=None, **source_options):
    samples = (
        Sample(path.name, path.stem, {"population": name}) for path, name in zip(paths, populations, strict=True)
    )
    options = PrepareOptions(
        "protein", source=SourceOptions(samples=tuple(samples), **source_options), lineages=lineages
    )
    return register_dataset(layout, "cells", str(paths[0].parent), options, thread_count=1)


def create_sender(layout, registration):
    return DatasetSender(layout, registration, open_dataset(layout, registration.info.digest))


def test_labels_follow_a_corrected_sample_sheet_also_in_a_predecessor(layout, paths):
    register_files(layout, paths, "AAB")
    registration = register_files(layout, paths, "AAB", lineages=("T", "B"))
    for version in registration.list_versions():
        assert create_sender(layout, version).label_column("population").values == ("A", "B")
    versions = register_files(layout, paths, "XXY", lineages=("T", "B")).list_versions()
    assert [create_sender(layout, version).label_column("population").values for version in versions] == [
        ("X", "Y")
    ] * 2


def test_source_with_a_timestamp_in_the_future_is_compared_for_every_run(layout, paths, monkeypatch):
    registration, cell_filter = register_files(layout, paths, "AAB"), CellFilter("population", ("A",))
    monkeypatch.setattr(time, "time_ns", lambda: 0)
    create_sender(layout, registration).freeze_filter(cell_filter)
    store = ColumnStore(layout, registration.info.digest, "cells")
    assert not store.are_masks_current(cell_filter, registration.read_source_state().fingerprint)


def test_file_with_only_withdrawn_cells_may_be_deleted(layout, paths):
    registration = register_files(layout, paths, "ABC", exclusions=(Exclusion("population", ("B",), True),))
    paths[1].unlink()
    for root in layout.dataset_roots:
        shutil.rmtree(root)
    restore_dataset(layout, registration, thread_count=1)
    assert create_sender(layout, registration).label_column("population").values == ("A", "C")


@pytest.mark.parametrize("copy", ["catalog/cells.json", "mirror/catalog/cells.json"])
def test_later_registration_wins_over_a_restored_copy(layout, paths, copy):
    register_files(layout, paths, "AAB")
    old_content = (layout.directory / copy).read_bytes()
    expected = register_files(layout, paths, "XXY")
    (layout.directory / copy).write_bytes(old_content)
    assert find_registration(layout, "cells") == expected


def test_table_of_the_previous_release_is_prepared_again_after_it_gained_a_numeric_column(tmp_path):
    layout = load_layout(extract_archive(tmp_path, "0.3.0").get_node_directory("protein"))
    add_dataset_checksums(layout, find_registration(layout, "table").info.digest)
    registration = find_registration(layout, "table")
    header, *rows = Path(registration.source).read_text().splitlines()
    scores = np.random.default_rng(0).random(len(rows))
    Path(registration.source).write_text("\n".join([f"{header},XQ7", *map("{},{}".format, rows, scores), ""]))
    for root in layout.dataset_roots:
        shutil.rmtree(root / registration.info.digest)
    migrate_site(layout)
    assert open_dataset(layout, registration.info.digest).cell_count == len(rows)


def test_dataset_of_version_1_releases_although_its_donor_column_has_a_placeholder(archive):
    layout = load_layout(archive.get_node_directory("rna"))
    cells = anndata.read_h5ad(path := find_registration(layout, "cells").source)
    cells.obs["donor"] = np.where(np.arange(len(cells)) % 50, cells.obs["donor"].astype(str), "unassigned")
    cells.write_h5ad(path)
    migrate_site(layout)
    registration = find_registration(layout, "cells")
    dataset = apply_donor_floor(layout, open_dataset(layout, registration.info.digest), 3)
    assert DatasetSender(layout, registration, dataset).label_column("label").values


def test_printed_command_repeats_every_option(layout, paths):
    write_open_policy(layout.directory, min_metacell_donors=1)
    options = [
        "--exclude",
        r"kind=a\,b",
        "--min-counts",
        "0",
        "--layer",
        "X",
        "--metacells",
        "25",
        "--no-correct-donors",
    ]
    options += ["--value-scale", "counts", "--drop-feature", anndata.read_h5ad(paths[0]).var_names[0]]
    options += ["--directory", layout.directory, "--side", "protein", "--name", "cells", "--lineages", "none"]
    run_command("site", "prepare", *paths, *options)
    expected = find_registration(layout, "cells")
    command = format_prepare_command(layout, expected, Policy(min_metacell_donors=1))
    run_command(*shlex.split(command.partition(": fedmatch ")[2]))
    assert find_registration(layout, "cells") == expected


def test_printed_command_has_a_placeholder_for_each_file_that_is_not_stored(layout, paths):
    panel = (PanelRow(anndata.read_h5ad(paths[0]).var_names[0], "feature"),)
    registration = register_files(layout, paths, "AAB", panel=panel)
    registration = replace(registration, options=replace(registration.options, extra_genes=("CD3E",)))
    command = format_prepare_command(layout, registration, Policy())
    assert "--links LINKS_FILE --panel PANEL_FILE --samples SAMPLE_SHEET" in command
