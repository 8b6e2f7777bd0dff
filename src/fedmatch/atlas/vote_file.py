"""Keeps the labels of all partners in a temporary file, so that their consensus is computed one chunk at a time."""

import os
import tempfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.atlas.agreement import MAX_SAMPLE_SIZE, PartnerLabels
from fedmatch.atlas.consensus import VoteCounter
from fedmatch.releases.interfaces import LabelField
from fedmatch.results.cells import Cells, ResultCells
from fedmatch.results.table import Column
from fedmatch.storage.limits import check_disk_space


class VoteFile:
    """A temporary file in `directory` with each partner's votes in turn, for the exported cells in stored order."""

    def __init__(self, directory: Path | None) -> None:
        self._directory = directory or Path(tempfile.gettempdir())
        self._file = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115  It has no name, so a kill leaves nothing.
        self._partners: list[tuple[Sequence[str], np.dtype[np.void], int]] = []
        """The names, the type of a vote, and the offset of the first one."""

    def close(self) -> None:
        self._file.close()

    def check_space(self, partner_count: int) -> None:
        """Raise `UnavailableError` unless `partner_count` times the stored votes fit the disk too."""
        check_disk_space({self._directory: partner_count * self._file.tell()}, "the consensus of the atlas")

    def add_partner(self, names: Sequence[str], labels: LabelField, cells: ResultCells) -> PartnerLabels:
        """Store `labels` under `names`, and return those of evenly spaced rows."""
        vote_type = np.dtype([("code", np.min_scalar_type(-len(names) - 1)), ("weight", np.float32)])
        self._partners.append((names, vote_type, self._file.tell()))

        def compute_votes(chunk: Cells) -> tuple[Array, Array]:
            votes = np.empty(len(chunk.rows), vote_type)
            votes["code"], votes["weight"] = labels.read_codes(chunk), labels.compute_scores(chunk)
            return votes, votes[chunk.rows % (cells.row_count // MAX_SAMPLE_SIZE + 1) == 0]

        samples = []
        for votes, sample in cells.map_chunks(compute_votes):
            self._file.write(votes.tobytes())
            samples.append(sample)
        self._file.flush()
        return PartnerLabels(names, np.concatenate(samples)["code"], np.concatenate(samples)["weight"])

    def compute_columns(self, cells: ResultCells) -> dict[str, Column]:
        """Return the consensus, which takes 5 bytes for each cell."""
        names = sorted({name for partner_names, *_ in self._partners for name in partner_names} - {""})
        cell_count, start = int(cells.metacell_offsets[-1]), 0
        codes, scores = np.empty(cell_count, np.min_scalar_type(-len(names) - 1)), np.empty(cell_count, np.float32)
        for chunk in cells.iterate_chunks():
            counter = VoteCounter(count := len(chunk.indices))
            for partner_names, vote_type, offset in self._partners:
                data = os.pread(self._file.fileno(), count * vote_type.itemsize, offset + start * vote_type.itemsize)
                votes = np.frombuffer(data, vote_type)
                counter.add_partner(partner_names, votes["code"].copy(), votes["weight"])
            _, codes[chunk.indices], scores[chunk.indices] = counter.compute_consensus()
            start += count
        return {
            "atlas_label": Column.create_categorical(pd.Index(names, object), lambda chunk: chunk.take_values(codes)),
            "atlas_label_score": Column(scores.dtype, lambda chunk: chunk.take_values(scores)),
        }
