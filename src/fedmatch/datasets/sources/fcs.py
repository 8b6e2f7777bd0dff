"""Flow and mass cytometry files."""

import re
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import numpy as np
from flowio import FlowData
from flowio.exceptions import FlowIOException

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.columns import classify_columns
from fedmatch.datasets.sources.features import select_features
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.sources.matrices import TemporaryDenseMatrix
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side

_BLOCK_ROW_COUNT = 2**16
_METAL_TAG = re.compile(r"(\d{2,3}[A-Z][a-z]?|(?!Cd\d+$)[A-Z][a-z]?\d{2,3})(Di|Dd)?")


def _convert_to_linear(values: Array, channel: dict[str, Any]) -> Array:
    """Undo logarithmic amplification or gain. FlowIO's own conversion uses pow, which differs between CPUs."""
    decades, minimum = channel["pne"]
    if decades <= 0:
        return values / (channel["png"] or 1)
    levels, inverse = np.unique(values, return_inverse=True)
    powers = [float(10 ** Decimal(decades * float(level) / channel["pnr"])) for level in levels]
    return minimum * np.array(powers)[inverse]


class FcsSource(FileSource):
    format_name = "FCS"

    def _open(self, side: Side | None, options: SourceOptions) -> None:
        with self.path.open("rb") as file:
            if file.read(3) != b"FCS":
                raise InputError("it does not start with an FCS header")
            try:
                data = FlowData(file)
            except (FlowIOException, NotImplementedError) as error:
                raise InputError(str(error)) from error
        events = np.asarray(data.events).reshape(data.event_count, data.channel_count)
        stains = [label.strip() for label in data.pns_labels]
        names = [stain or detector for stain, detector in zip(stains, data.pnn_labels, strict=True)]
        columns = classify_columns(names, options)
        exclusions = {index: "annotation" for index in range(len(names)) if index not in columns.features}
        # Without any stain names, the detector names are all that identifies the markers.
        if any(stains):
            exclusions |= {
                index: "channel without a marker"
                for index, stain in enumerate(stains)
                if not stain or _METAL_TAG.fullmatch(stain)
            }
        selection = select_features(names, side or "protein", options, exclusions=exclusions)

        def convert_blocks() -> Iterator[Array]:
            for start in range(0, len(events), _BLOCK_ROW_COUNT):
                block = events[start : start + _BLOCK_ROW_COUNT]
                yield np.column_stack(
                    [_convert_to_linear(block[:, index], data.channels[index + 1]) for index in selection.indices]
                )

        matrix = TemporaryDenseMatrix(convert_blocks(), len(selection.names), self.resources)
        self._set_matrix(matrix, selection, is_selected=True)
        axes = [events[:, axis].mean(axis=1) for axis in columns.coordinates]
        self._coordinates = np.column_stack(axes).astype(np.float32) if axes else None
        if {"spill", "spillover"} & data.text.keys():
            self.details["spillover matrix"] = "present but not applied; export compensated values"

    def _read_coordinates(self) -> Array | None:
        return self._coordinates
