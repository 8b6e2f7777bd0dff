"""Cohorts whose persons are known, and a site without servers that prepares and withdraws from them."""

import anndata
import numpy as np
import pandas as pd

from fedmatch.cli.main import app
from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.base import Sample, SourceOptions
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.records import DonorId
from fedmatch.site.donors.registry import list_withdrawals, read_registry
from fedmatch.site.storage.catalog import find_registration, list_all_registrations
from fedmatch.site.storage.cells import create_cell_store, list_referenced_names, open_cells
from fedmatch.site.storage.datasets import open_dataset
from tests.datasets.preparation.fixtures import generate_counts, get_feature_names
from tests.site.sites import create_site, remove_servers

CELL_COUNT = 1200
PERSON_COUNT = 6
ALL_COUNTS = [200] * PERSON_COUNT
REMAINING_COUNTS = [200, 0, 200, 200, 200, 200]
"""The cells of each person in a whole cohort after the withdrawal of person 1."""
SWAPPED_IDS = ["P1", "P0", "P2", "P3", "P4", "P5"]


def create_cohort(seed=0, counts=None):
    """All cohorts have the same cell names and donor ids. The coordinates are each cell's cohort and row."""
    counts = generate_counts(CELL_COUNT, seed=seed)[0] if counts is None else counts
    rows = np.arange(len(counts))
    names = pd.Index([f"cell-{row}" for row in rows], dtype=object)
    observations = pd.DataFrame({"donor": [f"P{row % PERSON_COUNT}" for row in rows]}, index=names)
    features = pd.DataFrame(index=pd.Index(get_feature_names(counts.shape[1]), dtype=object))
    coordinates = np.column_stack([np.full(len(rows), seed), rows]).astype(np.float32)
    return anndata.AnnData(counts, observations, features, obsm={"spatial": coordinates})


def create_other_cohort(seed=1):
    """Return other cells with other names, and the same donor ids."""
    return rename_cells(create_cohort(seed), f"cohort{seed}")


def get_persons(cells):
    return cells.obsm["spatial"][:, 1].astype(int) % PERSON_COUNT


def rename_donors(cells, ids=tuple(f"S{person}" for person in range(PERSON_COUNT))):
    cells = cells.copy()
    cells.obs["donor"] = np.asarray(ids)[get_persons(cells)]
    return cells


def rename_cells(cells, prefix="renamed"):
    cells = cells.copy()
    cells.obs_names = pd.Index([f"{prefix}-{row}" for row in range(len(cells))], dtype=object)
    return cells


def _parse_id(text):
    cohort, _, value = text.rpartition(":")
    return DonorId.create(cohort or "default", value)


class Site:
    def __init__(self, directory):
        self.directory, self.layout = directory, remove_servers(create_site(directory))

    def write_source(self, name, cells):
        cells.copy().write_h5ad(path := self.directory / f"{name}.h5ad")
        return path

    def run_command(self, *arguments):
        """Run `fedmatch site ARGUMENTS` in this process, so that its errors are raised."""
        app(["site", *map(str, arguments), "--directory", str(self.layout.directory)], standalone_mode=False)

    def prepare_source(
        self,
        name,
        path,
        side="protein",
        cohort=None,
        donor_map=(),
        reassigns_donors=False,
        unrelated_names=(),
        **options,
    ):
        """The persons of `donor_map` have the form ID or COHORT:ID."""
        options, self.notes = PrepareOptions(side, **{"donor_column": "donor"} | options), []
        donor_map = {donor: tuple(map(_parse_id, ids)) for donor, ids in dict(donor_map).items()}
        declaration = Declaration(cohort, donor_map, reassigns_donors, tuple(unrelated_names))
        return register_dataset(
            self.layout,
            name,
            str(path),
            options,
            thread_count=1,
            declaration=declaration,
            report_note=self.notes.append,
        )

    def prepare_cells(self, name, cells, **options):
        return self.prepare_source(name, self.write_source(name, cells), **options)

    def prepare_files(self, name, cells, get_annotations=lambda person: {}, **options):
        """Prepare a source with one file for each person."""
        samples = []
        for person in range(PERSON_COUNT):
            path = self.write_source(f"file{person}", cells[get_persons(cells) == person])
            samples.append(Sample(path.name, path.stem, get_annotations(person)))
        return self.prepare_source(name, self.directory, source=SourceOptions(samples=tuple(samples)), **options)

    def withdraw_donor(self, name, donor, **options):
        withdraw_site_donor(self.layout.directory, name, donor, **options)

    def get_digest(self, name, version=-1):
        return find_registration(self.layout, name).list_versions()[version].info.digest

    def read_cells(self, name, version=-1):
        """Return the cohort and the row of each cell that a version of the dataset stores."""
        dataset = open_dataset(self.layout, self.get_digest(name, version))
        return set(map(tuple, dataset.coordinates[np.diff(dataset.cell_name_offsets) > 0].astype(int).tolist()))

    def count_cells(self, name, version=-1):
        """Return the number of each person's cells."""
        persons = [row % PERSON_COUNT for _, row in self.read_cells(name, version)]
        return np.bincount(persons, minlength=PERSON_COUNT).tolist()

    def read_stored_cells(self, name):
        """Like `read_cells`, for the partitions of every version. No other file may be in the store."""
        referenced_names = list_referenced_names(list_all_registrations(self.layout))
        assert set(create_cell_store(self.layout).list_names()) == referenced_names
        manifests = [item.manifest for item in find_registration(self.layout, name).list_versions()]
        parts = [open_cells(self.layout, name, item).read_coordinates() for item in manifests if item.batches]
        return set(map(tuple, np.concatenate(parts).astype(int).tolist()))

    def list_files(self):
        return {path for path in self.layout.directory.rglob("*") if path.is_file() and path.suffix != ".lock"}

    def is_usable(self, name):
        digest = self.get_digest(name)
        return (
            not list_withdrawals(self.layout, digest) and digest not in read_registry(self.layout).overcounting_digests
        )
