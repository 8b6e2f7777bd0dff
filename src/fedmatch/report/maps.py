"""Images of a site's cells in the joint embedding and on the tissue.

Cells are binned into pixels, so an image's size depends on its resolution and not on the number of cells. Labels
appear only in the HTML legend.
"""

import io
from typing import NamedTuple

import numpy as np
import pandas as pd
from matplotlib import colormaps
from matplotlib.colors import to_hex
from PIL import Image, ImageColor
from scipy.ndimage import distance_transform_edt

from fedmatch.arrays import Array
from fedmatch.report.cells import SiteCells, index_labels

_MAP_PIXELS = 800
_THUMBNAIL_PIXELS = 240
_MARGIN_PIXELS = 8
_EMBEDDING_TAIL = 0.001
"""The fraction of cells at each end of an embedding axis that lies outside the image."""
_SCORE_STEP_COUNT = 10
_BACKGROUND_COLOR, _MISSING_COLOR, _OTHER_COLOR, _HIGHLIGHT_COLOR = "#ffffff", "#d5d9df", "#555c66", "#b3261e"
_STATUS_COLORS = {"pivot": "#1f5fa8", "propagated": "#8dbbe8", "unmatched": "#e08a1e"}
_LABEL_COLORS = [
    to_hex(colormaps[name](index))
    for name, indices in (("tab20", range(0, 20, 2)), ("tab20", range(1, 20, 2)), ("tab20b", range(0, 20, 2)))
    for index in indices
    if name != "tab20" or index not in (14, 15)  # These are grey, like the cells without a label.
]


class Coloring(NamedTuple):
    names: list[str]
    colors: list[str]
    indices: Array
    """Each cell's index into `names` and `colors`."""


class MapPanel(NamedTuple):
    images: list[tuple[str, bytes]]
    """Captions and PNG files that share a legend."""
    legend: list[tuple[str, str]]
    """Names and colours."""


class CellMaps(NamedTuple):
    embedding: MapPanel
    tissue: list[MapPanel]
    thumbnails: list[tuple[str, bytes]]
    """Each frequent label by itself: on the tissue if there is one, else in the embedding."""


class _Raster:
    """The pixel of each cell in an image whose longer side has `size` pixels. The y axis points down."""

    def __init__(self, positions: Array, size: int) -> None:
        """Cells with a position that is not finite are not drawn; at least one must be finite."""
        self._cells = np.flatnonzero(np.isfinite(positions).all(axis=1))
        x, y = (positions[self._cells, axis].astype(np.float64) for axis in (0, 1))
        scale = (size - 1 - 2 * _MARGIN_PIXELS) / (max(np.ptp(x), np.ptp(y)) or 1.0)
        columns, rows = (((values - values.min()) * scale).astype(np.int32) + _MARGIN_PIXELS for values in (x, y))
        self._shape = rows.max() + 1 + _MARGIN_PIXELS, columns.max() + 1 + _MARGIN_PIXELS
        self._pixels = rows * self._shape[1] + columns
        # The radius of a dot grows until the dots could cover about half of the image.
        self._radius = min(np.sqrt(0.16 * self._shape[0] * self._shape[1] / len(self._cells)), size / 200)

    def _find_visible_cells(self, candidates: Array) -> Array:
        """Return the cell that each pixel shows, or -1. `candidates` indexes the drawn cells; later ones are on top."""
        ranks = np.full(self._shape, -1, np.int32)
        np.maximum.at(ranks.reshape(-1), self._pixels[candidates], np.arange(len(candidates), dtype=np.int32))
        if self._radius >= 1 and len(candidates):
            distances, nearest = distance_transform_edt(ranks < 0, return_indices=True)
            ranks = np.where(distances <= self._radius, ranks[tuple(nearest)], -1)
        return np.append(self._cells[candidates], -1)[ranks]

    def draw_colorings(self, colorings: list[Coloring]) -> list[bytes]:
        # Input order often follows donors or cell types, so a random cell of each pixel is shown.
        cells = self._find_visible_cells(np.random.default_rng(0).permutation(len(self._cells)))
        return [_encode_png(np.where(cells < 0, 0, item.indices[cells] + 1), item.colors) for item in colorings]

    def draw_highlights(self, indices: Array, count: int) -> list[bytes]:
        """Return an image for each index below `count`, with all of its cells on top of the others."""
        is_occupied, indices = self._find_visible_cells(np.arange(len(self._cells))) >= 0, indices[self._cells]
        masks = (self._find_visible_cells(np.flatnonzero(indices == index)) >= 0 for index in range(count))
        return [_encode_png(np.where(mask, 2, is_occupied), [_MISSING_COLOR, _HIGHLIGHT_COLOR]) for mask in masks]


def _encode_png(pixels: Array, colors: list[str]) -> bytes:
    """Return a palette image in which 0 is the background and `index + 1` is `colors[index]`."""
    image, buffer = Image.fromarray(pixels.astype(np.uint8)), io.BytesIO()
    image.putpalette([value for color in (_BACKGROUND_COLOR, *colors) for value in ImageColor.getrgb(color)])
    image.save(buffer, "png")
    return buffer.getvalue()


def _color_by_label(labels: pd.Series) -> Coloring:
    names, indices = index_labels(labels)
    count = min(len(names), len(_LABEL_COLORS))
    return Coloring(
        [*names[:count], f"{len(names) - count} rarer labels", "no label"],
        [*_LABEL_COLORS[:count], _OTHER_COLOR, _MISSING_COLOR],
        np.where(indices == len(names), count + 1, np.minimum(indices, count)),
    )


def _color_by_status(statuses: pd.Series) -> Coloring:
    codes = statuses.cat.set_categories(list(_STATUS_COLORS)).cat.codes.to_numpy()
    return Coloring(list(_STATUS_COLORS), list(_STATUS_COLORS.values()), codes)


def _color_by_score(scores: Array) -> Coloring:
    steps = range(_SCORE_STEP_COUNT)
    indices = np.clip(np.floor(scores * _SCORE_STEP_COUNT), 0, _SCORE_STEP_COUNT - 1)
    return Coloring(
        [*(f"{step / len(steps):.1f} to {(step + 1) / len(steps):.1f}" for step in steps), "unmatched"],
        [*(to_hex(colormaps["viridis"](step / steps[-1])) for step in steps), _MISSING_COLOR],
        np.where(np.isnan(scores), _SCORE_STEP_COUNT, indices).astype(np.int8),
    )


def _create_legend(coloring: Coloring) -> list[tuple[str, str]]:
    return [(coloring.names[index], coloring.colors[index]) for index in np.flatnonzero(np.bincount(coloring.indices))]


def _project_embedding(embedding: Array, axes: tuple[int, int]) -> Array:
    """Return two components scaled to the unit square, with the second pointing up, and NaN for outliers."""
    positions = embedding[:, axes] * np.array([1, -1], np.float32)
    low, high = np.quantile(positions, [_EMBEDDING_TAIL, 1 - _EMBEDDING_TAIL], axis=0, method="nearest")
    is_inside = (positions >= low) & (positions <= high)
    return np.where(is_inside, (positions - low) / np.where(high > low, high - low, 1), np.nan)


def draw_maps(cells: SiteCells) -> CellMaps:
    """Colour by transferred label, or else by the source's label, or else by match status."""
    labels = cells.source_labels if cells.transferred_labels is None else cells.transferred_labels
    if labels is None:
        coloring, subject = _color_by_status(cells.annotations["match_status"]), "Match status"
    else:
        coloring = _color_by_label(labels)
        subject = str(labels.name) if cells.transferred_labels is None else "Transferred label"
    legend, last_axis = _create_legend(coloring), cells.embedding.shape[1] - 1

    images, projections = [], []
    for axis in range(0, min(last_axis + 1, 4), 2):
        axes = axis, min(axis + 1, last_axis)
        projections.append(_project_embedding(cells.embedding, axes))
        caption = f"{subject}: component {axes[0] + 1} (horizontal) and {axes[1] + 1} (vertical)"
        images.append((caption, _Raster(projections[-1], _MAP_PIXELS).draw_colorings([coloring])[0]))

    tissue, positions = [], projections[0]
    if cells.coordinates is not None and np.isfinite(cells.coordinates).all(axis=1).any():
        positions, scores = cells.coordinates, _color_by_score(cells.annotations["match_score"].to_numpy())
        label_image, score_image = _Raster(positions, _MAP_PIXELS).draw_colorings([coloring, scores])
        tissue.append(MapPanel([(subject, label_image)], legend))
        tissue.append(MapPanel([("Match score", score_image)], _create_legend(scores)))

    names = [] if labels is None else coloring.names[:-2]
    thumbnails = _Raster(positions, _THUMBNAIL_PIXELS).draw_highlights(coloring.indices, len(names)) if names else []
    return CellMaps(MapPanel(images, legend), tissue, list(zip(names, thumbnails, strict=True)))
