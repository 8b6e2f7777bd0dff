"""Exports the result of a run from a site's directory."""

from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

import anndata
from msgspec.structs import replace

from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.protocol.spec import PARTNER_SIDES
from fedmatch.releases.interfaces import ReceivedRelease
from fedmatch.releases.selection import NO_SELECTION, FeatureSelection
from fedmatch.results.export import check_output_path, write_result
from fedmatch.results.fields import SITE_WARNING_KEYS, ResultFields
from fedmatch.results.lookup import POSITIONAL_NAMES_KEY
from fedmatch.results.table import ExportFields, ReportProgress, build_anndata
from fedmatch.site.governance.export_gate import ExportGate
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.dataset_loss import explain_dataset_loss
from fedmatch.site.storage.deliveries import describe_lost_releases, is_superseded
from fedmatch.site.storage.layout import SiteLayout, load_readable_layout
from fedmatch.site.storage.releases import find_releases
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.scratch import replace_output_file
from fedmatch.storage.files import create_directory, is_any_of, write_file
from fedmatch.storage.outputs import check_replaceable, compute_output_digest

WARNING_KEYS = "warning", *SITE_WARNING_KEYS, "label_warning", "notice"
"""The entries of `uns["match"]` or `uns["atlas"]` that a user is shown, because a CSV file has no such metadata."""
_POSITIONAL_NAMES_WARNING = (
    "the cell names are row numbers or numbered repetitions, so they denote other cells once rows of the source are "
    "deleted or sorted; join the export only with the source as it was prepared"
)


def has_positional_names(layout: SiteLayout, digest: str) -> bool:
    """Return the flag of the dataset's import. A damaged catalog must not prevent an export."""
    with suppress(InputError, UnavailableError):
        versions = (version for version in list_all_registrations(layout) if version.info.digest == digest)
        return any(version.manifest and version.manifest.has_positional_names for version in versions)
    return False


@contextmanager
def open_fields(
    directory: Path,
    run_id: str,
    label_column: str | None = None,
    accept_lost_releases: bool = False,
    offline: bool = False,
    selection: FeatureSelection = NO_SELECTION,
) -> Iterator[ResultFields]:
    ExportGate(load_readable_layout(directory), is_offline=offline).check_run(run_id)
    with open_checked_fields(directory, run_id, label_column, accept_lost_releases, selection) as fields:
        yield fields


@contextmanager
def open_checked_fields(
    directory: Path,
    run_id: str,
    label_column: str | None = None,
    accept_lost_releases: bool = False,
    selection: FeatureSelection = NO_SELECTION,
    requests: Collection[ReleaseRequest] | None = None,
) -> Iterator[ResultFields]:
    """Call it only for a run that has just passed the `ExportGate`. With `requests`, it omits all other releases."""
    layout = load_readable_layout(directory)
    result = load_stored_result(directory, run_id)
    record, side = result.record, result.dataset.side
    stored_releases = find_releases(layout, run_id, record.commits[-1].version)
    chosen = None if requests is None else {request.bind_version(record) for request in requests}
    releases: dict[ReleaseRequest, ReceivedRelease] = {}
    for header, release in stored_releases.items():  # Of a column's labels from several imports, the newest count.
        if not is_superseded(record, header) and (chosen is None or header.request in chosen):
            releases.setdefault(replace(header.request, annotation_digest=""), release)
    loss = describe_lost_releases(record, side, stored_releases)
    if loss and not accept_lost_releases:
        layout.check_disks_are_readable()
        raise InputError(
            f"{loss}. Researcher {record.request.researcher} can repeat the same requests, which `fedmatch site audit "
            f"--run {run_id}` lists at site {record.request.get_site(PARTNER_SIDES[side])}; "
            "`fedmatch site export --accept-lost-releases` exports the rest"
        )
    with explain_dataset_loss(layout, result.dataset.digest):  # Its arrays are read on demand.
        is_positional = has_positional_names(layout, result.dataset.digest)
        fields = ResultFields(result, list(releases.values()), label_column, is_positional, selection)
        if loss:
            fields.description["lost_releases"] = loss
        yield fields


def load_result(
    directory: Path,
    run_id: str,
    label_column: str | None = None,
    *,
    accept_lost_releases: bool = False,
    offline: bool = False,
    selection: FeatureSelection = NO_SELECTION,
) -> anndata.AnnData:
    """Return the result of the site in `directory`, in input order and with the input's cell names."""
    with open_fields(directory, run_id, label_column, accept_lost_releases, offline, selection) as fields:
        return build_anndata(fields)


def _check_sources_are_kept(layout: SiteLayout, output_path: Path) -> None:
    if not output_path.exists():
        return
    from fedmatch.datasets.sources.formats import list_source_files  # Only this needs the readers.

    for registration in list_all_registrations(layout):
        for origin in registration.list_origins():
            if origin.path and is_any_of(output_path, list_source_files(Path(origin.path), origin.options)):
                raise InputError(f"the output would overwrite the source of dataset {registration.info.name}")


def _get_marker_path(layout: SiteLayout, digest: str) -> Path:
    """An empty file there says that the site has written an export with `digest`."""
    return layout.directory / "exports" / digest


def _mark_export(layout: SiteLayout, path: Path) -> None:
    marker_path = _get_marker_path(layout, compute_output_digest(path))
    with suppress(OSError):  # A full or read-only node directory must not prevent an export to another disk.
        create_directory(marker_path.parent)
        write_file(marker_path)


def export_result(
    directory: Path,
    run_id: str,
    output_path: Path,
    label_column: str | None = None,
    *,
    accept_lost_releases: bool = False,
    offline: bool = False,
    force: bool = False,
    selection: FeatureSelection = NO_SELECTION,
    report_progress: ReportProgress = lambda stage, fraction: None,
) -> list[str]:
    """Write the result of `load_result` in the format of the suffix of `output_path`. Return its warnings."""
    opener = open_fields(directory, run_id, label_column, accept_lost_releases, offline, selection)
    return export_fields(directory, opener, output_path, force, report_progress)


def export_fields(
    directory: Path,
    opener: AbstractContextManager[ExportFields],
    output_path: Path,
    force: bool,
    report_progress: ReportProgress,
) -> list[str]:
    """Write the fields that `opener` yields, and return their warnings.

    Without `force`, it replaces only an unchanged export of this site. It never replaces a dataset's source.
    """
    check_output_path(output_path)
    layout = load_readable_layout(directory)
    _check_sources_are_kept(layout, output_path)
    if not force:
        check_replaceable(output_path, lambda digest: _get_marker_path(layout, digest).exists())
    with (
        opener as fields,
        replace_output_file(layout, output_path) as temporary_path,
    ):
        write_result(fields, temporary_path, output_path.suffix, report_progress)
        _mark_export(layout, temporary_path)
    name_warning = _POSITIONAL_NAMES_WARNING if POSITIONAL_NAMES_KEY in fields.description else None
    return list(filter(None, (*map(fields.description.get, WARNING_KEYS), name_warning, layout.disk_error)))
