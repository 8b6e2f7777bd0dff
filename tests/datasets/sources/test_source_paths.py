import errno
import os
from pathlib import Path

import pytest

from fedmatch import delimited
from fedmatch.datasets.sources.base import Sample, SourceOptions
from fedmatch.datasets.sources.formats import list_source_files, open_source
from fedmatch.datasets.sources.matrices import TemporaryArrays
from fedmatch.datasets.sources.samples import collect_samples
from fedmatch.errors import InputError, UnavailableError
from tests.datasets.sources.writing import MARKERS, draw_intensities, write_table


def test_source_files_include_companions_and_the_contents_of_stores(tmp_path):
    used_names = ["parse/m.mtx", "parse/all_genes.csv", "parse/cell_metadata.csv", "a.zarr/.zgroup", "a.zarr/X/0.0"]
    used_names += ["s1_matrix.mtx.gz", "s1_barcodes.tsv.gz"]
    for name in [*used_names, "parse/result.csv", "s2_barcodes.tsv.gz"]:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    names = ["parse", "a.zarr", "s1_matrix.mtx.gz", "missing.csv"]
    paths = list_source_files(tmp_path, SourceOptions(samples=tuple(Sample(name, name) for name in names)))
    assert {str(path.relative_to(tmp_path)) for path in paths} == {*used_names, *names, "a.zarr/X"}


@pytest.mark.parametrize(
    ("pattern", "name"),
    [
        ("{tissue}_{donor}.h5ad", "bone_marrow_P1.h5ad"),
        ("{donor}_{region}.csv", "HD_01_roi1.csv"),
        ("{donor}_*.csv", "HD_01_roi1.csv"),
        ("*_{donor}.csv", "blood_HD_01.csv"),
        ("*_{donor}_*.csv", "a_X_b_X_c.csv"),
        ("{donor}{region}.csv", "P1a.csv"),
    ],
)
def test_ambiguous_name_pattern_is_refused(pattern, name):
    with pytest.raises(InputError, match=r"is ambiguous .* can be"):
        collect_samples([Path(name)], name_pattern=pattern)


@pytest.mark.parametrize(
    ("pattern", "name"), [("{donor}_roi*.csv", "a_b/HD_01_roi1_2.csv"), ("{donor}/*_*.csv", "HD_01/a_b_c.csv")]
)
def test_unambiguous_value_may_contain_the_separator(pattern, name):
    assert collect_samples([Path(name)], name_pattern=pattern)[1][0].annotations == {"donor": "HD_01"}


@pytest.mark.parametrize(("owner", "name"), [(TemporaryArrays, "append"), (delimited, "open_binary")])
@pytest.mark.parametrize(
    ("code", "expected_type"),
    [(errno.ENOSPC, UnavailableError), (errno.EIO, UnavailableError), (errno.EACCES, InputError), (None, InputError)],
)
def test_only_transient_errors_can_be_retried(tmp_path, monkeypatch, owner, name, code, expected_type):
    def raise_error(*arguments):
        raise OSError(code, os.strerror(code)) if code else OSError("corrupt content")

    path = write_table(tmp_path, draw_intensities(MARKERS))
    monkeypatch.setattr(owner, name, raise_error)
    with pytest.raises(expected_type, match=r"cannot read .*cells\.csv"):
        open_source(path, "protein")
