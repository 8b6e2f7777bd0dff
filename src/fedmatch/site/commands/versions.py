"""How a new preparation relates to the earlier versions of its dataset name."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.blocks import split_range
from fedmatch.datasets.preparation.names import compute_source_hash
from fedmatch.datasets.prepared import FORMAT_VERSION
from fedmatch.datasets.sources.cell_names import hash_names
from fedmatch.datasets.sources.matrices import collect_rows
from fedmatch.datasets.store.manifest import Batch, Manifest, Origin, erase_sample_annotations, format_name_prefix
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.site.commands.imports import Staging
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.catalog import Registration, attach_manifest, omit_samples
from fedmatch.site.storage.datasets import open_dataset, read_withdrawn_rows
from fedmatch.site.storage.generations import is_superseded
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import detach_batch

_HASHES_PER_SEARCH = 2**20


def list_values_digests(batches: Sequence[Batch]) -> set[str]:
    return {partition.values_digest for batch in batches for partition in batch.partitions}


def has_same_files(first: Origin, second: Origin) -> bool:
    """Return whether two imports name a common file, whatever its content was."""

    def list_paths(origin: Origin) -> set[Path]:
        names = [sample.path for sample in origin.options.samples] or [""]
        return {Path(origin.path, name) for name in names} if origin.path else set()

    return not list_paths(first).isdisjoint(list_paths(second))


def is_repetition(old: Batch, new: Batch) -> bool:
    """Return whether `new` imports the source of `old` again, after a move or an edit."""
    has_donor = not {item.donor for item in old.partitions}.isdisjoint(item.donor for item in new.partitions)
    has_partition = not list_values_digests([old]).isdisjoint(list_values_digests([new]))
    return has_partition or (has_donor and has_same_files(old.origin, new.origin))


def _detach_overwritten_batch(old: Batch, new: Batch) -> Batch:
    return detach_batch(old) if has_same_files(old.origin, new.origin) else old


def is_outdated(layout: SiteLayout, current: Registration, options: PrepareOptions) -> bool:
    """Return whether `current` is unusable, or has a lower floor or another rule on mixing than `options`."""
    with suppress(DamagedDatasetError):
        dataset = open_dataset(layout, current.info.digest)
        if dataset.has_weak_floors or dataset.misrepresented_lineages:
            return True
    return (
        current.options.min_metacell_size < options.min_metacell_size
        or current.options.min_metacell_donors < options.min_metacell_donors
        or (options.min_metacell_donors > 1 and current.options.mixes_lineages != options.mixes_lineages)
        or current.dataset_format_version < FORMAT_VERSION
        or bool(list_withdrawals(layout, current.info.digest))
    )


def has_equal_options(current: Registration, options: PrepareOptions, manifest: Manifest) -> bool:
    """The declarations may differ, and so may the tables of annotations. The scale itself may not."""
    expected = replace(
        omit_samples(current.options),
        lineages=options.lineages,
        value_scale=options.value_scale,
        is_uncorrected=options.is_uncorrected,
    )
    exclusions = tuple(item for item in expected.source.exclusions if not item.is_withdrawal)
    expected = replace(
        expected, source=replace(expected.source, exclusions=exclusions, cell_metadata=options.source.cell_metadata)
    )
    return expected == omit_samples(options) and current.value_scale == manifest.value_scale


def create_name_error(name: str) -> InputError:
    return InputError(
        f"dataset {name} was prepared from another source or with other options, and runs may refer to it; use another "
        "name, or --add for further donors"
    )


def check_added_persons(earlier: Manifest, manifest: Manifest, min_donor_count: int, *, is_new_batch: bool) -> None:
    """Whoever has the releases of both versions can subtract them, so their difference must meet the floor too."""
    if min_donor_count == 1 or earlier.donor_column is None or manifest.cell_count <= earlier.cell_count:
        return
    digests = list_values_digests(earlier.batches)
    persons = {item.person for item in manifest.partitions if item.values_digest not in digests}
    if len(persons := persons - {item.person for item in earlier.partitions if is_new_batch}) < min_donor_count:
        raise InputError(
            f"the added cells are of {len(persons)} {'new ' * is_new_batch}donor(s), but the policy's floor is "
            f"{min_donor_count}: their data could be computed from the difference of the two versions. Collect more "
            "donors and add them together"
        )


def _hash_cell_names(staging: Staging, name: str, manifest: Manifest) -> Array:
    """Return the sorted hashes. A collision of two names only causes a prefix that was not needed."""
    blocks = map(hash_names, staging.open_cells(name, manifest).iterate_cell_names())
    hashes = collect_rows(blocks, (manifest.cell_count,), np.uint64)
    hashes.sort()
    return hashes


def _select_name_prefix(staging: Staging, name: str, manifest: Manifest, index: int) -> str:
    """Return a prefix for the batch `index` that makes its cell names differ from those of every other batch."""
    batch, others = manifest.batches[index], manifest.batches[:index] + manifest.batches[index + 1 :]
    if not others:
        return batch.name_prefix
    candidates = [batch.name_prefix, *map(format_name_prefix, range(index + 1, index + len(others) + 3))]
    other_hashes = _hash_cell_names(staging, name, replace(manifest, batches=others))
    for prefix in candidates:
        hashes = _hash_cell_names(staging, name, replace(manifest, batches=(replace(batch, name_prefix=prefix),)))
        blocks = (hashes[rows] for rows in split_range(len(hashes), _HASHES_PER_SEARCH))
        if not any(
            (other_hashes.take(other_hashes.searchsorted(block), mode="clip") == block).any() for block in blocks
        ):
            return prefix
    raise InputError(f"dataset {name} already has cells with the source's names, also after any prefix; rename them")


def _check_addition(name: str, earlier: Manifest, batch: Batch, indices: list[int]) -> None:
    """An addition replaces only an earlier addition of the same files or cells, and so never drops other donors."""
    for index in indices:
        old = earlier.batches[index]
        is_same = has_same_files(old.origin, batch.origin) or list_values_digests([old]) <= list_values_digests([batch])
        if not (index and is_same):
            raise InputError(
                f"dataset {name} already has cells of this source, from {old.origin.path}; leave out those donors with "
                "--exclude, or omit --add to replace that import"
            )


def insert_batch(
    staging: Staging, name: str, earlier: Manifest, imported: Manifest, is_addition: bool
) -> tuple[Manifest, int]:
    """Return `earlier` with the one batch of `imported`, last or instead of those that it repeats, and its index."""
    (batch,) = imported.batches
    if (imported.value_scale, imported.donor_column) != (earlier.value_scale, earlier.donor_column):
        raise InputError(
            f"the batches of dataset {name} must have its value scale {earlier.value_scale} and its donor column "
            f"{earlier.donor_column!r}, but the source has {imported.value_scale} and {imported.donor_column!r}"
        )
    indices = [index for index, item in enumerate(earlier.batches) if is_repetition(item, batch)]
    if is_addition:
        _check_addition(name, earlier, batch, indices)
    elif not indices:
        raise create_name_error(name)
    batches = [
        _detach_overwritten_batch(item, batch) for index, item in enumerate(earlier.batches) if index not in indices
    ]
    index = min(indices, default=len(batches))
    batches.insert(index, replace(batch, name_prefix=earlier.batches[index].name_prefix if indices else ""))
    prefix = _select_name_prefix(staging, name, replace(imported, batches=tuple(batches)), index)
    batches[index] = replace(batch, name_prefix=prefix)
    return replace(imported, batches=tuple(batches)), index


def _take_over_batch(old: Batch, new: Batch) -> Batch | None:
    """Return the part of `new` that has the cells and ids of `old`. Their keys stay, as the dataset needs them."""
    keys = {(item.donor, item.values_digest): item.person_key for item in old.partitions}
    partitions = tuple(
        replace(item, person_key=keys[key])
        for item in new.partitions
        if (key := (item.donor, item.values_digest)) in keys
    )
    return replace(new, partitions=partitions, name_prefix=old.name_prefix) if len(partitions) == len(keys) else None


def _has_order_of_dataset(layout: SiteLayout, staging: Staging, version: Registration, manifest: Manifest) -> bool:
    with suppress(DamagedDatasetError):
        dataset = open_dataset(layout, version.info.digest)
        rows = np.delete(
            np.arange(dataset.cell_count, dtype=np.int32), read_withdrawn_rows(layout, version.info.digest)
        )
        if len(rows) != manifest.cell_count:
            return False
        for names in staging.open_cells(version.info.name, manifest).iterate_cell_names():
            block_rows, rows = np.split(rows, [len(names)])
            expected = dataset.read_cell_names(slice(int(block_rows[0]), int(block_rows[-1]) + 1))
            if not names.equals(expected.take(block_rows - block_rows[0])):
                return False
        return True
    return False


def is_annotation_update(
    layout: SiteLayout, staging: Staging, current: Registration, options: PrepareOptions, manifest: Manifest
) -> bool:
    """Return whether `manifest` has the cells and persons of `current` in their order, from other or edited files.

    An exact repetition is no update. It prepares the dataset again, by the rules of this release.
    """

    def describe_cells(version: Manifest) -> list[object]:
        return [(item.donor, item.person, item.values_digest) for item in version.partitions]

    def describe_files(version: Manifest) -> list[object]:
        files = (file for batch in version.batches for file in batch.origin.files)
        return [*version.list_file_names(), *((file.path, file.content_digest) for file in files)]

    return (
        current.manifest is not None
        and describe_cells(current.manifest) == describe_cells(manifest)
        and describe_files(current.manifest) != describe_files(manifest)
        and current.options.lineages == options.lineages
        and has_equal_options(current, options, manifest)
        and not is_outdated(layout, current, options)
        and _has_order_of_dataset(layout, staging, current, manifest)
    )


def _update_manifest(
    layout: SiteLayout, staging: Staging, version: Registration, old: Manifest, new: Batch
) -> Manifest:
    detached = [
        detach_batch(item) if is_repetition(item, new) else _detach_overwritten_batch(item, new) for item in old.batches
    ]
    batches = [_take_over_batch(item, new) or fallback for item, fallback in zip(old.batches, detached, strict=True)]
    manifest = replace(old, batches=tuple(erase_sample_annotations(item, old.donor_column) for item in batches))
    if manifest.list_file_names() == old.list_file_names() or _has_order_of_dataset(layout, staging, version, manifest):
        return manifest
    return replace(old, batches=tuple(detached))


def update_version(
    layout: SiteLayout,
    staging: Staging,
    version: Registration,
    manifest: Manifest,
    batch: Batch,
) -> Registration:
    """Let an earlier `version` follow the import of `batch`, which is part of the `manifest` of the new version.

    It takes the new annotations and the new path if the import has its cells. Otherwise it keeps its own, and is no
    longer compared with the source.
    """
    if old := version.manifest:
        if old.donor_column == manifest.donor_column:
            return replace(version, manifest=_update_manifest(layout, staging, version, old, batch))
        version = replace(version, manifest=replace(old, batches=tuple(map(detach_batch, old.batches))))
    with suppress(DamagedDatasetError):
        has_donors = version.options.donor_column in (None, manifest.donor_column)
        is_whole = not list_withdrawals(layout, version.info.digest)
        if has_donors and is_whole:
            source_hash = compute_source_hash(staging.open_cells(version.info.name, manifest), staging.workers)
            if open_dataset(layout, version.info.digest).source_hash == source_hash:
                return attach_manifest(version, manifest)
    return version


def link_versions(
    layout: SiteLayout,
    versions: Sequence[Registration],
    current: Registration,
    new: Registration,
    *,
    is_successor: bool,
) -> Registration:
    """Return `new` as it replaces `current`, whose `list_versions` have become `versions`.

    It keeps the generation if a backup of `current` is as good: it is equal, or lacks only withdrawals, which have
    their own keys at the servers. `is_successor` says that `new` was prepared from the stored cells of `current`.
    """
    is_equal = (current.info.digest, current.source) == (new.info.digest, new.source) and (
        current.manifest is None
        or (new.manifest and current.manifest.list_file_names() == new.manifest.list_file_names())
    )
    follows_withdrawal = is_successor and list_withdrawals(layout, current.info.digest)
    if (is_equal or follows_withdrawal) and not is_superseded(layout, current):
        new = replace(new, generation=current.generation)
    registered_at = next((item for item in versions if item.info.digest == new.info.digest), new).registered_at
    predecessors = tuple(item for item in versions if item.info.digest != new.info.digest)
    return replace(new, registered_at=registered_at, predecessors=predecessors)
