"""One row for each type of message that a site sends or answers. A type without a row is refused."""

from typing import Literal, NamedTuple

from fedmatch.protocol import messages
from fedmatch.protocol.records import Signed
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.releases.interfaces import REFUSAL_CAUSES
from fedmatch.releases.kinds import KINDS
from fedmatch.site.governance.atlas_releases import PlainMetacells, PlainPopulations, PlainProfiles, PlainSummary

AuditKind = Literal["arrays", "opening", "release", "refusal", "catalog", "alignment", "populations"]
"""What a message can hold that derives from a dataset. It selects the policy check and the audit entry."""


class PlainRelease(NamedTuple):
    """The answer to a `ComputeRelease`. It is no message itself: only the egress function makes a `Release` of it."""

    signed_release: Signed
    signed_key: Signed
    content: ReleaseContent
    is_cell_column: bool = False
    """Whether `content` was computed under the policy's declaration that its column describes cells."""


class PlainRefusal(NamedTuple):
    """The refusal of a column, which depends on the cells. It passes the checks of the release that it replaces."""

    rejection: messages.Rejected
    release: PlainRelease | PlainPopulations
    """Its content is empty."""


def is_column_refusal(rejection: messages.Rejected | None) -> bool:
    """Of all rejections, only the refusal of a column depends on a dataset's cells."""
    return rejection is not None and rejection.reason.endswith(REFUSAL_CAUSES)


class MessageRule(NamedTuple):
    may_leave: bool
    """Whether the egress function accepts the type."""
    audit_kind: AuditKind | None = None
    """None for a message that holds only run records, digests, keys and states. Its egress does not block."""
    policy_keys: tuple[str, ...] = ()
    """The keys of policy.toml that decide whether the content of `audit_kind` leaves."""
    requires_catch_up: bool = False
    """Whether the site carries out this request only once it knows every withdrawal and policy edit."""


_PARTY_KEYS = ("datasets", "researchers", "partners")
_FLOOR_KEYS = ("min_metacell_size", "min_metacell_donors")
_LABEL_KEYS = KINDS["labels"].POLICY_KEYS
_RELEASE_KEYS = tuple(dict.fromkeys(key for kind in KINDS.values() for key in kind.POLICY_KEYS))
_SCORE_KEYS = (*_PARTY_KEYS, *_FLOOR_KEYS, "accept_inconclusive")
_MAP_KEYS = (*_SCORE_KEYS, *_LABEL_KEYS, "atlas_populations", "released_genes", "linkable_features")
_ARRAYS = MessageRule(True, "arrays", (*_PARTY_KEYS, *_FLOOR_KEYS, "linkable_features"))
_REFUSAL = MessageRule(True, "refusal")
_CONTROL = MessageRule(True)
_DATA_REQUEST = MessageRule(False, requires_catch_up=True)
_REQUEST = MessageRule(False)

MESSAGE_RULES: dict[type, MessageRule] = {
    # Rounds.
    messages.Open: _DATA_REQUEST,
    messages.Opened: _ARRAYS._replace(audit_kind="opening"),
    messages.Step: _DATA_REQUEST,
    messages.StepOutput: _ARRAYS,
    messages.Accept: _DATA_REQUEST,
    messages.Accepted: _ARRAYS,
    messages.Finish: _DATA_REQUEST,
    messages.Finished: _CONTROL,
    messages.Merge: _REQUEST,
    messages.Merged: _CONTROL,
    messages.Close: _REQUEST,
    messages.Rejected: _REFUSAL,
    # Releases.
    messages.GetReleaseKey: _REQUEST,
    messages.ReleaseKey: _CONTROL,
    messages.ComputeRelease: _DATA_REQUEST,
    messages.ReleasePending: _CONTROL,
    PlainRelease: MessageRule(True, "release", (*_PARTY_KEYS, *_FLOOR_KEYS, *_RELEASE_KEYS)),
    PlainRefusal: _REFUSAL,
    messages.Release: _REQUEST,
    messages.ReleaseStored: _CONTROL,
    # Atlases.
    messages.ListAtlases: _REQUEST,
    messages.AtlasDigests: _CONTROL,
    messages.MergeAtlas: _REQUEST,
    messages.AtlasMerged: _CONTROL,
    messages.GetAtlasParts: _CONTROL,
    messages.AtlasParts: _REQUEST,
    messages.GetAtlasProgress: _REQUEST,
    messages.AtlasReport: _CONTROL,
    messages.RelayRelease: _CONTROL,
    messages.ReleaseRelayed: _REQUEST,
    messages.RequestAlignment: _CONTROL,
    messages.AlignmentReply: _REQUEST,
    messages.ComputeAtlasSummary: _DATA_REQUEST,
    PlainSummary: MessageRule(True, "alignment", (*_SCORE_KEYS, "atlas_embedding")),
    messages.AtlasSummary: _REQUEST,
    messages.SummaryConfirmed: _CONTROL,
    messages.ComputePopulations: _DATA_REQUEST,
    PlainPopulations: MessageRule(True, "populations", _MAP_KEYS),
    PlainProfiles: MessageRule(True, "populations", (*_MAP_KEYS, "atlas_profiles")),
    PlainMetacells: MessageRule(True, "populations", (*_MAP_KEYS, "atlas_metacells")),
    messages.Populations: _REQUEST,
    # Catalog, status, catch-up and membership.
    messages.Catalog: MessageRule(True, "catalog", ("datasets", "researchers", "linkable_features")),
    messages.SiteStatus: _CONTROL,
    messages.StartFailure: _CONTROL,
    messages.ServerStatus: _REQUEST,
    messages.Pull: _CONTROL,
    messages.Page: _CONTROL,
    messages.RecordsChanged: _CONTROL,
    messages.Withdrawals: _CONTROL,
    messages.Membership: _CONTROL,
}


def get_message_rule(message: object) -> MessageRule:
    """Raise `TypeError` for a type without a row. A subclass does not inherit the row of its base class."""
    if (rule := MESSAGE_RULES.get(type(message))) is None:
        raise TypeError(f"{type(message).__name__} has no row in MESSAGE_RULES, so a site neither sends nor answers it")
    return rule
