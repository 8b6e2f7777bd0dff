"""Exports the result of a run from a site's directory."""

from pathlib import Path

import anndata

from fedmatch.errors import InputError
from fedmatch.protocol.spec import PARTNER_SIDES
from fedmatch.results.export import build_anndata, check_output_path, write_result
from fedmatch.results.fields import ResultFields
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.deliveries import describe_lost_releases
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import read_releases
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.scratch import replace_output_file


def _load_fields(directory: Path, run_id: str, label_column: str | None, accept_lost_releases: bool) -> ResultFields:
    result = load_stored_result(directory, run_id)
    record, side = result.record, result.dataset.side
    releases = read_releases(load_layout(directory), run_id, record.commits[-1].version)
    loss = describe_lost_releases(record, side, (release.request for release in releases))
    if loss and not accept_lost_releases:
        raise InputError(
            f"{loss}. Researcher {record.request.researcher} can repeat the same requests, which `fedmatch site audit "
            f"--run {run_id}` lists at site {record.request.get_site(PARTNER_SIDES[side])}; "
            "`fedmatch site export --accept-lost-releases` exports the rest"
        )
    fields = ResultFields(result, releases, label_column)
    if loss:
        fields.description["lost_releases"] = loss
    return fields


def load_result(
    directory: Path, run_id: str, label_column: str | None = None, *, accept_lost_releases: bool = False
) -> anndata.AnnData:
    """Return the result of the site in `directory`, in input order and with the input's cell names."""
    return build_anndata(_load_fields(directory, run_id, label_column, accept_lost_releases))


def export_result(
    directory: Path,
    run_id: str,
    output_path: Path,
    label_column: str | None = None,
    *,
    accept_lost_releases: bool = False,
) -> str | None:
    """Write the result of `load_result` in the format of the suffix of `output_path`. Return the run's warning."""
    check_output_path(output_path)
    layout = load_layout(directory)
    for registration in list_all_registrations(layout):
        if isinstance(registration.source, str) and Path(registration.source).resolve() == output_path.resolve():
            raise InputError(f"the output would overwrite the source of dataset {registration.info.name}")
    fields = _load_fields(directory, run_id, label_column, accept_lost_releases)
    with replace_output_file(layout, output_path) as temporary_path:
        write_result(fields, temporary_path, output_path.suffix)
    return fields.warning
