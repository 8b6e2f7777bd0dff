"""Images of a site's cells in the joint embedding and on the tissue.

Cells are binned into pixels, so an image's size depends on its resolution and not on the number of cells. Labels
appear only in the HTML legend.
"""

import io
import zlib
from typing import NamedTuple

import numpy as np
import pandas as pd
from matplotlib import colormaps
from matplotlib.colors import to_hex
from PIL import Image, ImageColor
from scipy.ndimage import distance_transform_edt

from fedmatch.arrays import Array
from fedmatch.report.cells import SiteCells, index_labels
from fedmatch.report.fields_of_view import Field, arrange_fields

_MAP_PIXELS, _GRID_PIXELS = 800, 1400
_MAX_DOT_RADIUS = 4
_THUMBNAIL_PIXEL_RANGE = (60, 240)
_SCORE_STEP_COUNT = 10
_BACKGROUND_COLOR, _MISSING_COLOR, _OTHER_COLOR = "#ffffff", "#d5d9df", "#555c66"
_DENSITY_COLORS = ("#aec4e0", "#79a2d2", "#4279b9", "#1b5399", "#0a2f63")
_STATUS_COLORS = {"pivot": "#1f5fa8", "propagated": "#8dbbe8", "unmatched": "#e08a1e"}
_LABEL_COLORS = (
    *("#1f6fd0", "#f58a1f", "#2fa43c", "#d7263d", "#7b2fb5", "#22d3e0", "#7a4a1e", "#ff8fd0", "#f2e600", "#0b2a5b"),
    *("#a6e05a", "#00695c", "#e015c8", "#b6a3ff", "#ffc9a0", "#6f7a00", "#7a0f3f", "#9be8c4", "#7fd0ff", "#b98a5a"),
    *("#3a1fff", "#00e878", "#b5647f", "#173d12", "#5e9a94", "#ffff80", "#6a6aa8", "#ff6f61"),
)
"""None is grey, like the cells without a label or a match. The earlier ones differ most from each other."""
_PALETTE_SIZES = 10, 20, len(_LABEL_COLORS)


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


class FieldCaption(NamedTuple):
    """The position and the largest width are fractions of the image's size."""

    name: str
    left: float
    top: float
    max_width: float


class CellMaps(NamedTuple):
    embedding: MapPanel
    tissue: list[MapPanel]
    thumbnails: list[tuple[str, bytes]]
    """Each frequent label by itself: on the tissue if there is one, else in the embedding."""
    field_captions: list[FieldCaption]
    """The fields of view, row by row, if the tissue maps show several."""
    cell_count: int


class _Raster:
    """The pixel of each cell in an image whose longer side has `size` pixels. The y axis points down."""

    def __init__(self, positions: Array, size: int) -> None:
        """Cells with a position that is not finite are not drawn; at least one must be finite."""
        self._cells = np.flatnonzero(np.isfinite(positions).all(axis=1))
        x, y = (positions[self._cells, axis].astype(np.float64) for axis in (0, 1))
        margin = size // 100
        scale = (size - 1 - 2 * margin) / (max(np.ptp(x), np.ptp(y)) or 1.0)
        columns, rows = (((values - values.min()) * scale).astype(np.int32) + margin for values in (x, y))
        self._shape = rows.max() + 1 + margin, columns.max() + 1 + margin
        self._pixels = rows * self._shape[1] + columns
        self._scale, self._origin = scale, np.array([x.min(), y.min()]) - margin / scale

    def create_caption(self, field: Field) -> FieldCaption:
        left, top = (field.corner - self._origin) * self._scale / self._shape[::-1]
        return FieldCaption(field.name, left, top, min(field.width * self._scale / self._shape[1], 1 - left))

    def draw_colorings(self, colorings: list[Coloring]) -> list[bytes]:
        # Input order often follows donors or cell types, so each pixel shows a random one of its cells.
        order = np.random.default_rng(0).permutation(len(self._cells))
        ranks = np.full(self._shape, -1)
        np.maximum.at(ranks.reshape(-1), self._pixels[order], np.arange(len(order)))
        distances, nearest = distance_transform_edt(ranks < 0, return_indices=True)
        cells = self._cells[order[ranks[tuple(nearest)]]]
        # Few cells are drawn as larger dots, whose total area is at most half of the image.
        is_drawn = distances <= min(np.sqrt(ranks.size / (2 * np.pi * len(order))), _MAX_DOT_RADIUS)
        return [_encode_png(np.where(is_drawn, item.indices[cells] + 1, 0), item.colors) for item in colorings]

    def draw_densities(self, indices: Array, count: int) -> list[bytes]:
        """Return an image for each index below `count`, shaded by its cells per pixel. No such cell is hidden."""
        images, indices, is_occupied = [], indices[self._cells], self._count_cells(self._pixels) > 0
        for index in range(count):
            counts = self._count_cells(self._pixels[indices == index])
            full_count = np.quantile(counts[counts > 0], 0.99) if counts.any() else 1
            shades = np.ceil(np.minimum(counts / full_count, 1) * len(_DENSITY_COLORS))
            images.append(_encode_png(is_occupied + shades, [_MISSING_COLOR, *_DENSITY_COLORS]))
        return images

    def _count_cells(self, pixels: Array) -> Array:
        return np.bincount(pixels, minlength=self._shape[0] * self._shape[1]).reshape(self._shape)


def _encode_png(pixels: Array, colors: list[str]) -> bytes:
    """Return a palette image in which 0 is the background and `index + 1` is `colors[index]`."""
    image, buffer = Image.fromarray(pixels.astype(np.uint8)), io.BytesIO()
    image.putpalette([value for color in (_BACKGROUND_COLOR, *colors) for value in ImageColor.getrgb(color)])
    image.save(buffer, "png")
    return buffer.getvalue()


def _assign_colors(names: list[str]) -> list[str]:
    """Return distinct colours that do not depend on the order of `names`: the first free one from each hash."""
    indices, size = dict[str, int](), next(size for size in _PALETTE_SIZES if size >= len(names))
    for name in sorted(names):
        index = zlib.crc32(name.encode()) % size
        while index in indices.values():
            index = (index + 1) % size
        indices[name] = index
    return [_LABEL_COLORS[indices[name]] for name in names]


def color_by_label(labels: pd.Series) -> Coloring:
    names, indices = index_labels(labels)
    count = min(len(names), len(_LABEL_COLORS))
    return Coloring(
        [*names[:count], f"{len(names) - count} rarer labels", "no label"],
        [*_assign_colors(names[:count]), _OTHER_COLOR, _MISSING_COLOR],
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
    """Return two components scaled to equal ranges, with the second pointing up, and NaN for far outliers."""
    positions = embedding[:, axes] * np.array([1, -1], np.float32)
    low, high = np.quantile(positions, [0.001, 0.999], axis=0, method="nearest")
    is_inside = np.abs(positions - (low + high) / 2) <= 0.65 * (high - low)
    return np.where(is_inside, (positions - low) / np.where(high > low, high - low, 1), np.nan)


def draw_maps(cells: SiteCells) -> CellMaps:
    """Colour by transferred label, or else by the source's label, or else by match status."""
    labels = cells.source_labels if cells.transferred_labels is None else cells.transferred_labels
    if labels is None:
        coloring, subject = _color_by_status(cells.annotations["match_status"]), "Match status"
    else:
        coloring = color_by_label(labels)
        subject = f"Own label ({labels.name})" if cells.transferred_labels is None else "Transferred label"
    legend, last_axis = _create_legend(coloring), cells.embedding.shape[1] - 1

    images, projections = [], []
    for axis in range(0, min(last_axis + 1, 4), 2):
        axes = axis, min(axis + 1, last_axis)
        projections.append(_project_embedding(cells.embedding, axes))
        caption = f"{subject}: component {axes[0] + 1} (horizontal) and {axes[1] + 1} (vertical)"
        images.append((caption, _Raster(projections[-1], _MAP_PIXELS).draw_colorings([coloring])[0]))

    tissue, positions, captions = [], projections[0], list[FieldCaption]()
    if cells.coordinates is not None and np.isfinite(cells.coordinates).all(axis=1).any():
        positions, fields = arrange_fields(cells.coordinates, cells.field_columns)
        scores = _color_by_score(cells.annotations["match_score"].to_numpy())
        raster = _Raster(positions, _GRID_PIXELS if fields else _MAP_PIXELS)
        captions = [raster.create_caption(field) for field in fields]
        label_image, score_image = raster.draw_colorings([coloring, scores])
        tissue.append(MapPanel([(subject, label_image)], legend))
        tissue.append(MapPanel([("Match score", score_image)], _create_legend(scores)))

    names = [] if labels is None else coloring.names[:-2]
    size = int(np.clip(0.7 * np.sqrt(len(positions)), *_THUMBNAIL_PIXEL_RANGE))
    thumbnails = _Raster(positions, size).draw_densities(coloring.indices, len(names))
    return CellMaps(
        MapPanel(images, legend), tissue, list(zip(names, thumbnails, strict=True)), captions, len(positions)
    )
