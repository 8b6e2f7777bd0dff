import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.limits import check_preparation_limits
from fedmatch.errors import UnavailableError


@pytest.mark.parametrize(
    ("side", "metacell_count", "feature_count", "peak_bytes"),
    [("protein", 1_000_000, 30, 3.97e9), ("protein", 100_000, 130, 1.92e9), ("rna", 1_000_000, 100, 6.66e9)],
)
def test_estimate_is_near_the_measured_peak(monkeypatch, side, metacell_count, feature_count, peak_bytes):
    names = tuple(f"feature-{index}" for index in range(feature_count))
    options = PrepareOptions(side, metacell_count, min_metacell_size=2, extra_genes=names if side == "rna" else ())
    monkeypatch.setattr("fedmatch.storage.limits.read_memory_limit", lambda: 0.9 * peak_bytes)
    with pytest.raises(UnavailableError, match=rf"\(--metacells\) with {feature_count} linkable features, needs about"):
        check_preparation_limits(2 * metacell_count, names, options)
    monkeypatch.setattr("fedmatch.storage.limits.read_memory_limit", lambda: 1.5 * peak_bytes)
    check_preparation_limits(2 * metacell_count, names, options)
