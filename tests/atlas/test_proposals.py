"""An exhaustive search of the interleavings of clients that execute `choose_proposal`.

A read returns every proposal that was confirmed before its start, and any subset of the others that were ever sent.
"""

from itertools import combinations

import pytest
from msgspec.structs import replace

from fedmatch.protocol.atlas_proposals import DECIDED_ROUND, AtlasProposal, Slot, choose_proposal

_MAX_ROUND = 4


def create_proposal(transition):
    return AtlasProposal(Slot(1, 1), 1, transition, "key")


def list_reads(sent, confirmed):
    others = sent - confirmed
    return [confirmed.union(extra) for count in range(len(others) + 1) for extra in combinations(others, count)]


def list_decided_sets(choose, transitions):
    """Yield the decided transitions of each state. A client is its last write, and what its next read must return."""
    stack = [(frozenset(), frozenset(), ((None, None),) * len(transitions))]
    states = set(stack)
    while stack:
        sent, confirmed, clients = stack.pop()
        yield {proposal.transition for proposal in sent if proposal.is_decided}
        for index, (written, lower_bound) in enumerate(clients):
            if written and (written.is_decided or written.round_number > _MAX_ROUND):
                continue
            if lower_bound is None:
                extended = confirmed | ({written} - {None})
                steps = [(sent, extended, (written, extended))]
            else:
                own = {create_proposal(transitions[index])}
                writes = {choose(read or own, written) for read in list_reads(sent, lower_bound)}
                steps = [(sent | {write}, confirmed, (write, None)) for write in writes]
            for *sets, client in steps:
                if (state := (*sets, (*clients[:index], client, *clients[index + 1 :]))) not in states:
                    states.add(state)
                    stack.append(state)


def test_rivals_never_decide_two_transitions():
    decided_sets = {frozenset(item) for item in list_decided_sets(choose_proposal, ("succeed", "cancel"))}
    assert decided_sets == {frozenset(), frozenset(["succeed"]), frozenset(["cancel"])}


def decide_after_one_round(proposals, confirmed):
    is_alone = all(proposal.value == max(proposals).value for proposal in proposals)
    if is_alone and max(proposals) == confirmed:
        return replace(confirmed, round_number=DECIDED_ROUND)
    return choose_proposal(proposals, confirmed)


def decide_by_rank(proposals, confirmed):
    return replace(confirmed, round_number=DECIDED_ROUND) if max(proposals) == confirmed else max(proposals)


@pytest.mark.parametrize("choose", [decide_after_one_round, decide_by_rank])
def test_search_refutes_shorter_protocols(choose):
    assert any(len(decided) > 1 for decided in list_decided_sets(choose, ("succeed", "cancel")))


@pytest.mark.parametrize("rivals", [(), ("cancel",), ("cancel", "supersede")])
def test_client_without_active_rivals_decides_within_four_writes(rivals):
    proposals, confirmed = set(map(create_proposal, ("succeed", *rivals))), None
    for _ in range(4 if rivals else 3):
        proposals.add(confirmed := choose_proposal(proposals, confirmed))
    assert confirmed.is_decided
