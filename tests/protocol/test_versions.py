"""The expected digests were computed by the release with algorithm version 1, whose runs are still stored."""

import pytest
from msgspec.structs import replace

from fedmatch.protocol.spec import CellFilter, Link, Parameters, RoundReport, Spec
from fedmatch.protocol.versions import compute_spec_digest, compute_version

SPEC = Spec("a" * 64, "b" * 64, (Link("CD3", ("CD3D", "CD3E")), Link("CD4", ("CD4",))), Parameters(0, 4000), 1)
REPORT = RoundReport(3, 2, True, "no", {"b": (1.5,), "a": (0.25, 2.0)})


def compute_report_version(report):
    return compute_version(1, "c" * 64, {"protein": ["d" * 64], "rna": ["e" * 64]}, report)


@pytest.mark.parametrize(
    ("parameters", "expected"),
    [
        (Parameters(0, 4000), "c99d16119b7d664674e6becc44c77c300669df627942800aa5bcf18ea58120af"),
        (Parameters(7, None), "51e23ca04ebc35f79f3c11de363d61438489e0dcb1d39868c4258f664325d150"),
    ],
)
def test_stored_spec_keeps_its_digest(parameters, expected):
    assert compute_spec_digest(replace(SPEC, parameters=parameters)) == expected


@pytest.mark.parametrize(
    ("report", "expected"),
    [
        (RoundReport(3, 2, False), "a6a9d846ed2463666fdec91ab389702ed078f7daf9402786c6da961ed2657405"),
        (REPORT, "810d1a69ed79ce87dc84cb15ad8171852bd2f5a1ef728b123a9a25a6391e6fd6"),
    ],
)
def test_stored_round_keeps_its_version(report, expected):
    assert compute_report_version(report) == expected


def test_digests_cover_later_fields_that_are_set():
    cell_filter = CellFilter("lineage", ("T",))
    specs = [
        SPEC,
        replace(SPEC, protein_where=cell_filter),
        replace(SPEC, rna_where=cell_filter),
        replace(SPEC, rna_where=replace(cell_filter, is_region=True)),
        replace(SPEC, rna_where=CellFilter("lineage", ("B",))),
        replace(SPEC, parameters=Parameters(accept_inconclusive=True)),
    ]
    assert len(set(map(compute_spec_digest, specs))) == len(specs)
    assert compute_report_version(replace(REPORT, warning="inconclusive")) != compute_report_version(REPORT)
