"""The numbers and images that a site adds to a report."""

import io

import numpy as np
import pandas as pd
import pytest
from PIL import Image, ImageColor
from scipy.spatial.distance import pdist

from fedmatch.errors import InputError
from fedmatch.report.cells import MAX_POPULATION_COUNT, Population, summarize_cells
from fedmatch.report.maps import draw_maps
from tests.report.samples import create_cells


def create_matched_cells(labels, coordinates=None):
    return create_cells(["pivot"] * len(labels), [0.9] * len(labels), labels, coordinates=coordinates)


def find_color(image, color):
    """Return the rows and columns of the pixels of `color`, as fractions of the image's size."""
    pixels = np.array(Image.open(io.BytesIO(image)).convert("RGB"))
    return (np.argwhere((pixels == ImageColor.getrgb(color)).all(axis=2)) / pixels.shape[:2]).T


def test_populations_count_statuses_scores_and_labels():
    summary = summarize_cells(
        create_cells(
            statuses=["pivot", "propagated", "propagated", "unmatched", "unmatched", "pivot"],
            scores=[1.0, 0.5, 0.0, np.nan, np.nan, 0.25],
            transferred_labels=["CD4 T", "CD4 T", "B", None, None, None],
            source_labels=pd.Categorical(["T", "T", "T", "T", "tumour", None], ["unused", "tumour", "T"]),
        )
    )
    assert summary.total == Population(None, 6, 2, 2, 2, 0.4375)
    assert summary.source_populations == [
        Population("T", 4, 1, 2, 1, 0.5, "CD4 T", 2),
        Population("tumour", 1, 0, 0, 1, None),
        Population(None, 1, 1, 0, 0, 0.25),
    ]
    assert summary.transferred_populations == [
        Population("CD4 T", 2, 1, 1, 0, 0.75),
        Population("B", 1, 0, 1, 0, 0.0),
        Population(None, 3, 1, 0, 2, 0.25),
    ]


def test_column_with_a_value_per_cell_is_refused():
    count = MAX_POPULATION_COUNT + 1
    with pytest.raises(InputError, match="cell_type has 1,001 distinct values"):
        summarize_cells(create_cells(["pivot"] * count, [1] * count, source_labels=range(count)))


def test_tissue_shows_each_label_at_its_position_in_its_legend_color():
    coordinates = np.random.default_rng(1).random((5000, 2), np.float32) * [2000, 1000] + 70_000
    labels = np.where((coordinates < [71_000, 70_500]).all(axis=1), "follicle", "stroma")
    coordinates[0] = np.nan
    panel = draw_maps(create_matched_cells(labels, coordinates)).tissue[0]
    (_, image), colors = panel.images[0], dict(panel.legend)
    assert list(colors) == ["stroma", "follicle"]
    assert Image.open(io.BytesIO(image)).size == pytest.approx((800, 408), abs=2)
    assert find_color(image, colors["follicle"]).max(axis=1) == pytest.approx([0.5, 0.5], abs=0.02)
    assert find_color(image, colors["stroma"]).max(axis=0).min() > 0.48


def test_dense_tissue_is_independent_of_input_order_and_keeps_a_single_cell_in_its_thumbnail():
    coordinates = np.random.default_rng(2).integers(0, 100, (200_001, 2)).astype(np.float32)
    maps = draw_maps(create_matched_cells(["rare"] + ["first"] * 100_000 + ["last"] * 100_000, coordinates))
    (_, image), colors = maps.tissue[0].images[0], dict(maps.tissue[0].legend)
    assert find_color(image, colors["first"]).size / find_color(image, colors["last"]).size == pytest.approx(1, abs=0.1)
    position = find_color(dict(maps.thumbnails)["rare"], "#0a2f63").mean(axis=1)
    assert position == pytest.approx(coordinates[0, ::-1] / 99, abs=0.04)


def test_rare_labels_share_a_color_and_all_other_colors_differ():
    names, colors = zip(*draw_maps(create_matched_cells([*map(str, range(300)), None])).embedding.legend, strict=True)
    assert names[-2:] == (f"{300 - len(names) + 2} rarer labels", "no label")
    assert len(set(colors)) == len(colors)


@pytest.mark.parametrize(("value", "panel_count"), [(0.0, 2), (np.nan, 0)])
def test_degenerate_positions_and_no_matched_cell(value, panel_count):
    cells = create_cells(["unmatched"] * 50, [np.nan] * 50, [None] * 50, coordinates=np.full((50, 2), value))
    maps = draw_maps(cells._replace(embedding=np.zeros((50, 1), np.float32)))
    assert (len(maps.tissue), maps.thumbnails) == (panel_count, [])
    assert [name for name, _ in maps.embedding.legend] == ["no label"]
    assert summarize_cells(cells).total.mean_score is None


def test_label_keeps_its_color_if_frequencies_or_other_labels_change():
    first, second = (
        dict(draw_maps(create_matched_cells(labels)).embedding.legend)
        for labels in (["T", "T", "B"], ["NK"] * 3 + ["B", "B", "T"])
    )
    assert first == {name: second[name] for name in ("T", "B")}


@pytest.mark.parametrize(("label_count", "min_distance"), [(10, 80), (20, 55), (28, 40)])
def test_label_colors_differ_from_each_other_and_from_unmatched_cells(label_count, min_distance):
    labels = [f"type {index}" for index in range(label_count)]
    coordinates = np.column_stack([range(label_count + 1)] * 2).astype(float)
    cells = create_cells(
        ["pivot"] * label_count + ["unmatched"], [1] * label_count + [np.nan], [*labels, None], None, coordinates
    )
    by_label, by_score = (dict(panel.legend) for panel in draw_maps(cells).tissue)
    assert by_score["unmatched"] == by_label["no label"]
    assert pdist([ImageColor.getrgb(color) for color in by_label.values()]).min() > min_distance
