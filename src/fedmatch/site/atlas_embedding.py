"""Reads what a dataset's runs in an atlas give together: its summary, and its embedding."""

from contextlib import suppress

from fedmatch.arrays import Array, Arrays, decode_arrays
from fedmatch.atlas.alignment.site import Embedding, RunAxes, extract_axes, summarize_dataset
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.atlas import AtlasAlignment, AtlasRecord, get_run_progress
from fedmatch.protocol.atlas_state import classify_alignment, describe_stop
from fedmatch.site.storage.atlases import create_alignment_store, list_atlas_parts
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.results import load_stored_result


def _read_axes(layout: SiteLayout, atlas: AtlasRecord, dataset_name: str) -> tuple[PreparedDataset, list[RunAxes]]:
    axes = []
    for run in atlas.group_dataset_runs(read_identity(layout.directory).name)[dataset_name]:
        result = load_stored_result(layout.directory, run.run_id)
        axes.append(extract_axes(result.arrays, result.record.commits[-1].report.pivot_count))
    return result.dataset, axes


def read_alignment(layout: SiteLayout, atlas: AtlasRecord, *, has_withdrawal: bool = False) -> AtlasAlignment:
    if (alignment := create_alignment_store(layout).read_file(atlas.key)) is not None:
        return alignment
    layout.check_disks_are_readable()
    subject = f"version {atlas.header.version} of atlas {atlas.header.name} has no embedding at this site"
    runs = (get_run_progress(run, read_site_record(layout, run.run_id)) for run in atlas.runs)
    stop = describe_stop(atlas) or ("a donor has been withdrawn from one of its datasets" if has_withdrawal else None)
    if cause := classify_alignment(runs, False, stop).cause:
        raise InputError(f"{subject}: {cause}; researcher {atlas.header.researcher} can run `fedmatch atlas update`")
    raise UnavailableError(f"{subject} yet; that needs the runs of all its sites, as `fedmatch atlas status` shows")


def read_embedding(layout: SiteLayout, atlas: AtlasRecord, dataset_name: str) -> Embedding:
    alignment = decode_arrays(read_alignment(layout, atlas).datasets[dataset_name])
    return Embedding(*_read_axes(layout, atlas, dataset_name), alignment)


def _read_reference(layout: SiteLayout, atlas: AtlasRecord, dataset_name: str, digest: str) -> tuple[Array | None, int]:
    """Return the populations' positions in the newest earlier version that the site could export, and its number."""
    site, header, alignments = read_identity(layout.directory).name, atlas.header, create_alignment_store(layout)
    for part in reversed(list_atlas_parts(layout, f"{header.researcher}.{header.name}.*")):
        requests = [run.request for run in part.group_dataset_runs(site).get(dataset_name, ())]
        has_dataset = requests and requests[0].spec.get_dataset(requests[0].get_side(site)) == digest
        if part.header.version < header.version and has_dataset and alignments.has_file(part.key):
            with suppress(InputError):  # Its alignment or one of its runs has been removed, or is lost for good.
                return read_embedding(layout, part, dataset_name).embed_populations(), part.header.version
    return None, 0


def compute_summary(layout: SiteLayout, atlas: AtlasRecord, dataset_name: str) -> Arrays:
    dataset, axes = _read_axes(layout, atlas, dataset_name)
    if (alignment := create_alignment_store(layout).read_file(atlas.key)) is not None:
        return summarize_dataset(dataset, axes, None, alignment=decode_arrays(alignment.datasets[dataset_name]))
    return summarize_dataset(dataset, axes, *_read_reference(layout, atlas, dataset_name, dataset.digest))
