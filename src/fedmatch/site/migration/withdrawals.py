"""Keeps the withdrawals of earlier releases in force, by entering their donors into the registry as withdrawn."""

import logging
from contextlib import suppress

from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.donors.records import DEFAULT_COHORT, Alias, DonorId, PersonWithdrawal, RegistryEntry
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.migration.blocks import Suspicion, add_suspicions, list_due_searches, mark_search_complete
from fedmatch.site.migration.tombstones import (
    DeferredSearch,
    create_id,
    find_requested_id,
    list_old_withdrawals,
    list_request_paths,
    read_request,
)
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones, write_tombstone
from fedmatch.storage.files import delete_path

_LOGGER = logging.getLogger(__name__)


def complete_requests(layout: SiteLayout) -> bool:
    """Commit the withdrawals of killed commands, and return whether there was one."""
    for path in (paths := list_request_paths(layout)):
        request, registry = read_request(path), read_registry(layout)
        person = create_id(name := request.dataset_name, request.donor)
        keys = {(name, item.info.digest) for item in list_all_registrations(layout) if item.info.name == name}
        unattributed_keys = sorted(keys - registry.attributions.keys())
        add_suspicions(layout, (Suspicion(person, None, *key) for key in unattributed_keys))
        if not (registry.has_id(person) or unattributed_keys):
            _LOGGER.warning("dataset %s lacks the donor that an interrupted `fedmatch site withdraw` named", name)
        elif not registry.has_withdrawn_person([person]):
            write_tombstone(layout, PersonWithdrawal((person,)))
        delete_path(path)
    return bool(paths)


def enter_old_withdrawals(layout: SiteLayout) -> bool:
    """Withdraw the ids of each old tombstone, also in the default cohort. Return whether one was new.

    An id that still has cells is somebody else's, as after a corrected swap, unless their search was deferred.
    """
    withdrawals, is_changed = list_old_withdrawals(layout), False
    searches = read_tombstones(layout, DeferredSearch).values()
    deferred_ids = {create_id(item.dataset_name, item.donor) for item in searches if item.is_related}
    attributions = read_registry(layout).attributions.values() if withdrawals else ()
    used_ids = {owner for item in attributions for donor in item.donors.values() for owner in donor.owner_ids}
    omitted_ids = sorted({donor_id for item in attributions for donor_id in item.omitted_ids})
    for item in withdrawals:
        registry, requested_id = read_registry(layout), find_requested_id(item, withdrawals)
        ids = [*filter(None, [requested_id]), *(create_id(item.dataset_name, value) for value in item.dataset_ids)]
        ids = [donor_id for donor_id in ids if donor_id in deferred_ids or donor_id not in used_ids]
        forms = {normalize_id(item.donor), *(donor_id.normal_form for donor_id in ids)}
        ids += (
            donor_id
            for donor_id in omitted_ids
            if donor_id.normal_form in forms and not (donor_id in used_ids or registry.has_withdrawn_person([donor_id]))
        )
        default_ids = (DonorId.create(DEFAULT_COHORT, value) for value in (item.donor, *(key.text for key in ids)))
        ids = list(dict.fromkeys([*ids, *(donor_id for donor_id in default_ids if not registry.has_id(donor_id))]))
        # The other ids become pseudonyms of the first, so that the site lists one withdrawal.
        aliases = tuple(
            Alias(donor_id, (ids[0],))
            for donor_id in ids[1:]
            if registry.find_persons([donor_id]) == {donor_id} != registry.find_persons(ids[:1])
        )
        if aliases:
            write_tombstone(layout, RegistryEntry(registry.next_serial_number, aliases=aliases))
        if new_ids := tuple(key for key in ids if not read_registry(layout).has_withdrawn_person([key])):
            write_tombstone(layout, PersonWithdrawal(new_ids, time=item.time))
            is_changed = True
    return is_changed


def complete_deferred_searches(layout: SiteLayout) -> None:
    """Call it once the readable datasets have been attributed and compared."""
    attributed_digests = {digest for _, digest in read_registry(layout).attributions}
    for tombstone_id, search in list_due_searches(layout).items():
        with suppress(DamagedDatasetError):
            if search.digest not in attributed_digests:
                open_dataset(layout, search.digest)
                person = create_id(search.dataset_name, search.donor)
                add_suspicions(
                    layout, [Suspicion(person, None, search.dataset_name, search.digest)] * search.is_related
                )
            mark_search_complete(layout, tombstone_id)
