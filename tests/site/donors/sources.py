"""The truth behind a steward's files: the specimen of each cell, and the person from whom each specimen was taken.

A cell's first coordinate is its number, which no edit changes. Nothing here uses the site's code.
"""

from dataclasses import dataclass, field
from pathlib import Path

import anndata
import numpy as np
import pandas as pd

from tests.datasets.preparation.fixtures import get_feature_names

_FEATURE_COUNT = 12


@dataclass(eq=False)
class Specimen:
    number: int
    person: int
    has_consent: bool = True
    cells: list[int] = field(default_factory=list)
    """The cells that the source has now. A correction of `person` also holds for those that it has dropped."""


@dataclass(eq=False)
class Source:
    """The files of one batch, in a directory of their own."""

    directory: Path
    layout: str
    """"barcodes" or "row numbers" for one file with such cell names, or "sheet" for a file for each specimen."""
    id_prefix: str
    specimens: list[Specimen]
    options: list = field(default_factory=list)
    quantification: int = 0
    label: str = "initial"
    is_reversed: bool = False
    is_detached: bool = False

    def list_arguments(self):
        if self.layout == "sheet":
            return ["--samples", self.directory / "sheet.csv", *self.options]
        return [self.directory / "cells.h5ad", *self.options]

    def _describe_specimen(self, specimen):
        consent = "yes" if specimen.has_consent else "no"
        return {"donor": f"{self.id_prefix}{specimen.person}", "consent": consent, "label": self.label}

    def _write_cells(self, file_name, specimens):
        rows = [(cell, specimen) for specimen in specimens for cell in specimen.cells][:: -1 if self.is_reversed else 1]
        names = [str(row) if self.layout == "row numbers" else f"AC{cell}-1" for row, (cell, _) in enumerate(rows)]
        annotations = [{} if self.layout == "sheet" else self._describe_specimen(specimen) for _, specimen in rows]
        generators = (np.random.default_rng([cell, self.quantification]) for cell, _ in rows)
        anndata.AnnData(
            np.array([generator.integers(1, 300, _FEATURE_COUNT) for generator in generators], np.float32),
            pd.DataFrame(annotations, pd.Index(names, dtype=object)),
            pd.DataFrame(index=pd.Index(get_feature_names(_FEATURE_COUNT), dtype=object)),
            obsm={"spatial": np.array([[cell, 1] for cell, _ in rows], np.float32)},
        ).write_h5ad(self.directory / file_name)

    def write_files(self):
        self.directory.mkdir(exist_ok=True)
        for path in self.directory.iterdir():
            path.unlink()
        if self.layout != "sheet":
            self._write_cells("cells.h5ad", self.specimens)
            return
        rows = [{"file": f"tube{item.number}.h5ad"} | self._describe_specimen(item) for item in self.specimens]
        for row, specimen in zip(rows, self.specimens, strict=True):
            self._write_cells(row["file"], [specimen])
        pd.DataFrame(rows).to_csv(self.directory / "sheet.csv", index=False)


@dataclass(eq=False)
class Dataset:
    name: str
    cohort: str
    has_donors: bool
    excludes_refusals: bool
    sources: list[Source] = field(default_factory=list)

    def list_specimens(self):
        return [specimen for source in self.sources for specimen in source.specimens]
