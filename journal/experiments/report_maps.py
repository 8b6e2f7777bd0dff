"""Compare ways to draw labelled cells in a report: python journal/experiments/report_maps.py CELL_COUNT."""

import io
import sys
import time

import numpy as np
import pandas as pd
from matplotlib.figure import Figure

from fedmatch.report.maps import _color_by_label, _Raster


def draw_scatter(coordinates, coloring, count, image_format):
    cells = np.random.default_rng(0).permutation(len(coordinates))[:count]
    figure, buffer = Figure((8, 8), dpi=100), io.BytesIO()
    axes = figure.add_axes((0, 0, 1, 1), frame_on=False)
    for index, color in enumerate(coloring.colors):
        axes.plot(*coordinates[cells[coloring.indices[cells] == index]].T, ".", color=color, markersize=1)
    figure.savefig(buffer, format=image_format)
    return buffer.getvalue()


def main(cell_count):
    generator = np.random.default_rng(0)
    coordinates = generator.random((cell_count, 2), np.float32)
    labels = pd.Series(pd.Categorical(generator.geometric(0.15, cell_count).clip(max=25)))
    coloring = _color_by_label(labels)
    options = {
        "matplotlib SVG, 50,000 cells": lambda: draw_scatter(coordinates, coloring, 50_000, "svg"),
        "matplotlib PNG, 200,000 cells": lambda: draw_scatter(coordinates, coloring, 200_000, "png"),
        "matplotlib PNG, all cells": lambda: draw_scatter(coordinates, coloring, cell_count, "png"),
        "pixel binning, all cells": lambda: _Raster(coordinates, 800).draw_colorings([coloring])[0],
    }
    for _ in range(3):
        for name, draw in options.items():
            start_time, size = time.process_time(), len(draw())
            print(f"{name}: {time.process_time() - start_time:.2f} CPU seconds, {size / 1e6:.2f} MB")


if __name__ == "__main__":
    main(int(sys.argv[1]))
