"""What a site stores at its servers, so that it survives the loss of all the site's disks. None of it has a name."""

import re
from collections.abc import Iterable
from typing import Annotated

import msgspec

from fedmatch.protocol.records import RUN_ID_LENGTH, Digest

SUBJECT_LENGTH = 48
MAX_RUN_REMOVAL_COUNT = 25_000
"""A site publishes no further `RunRemoval`, because one message has them all. The runs' notices then stand alone."""
_MAX_NUMBER = 2**63 - 1


class WithdrawalKey(msgspec.Struct, frozen=True, order=True, array_like=True):
    dataset_digest: Digest
    token: Digest
    """The field of the same name in `SiteNotice`."""


class _Restriction(msgspec.Struct, frozen=True, tag=True, array_like=True):
    subject: Annotated[str, msgspec.Meta(pattern=rf"\A[0-9a-f]{{1,{SUBJECT_LENGTH}}}\Z")]
    number: Annotated[int, msgspec.Meta(ge=0, le=_MAX_NUMBER)] = 0

    @property
    def key(self) -> str:
        """Of the restrictions with one key, the highest `number` replaces the others."""
        return f"{type(self).__name__}/{self.subject}"


class RunRemoval(_Restriction, frozen=True):
    """The steward has removed the run whose id is `subject`."""


class Generation(_Restriction, frozen=True):
    """The dataset name with the digest `subject` has reached the generation `number`, which supersedes lower ones."""


class GenerationRemoval(_Restriction, frozen=True):
    """The generations below `number` are removed: those of a dataset name, or of a name and a dataset digest."""


class PolicyEdit(_Restriction, frozen=True):
    """The policy with the digest `subject` is the edit `number`."""


class DirectoryStart(_Restriction, frozen=True):
    """The node directory whose id has the digest `subject` has served. That with the highest `number` did so last."""


class _RegistrationRestriction(_Restriction, frozen=True):
    """From release 0.4.0: `subject` is the digest of a name and a dataset digest, and `number` a registration time."""

    @property
    def key(self) -> str:
        return f"{super().key}/{self.number}"


class RegistrationRemoval(_RegistrationRestriction, frozen=True):
    pass


class RegistrationSupersession(_RegistrationRestriction, frozen=True):
    pass


Restriction = (
    RunRemoval
    | Generation
    | GenerationRemoval
    | PolicyEdit
    | DirectoryStart
    | RegistrationRemoval
    | RegistrationSupersession
)
_TYPE_CODES: dict[type[Restriction], int] = {
    RunRemoval: 1,
    RegistrationRemoval: 2,
    RegistrationSupersession: 3,
    PolicyEdit: 4,
    DirectoryStart: 5,
    Generation: 6,
    GenerationRemoval: 7,
}
_TYPES = {f"{code:064x}": restriction_type for restriction_type, code in _TYPE_CODES.items()}


def merge_restrictions(restrictions: Iterable[Restriction]) -> frozenset[Restriction]:
    return frozenset({item.key: item for item in sorted(restrictions, key=lambda item: item.number)}.values())


def encode_restriction(restriction: Restriction) -> WithdrawalKey:
    """Return the form in which files, and the nodes of release 0.4.0, hold `restriction`."""
    token = f"{restriction.subject:0<{SUBJECT_LENGTH}}{restriction.number:016x}"
    return WithdrawalKey(f"{_TYPE_CODES[type(restriction)]:064x}", token)


def decode_restriction(key: WithdrawalKey) -> Restriction | None:
    """Return None unless `key` is a result of `encode_restriction`."""
    restriction_type = _TYPES.get(key.dataset_digest)
    if restriction_type is None or not re.fullmatch(f"[0-9a-f]{{{SUBJECT_LENGTH}}}[0-7][0-9a-f]{{15}}", key.token):
        return None
    subject = key.token[: RUN_ID_LENGTH if restriction_type is RunRemoval else SUBJECT_LENGTH]
    return restriction_type(subject, int(key.token[SUBJECT_LENGTH:], 16))
