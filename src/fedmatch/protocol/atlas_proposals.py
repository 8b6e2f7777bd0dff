"""The protocol that decides between rival transitions of an atlas. docs/replication.md has the argument.

Proposals form a grow-only set in the replicated record, and only the researcher's clients add to it. Any client can
complete a decision that another one has begun.
"""

from collections.abc import Collection
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

AtlasKey = Annotated[str, msgspec.Meta(pattern=r"\A([a-z0-9][a-z0-9-]{0,62}\.){2}[0-9]{6}\.[0-9a-f]{16}\Z")]
"""The researcher, the name, the version and the start of the header's digest. Later versions sort last."""
Transition = Literal["start", "succeed", "fail", "cancel", "supersede", "remove"]
DECIDED_ROUND = 1 << 31
START_INDEX = 0


class Slot(NamedTuple):
    """The subject of one decision."""

    version: int
    decision_index: int
    """0 selects the version's record, 1 ends the version, and 2 supersedes or removes a version that has an outcome."""


class AtlasProposal(msgspec.Struct, frozen=True, order=True, tag="atlas-proposal"):
    """The statement that the researcher signs. Within a slot, the highest one leads."""

    slot: Slot
    round_number: Annotated[int, msgspec.Meta(ge=1, le=DECIDED_ROUND)]
    transition: Transition
    key: AtlasKey
    """The version whose record holds the proposal. Only rivals for `START_INDEX` differ in it."""
    successor_key: Annotated[str, msgspec.Meta(max_length=160)] = ""

    @property
    def value(self) -> tuple[Transition, str, str]:
        return self.transition, self.key, self.successor_key

    @property
    def is_decided(self) -> bool:
        return self.round_number == DECIDED_ROUND


def choose_proposal(proposals: Collection[AtlasProposal], confirmed: AtlasProposal | None) -> AtlasProposal:
    """Return what to write next, given the `proposals` of a slot that a read has returned.

    `confirmed` is the proposal that this client had confirmed before that read. The leader is decided once it is two
    rounds ahead of every rival, because any later client then adopts it. No rival counts as round 0: one that has read
    the empty slot can still write round 1.
    """
    leader = max(proposals)
    if leader != confirmed or leader.is_decided:
        return leader
    rival_round = max((item.round_number for item in proposals if item.value != leader.value), default=0)
    is_decided = leader.round_number - rival_round >= 2
    return replace(leader, round_number=DECIDED_ROUND if is_decided else leader.round_number + 1)
