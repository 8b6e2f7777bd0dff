"""Reads what a dataset's runs in an atlas give together: its summary, and its embedding."""

from fedmatch.arrays import Array, Arrays, decode_arrays
from fedmatch.atlas.alignment.site import Embedding, RunAxes, extract_axes, summarize_dataset
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.atlas import AtlasRecord, get_decisions
from fedmatch.site.storage.atlases import create_alignment_store, create_atlas_store
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.results import load_stored_result


def _read_axes(layout: SiteLayout, atlas: AtlasRecord, dataset_name: str) -> tuple[PreparedDataset, list[RunAxes]]:
    axes = []
    for run in atlas.group_dataset_runs(read_identity(layout.directory).name)[dataset_name]:
        result = load_stored_result(layout.directory, run.run_id)
        axes.append(extract_axes(result.arrays, result.record.commits[-1].report.pivot_count))
    return result.dataset, axes


def read_alignment(layout: SiteLayout, atlas: AtlasRecord, dataset_name: str) -> Arrays:
    if (alignment := create_alignment_store(layout).read_file(atlas.key)) is not None:
        return decode_arrays(alignment.datasets[dataset_name])
    layout.check_disks_are_readable()
    subject = f"version {atlas.header.version} of atlas {atlas.header.name} has no embedding at this site"
    if get_decisions(atlas).actions:
        raise InputError(f"{subject}, and has been cancelled or superseded")
    raise UnavailableError(f"{subject} yet; that needs the runs of all its sites, as `fedmatch atlas status` shows")


def read_embedding(layout: SiteLayout, atlas: AtlasRecord, dataset_name: str) -> Embedding:
    alignment = read_alignment(layout, atlas, dataset_name)
    return Embedding(*_read_axes(layout, atlas, dataset_name), alignment)


def _read_reference(layout: SiteLayout, atlas: AtlasRecord, dataset_name: str, digest: str) -> Array | None:
    """Return the populations' positions in the reference version, if that has the same dataset and is still here."""
    site, key = read_identity(layout.directory).name, atlas.header.reference_key
    if key is None or (reference := create_atlas_store(layout).read_file(key)) is None:
        return None
    requests = [run.request for run in reference.group_dataset_runs(site).get(dataset_name, ())]
    if not requests or requests[0].spec.get_dataset(requests[0].get_side(site)) != digest:
        return None
    try:
        return read_embedding(layout, reference, dataset_name).embed_populations()
    except InputError:  # One of its runs has been removed, or is lost for good.
        return None


def compute_summary(layout: SiteLayout, atlas: AtlasRecord, dataset_name: str) -> Arrays:
    dataset, axes = _read_axes(layout, atlas, dataset_name)
    if (alignment := create_alignment_store(layout).read_file(atlas.key)) is not None:
        return summarize_dataset(dataset, axes, None, decode_arrays(alignment.datasets[dataset_name]))
    return summarize_dataset(dataset, axes, _read_reference(layout, atlas, dataset_name, dataset.digest))
