"""The keys under which the servers hold a site's withdrawals. Only the site can tell whom one concerns.

| `WithdrawalKey.dataset_digest` | `token` |
|---|---|
| A dataset's digest | `compute_donor_token`, as in the notices of its runs |
| `PERSON_SCOPE` | From `compute_person_key`, for one id of a withdrawn person |
| `GENERATION_SCOPE` | The number of a reassignment or a link, which a site needs to erase the right cells |
"""

import hmac
from collections.abc import Iterable

import msgspec

from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.site.donors.records import DonorId
from fedmatch.site.donors.registry import Registry, list_withdrawals, read_registry
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.secret import read_site_secret

PERSON_SCOPE = "f" * 64
GENERATION_SCOPE = "f" * 63 + "e"


def compute_donor_token(dataset_secret: bytes, value: str) -> str:
    return hmac.new(dataset_secret, b"erased donor\0" + value.encode(), "sha256").hexdigest()


def compute_person_key(site_secret: bytes, donor_id: DonorId) -> WithdrawalKey:
    message = msgspec.json.encode(["withdrawn person", donor_id.cohort, donor_id.normal_form])
    return WithdrawalKey(PERSON_SCOPE, hmac.new(site_secret, message, "sha256").hexdigest())


def select_reported_ids(layout: SiteLayout, keys: Iterable[WithdrawalKey], ids: Iterable[DonorId]) -> list[DonorId]:
    """Return the `ids` that one of `keys` withdraws."""
    person_keys = {key for key in keys if key.dataset_digest == PERSON_SCOPE}
    secret = read_site_secret(layout) if person_keys else None
    return [item for item in ids if compute_person_key(secret, item) in person_keys] if secret else []


def _list_person_keys(layout: SiteLayout, registry: Registry) -> list[WithdrawalKey]:
    """Without the secret, the keys of the datasets still cover every stored cell."""
    ids = [item for person in registry.withdrawn_persons for item in registry.person_ids[person]]
    secret = read_site_secret(layout) if ids else None
    return [compute_person_key(secret, item) for item in ids] if secret else []


def read_withdrawal_keys(layout: SiteLayout) -> frozenset[WithdrawalKey]:
    """Return every key that this site has applied, and that its servers have to hold."""
    registry = read_registry(layout)
    return registry.reported_keys.union(
        _list_person_keys(layout, registry),
        (WithdrawalKey(GENERATION_SCOPE, f"{number + 1:064x}") for number in range(registry.generation)),
        (WithdrawalKey(item.digest, item.token) for item in list_withdrawals(layout)),
    )
