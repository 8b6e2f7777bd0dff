"""How a new preparation relates to the earlier versions of its dataset name."""

from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.blocks import split_range
from fedmatch.datasets.prepared import FORMAT_VERSION
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.cell_names import hash_names
from fedmatch.datasets.sources.matrices import collect_rows
from fedmatch.datasets.store.manifest import Batch, Manifest, Origin, format_name_prefix
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.site.commands.imports import Staging
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.migration.blocks import describe_block
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.datasets import open_dataset, read_withdrawn_rows
from fedmatch.site.storage.generations import is_superseded
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import format_detach_command

_HASHES_PER_SEARCH = 2**20
_OPTION_NAMES = {
    "side": "--side",
    "metacell_count": "--metacells",
    "min_metacell_size": "min_metacell_size in the policy",
    "min_metacell_donors": "min_metacell_donors in the policy",
    "mixes_lineages": "mix_lineages in the policy",
    "donor_column": "--donor-column",
    "correct_donors": "--correct-donors",
    "extra_genes": "--links",
    "compartment": "--compartment",
    "id_column": "--id-column",
    "drop_features": "--drop-feature",
    "keep_features": "--keep-feature",
    "panel": "--panel",
    "min_counts": "--min-counts",
    "compensate": "--compensate",
}
"""The fields of `PrepareOptions` and `SourceOptions` that the versions of one name share."""


def list_values_digests(batches: Sequence[Batch]) -> set[str]:
    return {partition.values_digest for batch in batches for partition in batch.partitions}


def has_same_files(first: Origin, second: Origin) -> bool:
    """Return whether two imports name a common file, whatever its content was."""

    def list_paths(origin: Origin) -> set[Path]:
        names = [sample.path for sample in origin.options.samples] or [""]
        return {Path(origin.path, name) for name in names} if origin.path else set()

    return not list_paths(first).isdisjoint(list_paths(second))


def is_source_of(origin: Origin, batch: Batch) -> bool:
    """Return whether `origin` names a file with which `batch` is still compared."""
    return bool(batch.origin.files) and has_same_files(batch.origin, origin)


def is_repetition(old: Batch, new: Batch) -> bool:
    """Return whether the manifests show that `new` imports the source of `old` again. `Overlap` finds further ones."""
    has_donor = not {item.donor for item in old.partitions}.isdisjoint(item.donor for item in new.partitions)
    has_partition = not list_values_digests([old]).isdisjoint(list_values_digests([new]))
    return has_partition or (has_donor and is_source_of(new.origin, old))


def is_outdated(layout: SiteLayout, current: Registration, options: PrepareOptions) -> bool:
    """Return whether `current` is unusable, or has a lower floor or another rule on mixing than `options`."""
    with suppress(DamagedDatasetError):
        dataset = open_dataset(layout, current.info.digest)
        if dataset.has_outdated_pools:
            return True
    return (
        current.options.min_metacell_size < options.min_metacell_size
        or current.options.min_metacell_donors < options.min_metacell_donors
        or (options.min_metacell_donors > 1 and current.options.mixes_lineages != options.mixes_lineages)
        or current.dataset_format_version < FORMAT_VERSION
        or bool(list_withdrawals(layout, current.info.digest) or describe_block(layout, current.info.digest))
    )


def list_changed_options(current: Registration, options: PrepareOptions, manifest: Manifest) -> list[str]:
    """Describe the differences that need another name. Declarations, exclusions and the files' layout may differ."""
    changes = []
    if current.value_scale != manifest.value_scale:
        changes.append(f"the value scale {current.value_scale} instead of {manifest.value_scale}")
    for old, new in (current.options, options), (current.options.source, options.source):
        keys = (key for key in _OPTION_NAMES if getattr(old, key, None) != getattr(new, key, None))
        changes += (f"another {_OPTION_NAMES[key]}" for key in keys)
    return changes


def list_omitted_options(old: SourceOptions, new: SourceOptions) -> list[str]:
    default = SourceOptions()
    keys = (
        key
        for key in _OPTION_NAMES
        if getattr(old, key, None) != getattr(new, key, None) == getattr(default, key, None)
    )
    return [f"another {_OPTION_NAMES[key]}" for key in keys]


def create_name_error(name: str, changes: Sequence[str] = ()) -> InputError:
    """`changes` describe the options with which the same source was prepared."""
    if not changes:
        return InputError(
            f"dataset {name} was prepared from another source or with other options, and runs may refer to it; use "
            "another name, or --add for further donors"
        )
    layer = "select the earlier matrix with --layer" if "value scale" in changes[0] else "repeat the earlier options"
    return InputError(
        f"dataset {name} was prepared with other options, and runs may refer to it: with {' and '.join(changes)}. "
        f"Either {layer}, or use another name; if the source has changed, also run `fedmatch site detach-source {name}`"
    )


def check_added_persons(
    earlier: Manifest,
    manifest: Manifest,
    min_donor_count: int,
    added_values: Collection[str] | None,
    *,
    is_new_batch: bool,
) -> None:
    """Whoever has the releases of both versions can subtract them, so their difference must meet the floor too.

    `added_values` are the donors with a cell that the dataset has never had, or None if that is unknown.
    """
    if min_donor_count == 1 or earlier.donor_column is None:
        return
    digests, earlier_persons = list_values_digests(earlier.batches), {item.person for item in earlier.partitions}
    changed = [item for item in manifest.partitions if item.values_digest not in digests]
    added_persons = {item.person for item in changed if added_values is None or item.donor in added_values}
    has_new_person = added_values is not None and not added_persons <= earlier_persons
    if not added_persons or (manifest.cell_count <= earlier.cell_count and not has_new_person):
        return
    persons = {item.person for item in changed} - (earlier_persons if is_new_batch else set())
    if len(persons) < min_donor_count:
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


def _format_remedy(name: str, earlier: Manifest, batch: Batch) -> str:
    return format_detach_command(name, len(earlier.batches), batch.origin.files[0].path)


def _check_addition(name: str, earlier: Manifest, batch: Batch, indices: Collection[int]) -> None:
    """An addition replaces only an earlier addition of the same cells, and so never drops any."""
    for index, old in ((index, earlier.batches[index]) for index in indices):
        if index and list_values_digests([old]) <= list_values_digests([batch]):
            continue
        if is_source_of(batch.origin, old):
            remedy = f"If the file now has other cells, first run {_format_remedy(name, earlier, old)}"
        else:
            remedy = f"If only the cell names are equal, by chance, pass --unrelated-to {name}"
        raise InputError(
            f"dataset {name} already has cells of this source, from {old.origin.path}; omit --add to replace that "
            f"whole import, or delete those cells from the source. {remedy}"
        )


def insert_batch(
    staging: Staging, name: str, earlier: Manifest, imported: Manifest, indices: Collection[int], is_addition: bool
) -> tuple[Manifest, int]:
    """Return `earlier` with the one batch of `imported`, last or instead of the batches `indices`, and its index."""
    (batch,) = imported.batches
    if (imported.value_scale, imported.donor_column) != (earlier.value_scale, earlier.donor_column):
        raise InputError(
            f"the batches of dataset {name} must have its value scale {earlier.value_scale} and its donor column "
            f"{earlier.donor_column!r}, but the source has {imported.value_scale} and {imported.donor_column!r}"
        )
    if is_addition:
        _check_addition(name, earlier, batch, indices)
    elif not indices:
        raise create_name_error(name)
    batches = [item for index, item in enumerate(earlier.batches) if index not in indices]
    for other in (item for item in batches if is_source_of(batch.origin, item)):
        raise InputError(
            f"a file of this source has given dataset {name} another batch, whose edits would then be missed; give the "
            f"new files other names and put the earlier ones back, or first run {_format_remedy(name, earlier, other)}"
        )
    index = min(indices, default=len(batches))
    batches.insert(index, replace(batch, name_prefix=earlier.batches[index].name_prefix if indices else ""))
    prefix = _select_name_prefix(staging, name, replace(imported, batches=tuple(batches)), index)
    batches[index] = replace(batch, name_prefix=prefix)
    return replace(imported, batches=tuple(batches)), index


def has_order_of_dataset(layout: SiteLayout, staging: Staging, version: Registration, manifest: Manifest) -> bool:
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
        and not list_changed_options(current, options, manifest)
        and not is_outdated(layout, current, options)
        and has_order_of_dataset(layout, staging, current, manifest)
    )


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
