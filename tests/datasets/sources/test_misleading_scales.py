"""Values whose distribution suggests another scale. They may be refused, but never get a wrong one."""

import numpy as np
import pytest

from fedmatch.datasets.sources.scale import AmbiguousScaleError
from tests.datasets.sources.test_scale import COUNTS, INTENSITIES, NORMALIZED, infer_scale, standardize_columns


def draw_rare_markers(positive_share):
    generator, shape = np.random.default_rng(0), (5000, 20)
    is_positive = generator.random(shape) < positive_share
    return np.where(is_positive, generator.lognormal(4, 0.7, shape), generator.exponential(1.5, shape)) / 5


def clip_columns(values, quantile):
    return np.minimum(values, np.quantile(values, quantile, axis=0))


def rescale_columns(values, quantile):
    return clip_columns(values, quantile) / np.quantile(values, quantile, axis=0)


def generate_cases():
    """Yield a name, a matrix and its true scale."""
    for quantile in (0.95, 0.99, 0.999):
        yield f"markers rescaled at {quantile}", rescale_columns(INTENSITIES, quantile), "intensities"
    for share in (0.01, 0.03, 0.1):
        linear = draw_rare_markers(share)
        for values, scale in ((linear, "intensities"), (np.arcsinh(linear), "log")):
            yield f"{share} positive", values, scale
            yield f"{share} positive, clipped", clip_columns(values, 0.99), scale
            yield f"{share} positive, rescaled", rescale_columns(values, 0.99), scale
        yield f"{share} positive, standardized", standardize_columns(np.arcsinh(linear)), "scaled"
    for background in (50, 200, 5000):
        yield f"background of {background}", background + INTENSITIES, "intensities"
        yield f"background of {background}", np.log1p(background + INTENSITIES), "log"
    for total, decimal_count in ((1, 9), (50, 9), (50, 3)):
        values = (NORMALIZED[:, :150] * total / 1e4).round(decimal_count)
        yield f"some genes of a total of {total}, {decimal_count} decimals", values, "intensities"
    for unit in (0.001, 0.37, np.log(2)):
        values = np.vstack([NORMALIZED[:200], unit * COUNTS[200:].clip(max=25)])
        yield f"a sample in units of {unit:.3f}", values, "intensities"
        yield f"a rounded sample in units of {unit:.3f}", values.round(1), "intensities"
    for decimal_count in (1, 2, 3):
        values = np.log1p(np.random.default_rng(0).lognormal(-1, 3, (400, 200)))
        yield f"{decimal_count} decimals", values.round(decimal_count), "log"
    yield "single counts in one step", (NORMALIZED / 1e3).round(1), "intensities"
    yield "single counts in one step", np.log1p(NORMALIZED / 1e3).round(1), "log"
    yield "one gene multiplied by 1,000", COUNTS * np.where(np.arange(200) == 0, 1000, 1), "counts"


@pytest.mark.parametrize(
    ("values", "true_scale"), [pytest.param(*case, id=f"{name}: {case[1]}") for name, *case in generate_cases()]
)
def test_scale_is_true_or_refused(tmp_path, values, true_scale):
    try:
        scale = infer_scale(tmp_path, values)
    except AmbiguousScaleError:
        scale = "ambiguous"
    assert scale in (true_scale, "ambiguous")
