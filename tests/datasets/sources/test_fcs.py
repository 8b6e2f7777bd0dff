import flowio
import numpy as np
import pytest

from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError
from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, draw_columns, draw_intensities, write_fcs

VALUES = np.array([[1, 70000], [300, 5], [7, 1000]])
DETECTORS = [f"Nd{142 + index}Di" for index in range(len(MARKERS))]


def write_segments(directory, data, supplement=b"", end_error=0, **keywords):
    """Write a file of three events and two parameters, with the DATA segment at offset 1000."""
    defaults = {"BYTEORD": "1,2,3,4", "DATATYPE": "F", "MODE": "L", "NEXTDATA": 0, "PAR": 2, "TOT": 3}
    for number, name in enumerate(["CD3", "CD4"], 1):
        defaults |= {f"P{number}N": name, f"P{number}B": 32, f"P{number}E": "0,0", f"P{number}R": 2**18}
    end = 999 + len(data) + end_error
    offsets = {"BEGINDATA": 1000, "ENDDATA": end, "BEGINSTEXT": 900, "ENDSTEXT": 899 + len(supplement)}
    fields = {key: value for key, value in (defaults | offsets | keywords).items() if value is not None}
    text = "/" + "".join(f"${key}/{value}/" for key, value in fields.items())
    header = "FCS3.2    " + "".join(f"{offset:8d}" for offset in (58, 57 + len(text), 1000, end, 0, 0))
    (directory / "data.fcs").write_bytes((header + text).encode().ljust(900) + supplement.ljust(100) + data)
    return directory / "data.fcs"


def encode_records(*data_types):
    return np.rec.fromarrays(VALUES.T, formats=list(data_types)).tobytes()


ENCODINGS = {
    "big-endian doubles": (
        VALUES.astype(">f8").tobytes(),
        {"DATATYPE": "D", "BYTEORD": "4,3,2,1", "P1B": 64, "P2B": 64},
    ),
    "data type of a parameter": (encode_records("<f4", "<u4"), {"P2DATATYPE": "I", "MODE": None}),
    "mixed widths": (encode_records(">u2", ">u4"), {"DATATYPE": "I", "P1B": 16, "BYTEORD": "4,3,2,1"}),
    "mixed byte order": (
        VALUES.astype("<u4").view(np.uint8).reshape(-1, 4)[:, [2, 3, 0, 1]].tobytes(),
        {"DATATYPE": "I", "BYTEORD": "3,4,1,2"},
    ),
    "bits above the range": ((VALUES + 2**20).astype("<u4").tobytes(), {"DATATYPE": "I"}),
    "fixed-width text": (b"".join(b"%06d" % value for value in VALUES.flat), {"DATATYPE": "A", "P1B": 6, "P2B": 6}),
    "delimited text": (b"1,70000\r\n300 5\t7,1000", {"DATATYPE": "A", "P1B": "*", "P2B": "*"}),
    "exclusive end offset": (VALUES.astype("<f4").tobytes(), {"end_error": 1}),
}


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_data_encodings(tmp_path, encoding):
    data, keywords = ENCODINGS[encoding]
    assert read_contents(write_segments(tmp_path, data, **keywords))["values"] == VALUES.tolist()


@pytest.mark.parametrize("keywords", [{"P1S": ""}, {"P1S": "", "P1G": "", "COM": ""}])
def test_empty_values_hide_no_keyword(tmp_path, keywords):
    # The keyword p2n, which is case-insensitive, follows the empty values.
    path = write_segments(tmp_path, VALUES.astype("<f4").tobytes(), P2N=None, **keywords, p2n="CD4", P2S="")
    contents = read_contents(path)
    assert (contents["features"], contents["values"]) == (["CD3", "CD4"], VALUES.tolist())


def write_header_offsets(directory, start, end):
    path = write_segments(directory, VALUES.astype("<f4").tobytes())
    content = path.read_bytes()
    path.write_bytes(content[:26] + b"%8d%8d" % (start, end) + content[42:])
    return path


@pytest.mark.parametrize("offsets", [(996, 1023), (0, 0)])
def test_data_offsets_that_match_the_event_count_are_used(tmp_path, offsets):
    assert read_contents(write_header_offsets(tmp_path, *offsets))["values"] == VALUES.tolist()


@pytest.mark.parametrize("offsets", [(996, 1019), (999, 1023)])
def test_ambiguous_data_offsets_are_refused(tmp_path, offsets):
    with pytest.raises(InputError, match=f"HEADER has offset {offsets[0]}, and .BEGINDATA has 1000"):
        read_contents(write_header_offsets(tmp_path, *offsets))


def test_stain_names_in_the_supplemental_text_segment(tmp_path):
    path = write_segments(tmp_path, VALUES.astype("<f4").tobytes(), b"/$P1S/CD16//32/$P2S/Ki67/", P1N="FL1", P2N="FL2")
    assert read_contents(path)["features"] == ["CD16/32", "Ki67"]


@pytest.mark.parametrize(
    ("keywords", "message"),
    [({"TOT": 4}, "truncated"), ({"MODE": "U"}, "histograms"), ({"P1B": 10}, "10 bits"), ({"NEXTDATA": 5}, "several")],
)
def test_unreadable_data_is_refused(tmp_path, keywords, message):
    with pytest.raises(InputError, match=message):
        read_contents(write_segments(tmp_path, VALUES.astype("<f4").tobytes(), **keywords))


def test_mass_cytometry_channels(tmp_path):
    markers = {**dict(zip(DETECTORS, MARKERS, strict=True)), "Er168Di": "Ki67", "Yb172Di": "S100", "Yb173Di": "wobble"}
    others = {
        "Ce140Di": "140Ce_EQBeads",
        "Pt195Di": "195Pt_cisPt",
        "Cd112Di": "Cd112",
        "Cd114Di": "",
        "Y89Di": "CD45_BC1",
    }
    others |= {name: name for name in ("bc_separation_dist", "mahalanobis_dist", "beadDist", "patient_id")}
    events = draw_intensities([*markers, *others]).assign(patient_id=draw_columns(["patient_id"], 8, int))
    with open_source(write_fcs(tmp_path, events, stains=[*markers.values(), *others.values()]), "protein") as source:
        assert source.feature_names == tuple(markers.values())
        assert list(source.read_column("patient_id")) == events["patient_id"].astype(str).tolist()


def test_pulse_area_is_preferred_to_height(tmp_path):
    events = draw_intensities(["FSC-A", "FITC-H", "FITC-A", "PE-A", "PE-H", "APC-A", "Time"])
    contents = read_contents(write_fcs(tmp_path, events, stains=["", "CD3", "CD3", "CD4", "CD4", "", "Time"]))
    assert contents["features"] == ["CD3", "CD4"]
    np.testing.assert_allclose(contents["values"], events[["FITC-A", "PE-A"]], rtol=1e-6)


def test_markers_as_detector_names(tmp_path):
    path = write_fcs(tmp_path, draw_intensities([*MARKERS, "Time"]), stains=[""] * len(MARKERS) + ["Time"])
    assert read_contents(path)["features"] == MARKERS


def write_spillover(directory, values, spillover, names=MARKERS):
    matrix = ",".join(map(str, [len(names), *names, *spillover.ravel()]))
    with (directory / "cells.fcs").open("wb") as file:
        flowio.create_fcs(file, values.ravel().tolist(), MARKERS, metadata_dict={"spillover": matrix})
    return directory / "cells.fcs"


@pytest.mark.parametrize("names", [MARKERS, range(1, 7)])
@pytest.mark.parametrize("is_compensated", [False, True])
@pytest.mark.parametrize("coefficient", [0.08, 0.6])
def test_spillover_is_compensated_exactly_once(tmp_path, names, is_compensated, coefficient):
    generator = np.random.default_rng(0)
    is_positive = (generator.random((5, 6)) < 0.4)[generator.integers(0, 5, 2000)]
    signals = is_positive * generator.lognormal(9, 0.5, (2000, 6)) + generator.normal(50, 80, (2000, 6))
    spillover = np.eye(6) + coefficient * (np.eye(6, k=1) + np.eye(6, k=-2) / 2)
    path = write_spillover(tmp_path, signals if is_compensated else signals @ spillover, spillover, names)
    if is_compensated:
        with pytest.raises(InputError, match="pass --no-compensate"):
            read_contents(path)
    values = read_contents(path, compensate=False if is_compensated else None)["values"]
    np.testing.assert_allclose(values, signals, atol=0.05)


def test_spillover_between_absent_parameters_is_ignored(tmp_path):
    values = draw_intensities(MARKERS).to_numpy()
    path = write_spillover(tmp_path, values, np.array([[1, 0.3], [0, 1]]), ["FITC-A", "PE-A"])
    np.testing.assert_allclose(read_contents(path)["values"], values, rtol=1e-6)


@pytest.mark.parametrize(("spillover", "message"), [(np.ones((6, 6)), "singular"), (np.eye(5), "has the size '6'")])
def test_invalid_spillover_matrix_is_refused(tmp_path, spillover, message):
    with pytest.raises(InputError, match=message):
        read_contents(write_spillover(tmp_path, draw_intensities(MARKERS).to_numpy(), spillover))


@pytest.mark.parametrize(("data_type", "expected"), [("I", [1, 10, 100]), ("F", [0, 256, 512])])
def test_logarithmic_amplification_is_undone_only_for_integers(tmp_path, data_type, expected):
    data = np.repeat([0, 256, 512], 2).astype("<u4" if data_type == "I" else "<f4").tobytes()
    path = write_segments(tmp_path, data, DATATYPE=data_type, P1E="4,1", P1R=1024)
    assert [row[0] for row in read_contents(path)["values"]] == expected
    with open_source(path, "protein") as source:
        assert any("read as linear" in warning for warning in source.warnings) == (data_type == "F")


def test_incomplete_keywords_of_linear_floats_are_read(tmp_path):
    path = write_segments(tmp_path, VALUES.astype("<f4").tobytes(), P1R="NA", P2E="0")
    assert read_contents(path)["values"] == VALUES.tolist()
    with pytest.raises(InputError, match=r"\$P1R is 'NA'"):
        read_contents(write_segments(tmp_path, VALUES.astype("<u4").tobytes(), DATATYPE="I", P1R="NA"))


def test_identity_matrix_does_not_hide_the_spillover_in_another_keyword(tmp_path):
    matrices = {"SPILLOVER": "2,CD3,CD4,1,0,0,1", "SPILL": "2,CD3,CD4,1,0.5,0,1"}
    path = write_segments(tmp_path, VALUES.astype("<f4").tobytes(), **matrices)
    assert read_contents(path, compensate=True)["values"] == [[x, y - x / 2] for x, y in VALUES]


@pytest.mark.parametrize("compensate", [None, True])
def test_matrix_without_names_is_not_ignored(tmp_path, compensate):
    path = write_segments(tmp_path, VALUES.astype("<f4").tobytes(), COMP="2,1,0.2,0,1")
    with pytest.raises(InputError, match=r"only in \$COMP.*--no-compensate"):
        read_contents(path, compensate=compensate)
    assert read_contents(path, compensate=False)["values"] == VALUES.tolist()
    path = write_segments(tmp_path, VALUES.astype("<f4").tobytes(), COMP="2,1.0,0.0,0,1")
    with open_source(path, "protein", SourceOptions(compensate=compensate)) as source:
        assert any("no effect" in warning for warning in source.warnings) == bool(compensate)
