"""The tokens under which the servers and the run records hold the withdrawals of earlier releases."""

import hmac
from collections.abc import Collection
from contextlib import suppress

from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.site.donors.records import Attribution, DonorId
from fedmatch.site.donors.registry import Registry
from fedmatch.site.donors.tokens import GENERATION_SCOPE, PERSON_SCOPE
from fedmatch.site.storage.datasets import list_stored_directories, open_copies
from fedmatch.site.storage.layout import SiteLayout


def compute_old_token(dataset_secret: bytes, value: str) -> str:
    return hmac.new(dataset_secret, b"withdrawal\0" + value.encode(), "sha256").hexdigest()


def _resolve_tokens(attribution: Attribution, dataset_secret: bytes, keys: Collection[WithdrawalKey]) -> list[DonorId]:
    """Return the ids of the dataset's donors whom one of `keys` withdraws."""
    ids: list[DonorId] = []
    for value, donor in attribution.donors.items():
        token = compute_old_token(dataset_secret, value)
        indirect_token = compute_old_token(dataset_secret, "\1" + token)  # The steward had named another dataset.
        if any(WithdrawalKey(attribution.digest, item) in keys for item in (token, indirect_token)):
            ids += donor.owner_ids
    return ids


def resolve_old_keys(
    layout: SiteLayout, registry: Registry, keys: Collection[WithdrawalKey]
) -> tuple[list[DonorId], list[WithdrawalKey]]:
    """Return the ids that an earlier release has withdrawn with `keys`, which a restored site has lost.

    Also return the keys whose person stays unknown: those of datasets that the site lacks, unless the servers hold keys
    of persons, which a site stores for its earlier withdrawals too.
    """
    digests, ids = {key.dataset_digest for key in keys}, []
    unresolved_digests = digests - {PERSON_SCOPE, GENERATION_SCOPE}
    for attribution in (item for item in registry.attributions.values() if item.digest in digests):
        with suppress(DamagedDatasetError):
            secret = open_copies(list_stored_directories(layout).get(attribution.digest, ())).create_view().secret
            ids += _resolve_tokens(attribution, secret, keys)
            unresolved_digests.discard(attribution.digest)
    has_person_key = PERSON_SCOPE in digests.union(key.dataset_digest for key in registry.reported_keys)
    return ids, [key for key in keys if key.dataset_digest in unresolved_digests and not has_person_key]
