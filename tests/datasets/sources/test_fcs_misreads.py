"""FCS files, in the forms that were once misread without an error."""

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.scale import infer_value_scale
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files, read_contents, read_dense
from tests.datasets.sources.test_fcs import DETECTORS, VALUES, write_segments
from tests.datasets.sources.writing import MARKERS, draw_intensities, write_fcs

DATA = VALUES.astype("<f4").tobytes()
GENERATOR = np.random.default_rng(0)
IS_POSITIVE = (GENERATOR.random((5, 6)) < 0.4)[GENERATOR.integers(0, 5, 2000)]
SIGNALS = IS_POSITIVE * GENERATOR.lognormal(8, 0.5, (2000, 6)) + GENERATOR.normal(50, 80, (2000, 6))
SPILLOVER = np.eye(6) + 0.2 * np.eye(6, k=1)
CHANNELS = [f"B{500 + 20 * index}_30-A" for index in range(6)]


def write_events(directory, values, names=CHANNELS, detectors=CHANNELS, name="cells.fcs", spillover=SPILLOVER):
    keywords = {"spillover": ",".join(map(str, [len(names), *names, *spillover.ravel()]))}
    return write_fcs(directory, pd.DataFrame(values, columns=detectors), stains=MARKERS, name=name, keywords=keywords)


@pytest.mark.parametrize("names", [[name.replace("_", "/") for name in CHANNELS], MARKERS])
def test_spillover_names_in_other_spellings(tmp_path, names):
    np.testing.assert_allclose(
        read_contents(write_events(tmp_path, SIGNALS @ SPILLOVER, names))["values"], SIGNALS, atol=0.05
    )


def test_unknown_spillover_names_are_reported_unless_compensated(tmp_path):
    with open_files([write_events(tmp_path, SIGNALS, ["V1", *CHANNELS[1:]])], compensate=False) as source:
        assert "the spillover matrix names 'V1'" in source.warnings[0]
    with open_files([write_events(tmp_path, SIGNALS, detectors=[f"Comp-{name}" for name in CHANNELS])]) as source:
        assert source.warnings == ()


@pytest.mark.parametrize("autofluorescence", [0, 1500, 20_000])
def test_values_that_seem_compensated_need_a_declaration(tmp_path, autofluorescence):
    expected = SIGNALS + autofluorescence
    np.testing.assert_allclose(
        read_contents(write_events(tmp_path, expected @ SPILLOVER))["values"], expected, atol=0.05
    )
    with pytest.raises(InputError, match="pass --no-compensate"):
        read_contents(path := write_events(tmp_path, expected))
    np.testing.assert_allclose(read_contents(path, compensate=False)["values"], expected, atol=0.05)


@pytest.mark.parametrize("compensate", [False, True])
def test_small_spillover_needs_a_declaration(tmp_path, compensate):
    spillover = np.eye(6) + 0.04 * np.eye(6, k=1)
    path = write_events(tmp_path, SIGNALS @ spillover if compensate else SIGNALS, spillover=spillover)
    with pytest.raises(InputError, match="pass --no-compensate"):
        read_contents(path)
    np.testing.assert_allclose(read_contents(path, compensate=compensate)["values"], SIGNALS, atol=0.05)


@pytest.mark.parametrize("value_scale", ["intensities", "log"])
@pytest.mark.parametrize("divisor", [1, 2000])
def test_stated_scale_decides_the_compensation(tmp_path, value_scale, divisor):
    path = write_events(tmp_path, SIGNALS @ SPILLOVER / divisor)
    with open_source(path, "protein", value_scale=value_scale) as source:
        interpretation = source.get_interpretation()
    with open_source(path, "protein", stored=interpretation) as source:
        expected = SIGNALS if value_scale == "intensities" else SIGNALS @ SPILLOVER
        np.testing.assert_allclose(read_dense(source, 1000) * divisor, expected, atol=0.05)


def test_file_that_stays_uncompensated_among_linear_ones_is_ambiguous(tmp_path):
    events = SIGNALS @ SPILLOVER
    paths = [write_events(tmp_path, events, name="a.fcs"), write_events(tmp_path, events[:3] / 1e4, name="b.fcs")]
    with open_files(paths) as source, pytest.raises(InputError, match="on which the compensation depends"):
        infer_value_scale(source)


def test_transformed_values_are_not_compensated(tmp_path):
    expected = np.arcsinh((SIGNALS + 500) / 150)
    np.testing.assert_allclose(read_contents(write_events(tmp_path, expected))["values"], expected, atol=1e-5)


def test_files_must_agree_on_their_compensation(tmp_path):
    paths = [write_events(tmp_path, SIGNALS, name="a.fcs"), write_events(tmp_path, SIGNALS @ SPILLOVER, name="b.fcs")]
    with pytest.raises(InputError, match=r"a\.fcs: .* may be compensated already"):
        open_files(paths)


@pytest.mark.parametrize(("data_type", "dtype"), [("D", "<f8"), ("I", "<u4")])
def test_long_donor_ids_are_exact(tmp_path, data_type, dtype):
    events = np.array([[5, 20240101], [9, 20240102], [2, 20240103]], dtype)
    bits = {"P1B": 8 * events.itemsize, "P2B": 8 * events.itemsize}
    with open_files(
        [write_segments(tmp_path, events.tobytes(), DATATYPE=data_type, P2N="donor", P2R=2**32, **bits)]
    ) as source:
        assert list(source.read_column("donor")) == ["20240101", "20240102", "20240103"]


@pytest.mark.parametrize("event_count", [0, 2])
def test_undeclared_events_are_refused(tmp_path, event_count):
    with pytest.raises(InputError, match=f"declares {event_count} events, but its DATA segment holds 3"):
        read_contents(write_segments(tmp_path, DATA, TOT=event_count))


@pytest.mark.parametrize(("padding", "event_count"), [(bytes(16), 3), (b"", None)])
def test_padding_and_an_absent_event_count_are_accepted(tmp_path, padding, event_count):
    assert read_contents(write_segments(tmp_path, DATA + padding, TOT=event_count))["values"] == VALUES.tolist()


@pytest.mark.parametrize("keywords", [{"P2S": "CD16/CD56"}, {"P2S": "CD3/CD19/CD56"}, {"COM": "a/b", "SPILL": "0"}])
def test_unescaped_delimiter_is_refused(tmp_path, keywords):
    with pytest.raises(InputError, match="without an escape"):
        read_contents(write_segments(tmp_path, DATA, **keywords))


def test_markers_and_detectors_may_be_exchanged(tmp_path):
    assert read_contents(write_fcs(tmp_path, draw_intensities(MARKERS), stains=DETECTORS))["features"] == MARKERS


def test_unused_channels_of_light_isotopes_are_no_markers(tmp_path):
    unused = {"As75Di": "75As", "Se78Di": "78Se", "Sr88Di": "88Sr", "Zr90Di": "", "Mo95Di": "Mo95"}
    path = write_fcs(tmp_path, draw_intensities([*unused, *DETECTORS]), stains=[*unused.values(), *MARKERS])
    assert read_contents(path)["features"] == MARKERS
