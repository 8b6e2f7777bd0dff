"""Exports the result of a run from a site's directory."""

from pathlib import Path

import anndata

from fedmatch.errors import InputError
from fedmatch.results.export import build_anndata, check_output_path, write_result
from fedmatch.results.fields import ResultFields
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import read_releases
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.scratch import replace_output_file


def _load_fields(directory: Path, run_id: str, label_column: str | None) -> ResultFields:
    result = load_stored_result(directory, run_id)
    releases = read_releases(load_layout(directory), run_id, result.record.commits[-1].version)
    return ResultFields(result, releases, label_column)


def load_result(directory: Path, run_id: str, label_column: str | None = None) -> anndata.AnnData:
    """Return the result of the site in `directory`, in input order and with the input's cell names."""
    return build_anndata(_load_fields(directory, run_id, label_column))


def export_result(directory: Path, run_id: str, output_path: Path, label_column: str | None = None) -> None:
    """Write the result of `load_result` in the format that the suffix of `output_path` names."""
    check_output_path(output_path)
    layout = load_layout(directory)
    for registration in list_all_registrations(layout):
        if isinstance(registration.source, str) and Path(registration.source).resolve() == output_path.resolve():
            raise InputError(f"the output would overwrite the source of dataset {registration.info.name}")
    fields = _load_fields(directory, run_id, label_column)
    with replace_output_file(layout, output_path) as temporary_path:
        write_result(fields, temporary_path, output_path.suffix)
