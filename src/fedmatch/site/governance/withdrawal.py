"""Commits the withdrawal of a person with one tombstone, and repeats it at a restored site. `erasure.py` deletes."""

from collections.abc import Collection
from contextlib import suppress

from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.errors import FedmatchError, InputError, NotFoundError
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.site.donors.records import (
    DonorId,
    FeatureChecksums,
    PersonWithdrawal,
    RegistryEntry,
    describe_persons,
    format_person_options,
)
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.donors.tokens import GENERATION_SCOPE, read_withdrawal_keys, select_reported_ids
from fedmatch.site.governance.staleness import fetch_withdrawal_keys
from fedmatch.site.migration.tokens import resolve_old_keys
from fedmatch.site.state.identity import is_restored
from fedmatch.site.storage.catalog import find_registration, read_registration
from fedmatch.site.storage.datasets import lock_withdrawals
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.site.storage.tombstones import write_tombstone

OUTDATED_REGISTRY_MESSAGE = (
    "the site was restored from before a correction of donor ids, so it could erase the wrong person's cells; repeat "
    "each `fedmatch site donors link` and `fedmatch site prepare --reassign-donors` that followed its backup, or see "
    "`fedmatch site confirm-withdrawals`"
)


def find_dataset_person(layout: SiteLayout, name: str, value: str) -> DonorId:
    """Return the person who has the id `value` in the newest version of the dataset `name` that has it."""
    registry, normal_form = read_registry(layout), normalize_id(value)
    current = read_registration(layout, name)
    if not (attributions := registry.list_attributions(name, current.info.digest if current else None)):
        if find_registration(layout, name).options.donor_column:
            raise InputError(
                f"an earlier release prepared dataset {name}, and its donors cannot be read; put its source back, or "
                "restore its files from a backup"
            )
        raise InputError(f"dataset {name} was prepared without donors; name its column with --donor-column")
    for attribution in reversed(attributions):
        donors = {donor.id.normal_form: donor for donor in attribution.donors.values()}
        if donor := attribution.donors.get(value) or donors.get(normal_form):
            if (owners := registry.find_persons(donor.owner_ids)) != (persons := registry.find_persons([donor.id])):
                raise InputError(
                    f"the cells of {value!r} in dataset {name} were reassigned to {describe_persons(owners)}; name the "
                    f"person with {format_person_options(owners | persons)} instead of --dataset"
                )
            return registry.find_person(donor.id)
        if omitted_ids := [item for item in attribution.omitted_ids if item.normal_form == normal_form]:
            return registry.find_person(omitted_ids[0])
    raise NotFoundError(f"dataset {name} has no cell of a donor {value!r}; `fedmatch site donors` lists the ids")


def withdraw_person(layout: SiteLayout, person: DonorId, feature_checksums: tuple[FeatureChecksums, ...] = ()) -> None:
    """Write the tombstone of `person`, unless it exists. From then on, no dataset with their cells is used."""
    if is_restored(layout):  # It may lack a reassignment or a link, of which it has not heard yet.
        repeat_withdrawals(
            layout, [key for key in fetch_withdrawal_keys(layout) if key.dataset_digest == GENERATION_SCOPE]
        )
    with suppress(FedmatchError, OSError):  # It keys the person's tokens, but its loss must not delay the withdrawal.
        load_site_secret(layout)
    with lock_withdrawals(layout):
        if (registry := read_registry(layout)).is_outdated:
            raise InputError(OUTDATED_REGISTRY_MESSAGE)
        if not registry.has_withdrawn_person([person]):
            write_tombstone(layout, PersonWithdrawal((person,), feature_checksums=feature_checksums))


def repeat_withdrawals(layout: SiteLayout, keys: Collection[WithdrawalKey]) -> None:
    """Write the tombstone that stands for the `keys` of the servers, of which the site has lost the originals."""
    with lock_withdrawals(layout):
        registry, keys = read_registry(layout), sorted(set(keys) - read_withdrawal_keys(layout))
        generation = max((int(key.token, 16) for key in keys if key.dataset_digest == GENERATION_SCOPE), default=0)
        if generation > registry.required_generation:
            write_tombstone(layout, RegistryEntry(registry.next_serial_number, required_generation=generation))
        if generation or registry.is_outdated:
            raise InputError(OUTDATED_REGISTRY_MESSAGE)
        old_ids, unresolved_keys = resolve_old_keys(layout, registry, keys)
        if resolved_keys := tuple(key for key in keys if key not in unresolved_keys):
            ids = select_reported_ids(layout, keys, registry.ids) + old_ids
            write_tombstone(layout, PersonWithdrawal(tuple(ids), resolved_keys))
        if unresolved_keys:
            raise InputError(
                "a donor was withdrawn after the site's backup, from a dataset whose donors the site lacks; see "
                "`fedmatch site confirm-withdrawals`"
            )


def accept_registry(layout: SiteLayout) -> None:
    """Record the steward's statement that the registry needs none of the corrections that the site has lost."""
    with lock_withdrawals(layout):
        if (registry := read_registry(layout)).is_outdated:
            write_tombstone(layout, RegistryEntry(registry.next_serial_number, generation=registry.required_generation))
