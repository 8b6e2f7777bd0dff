"""Promise 2: every matching comes from the summaries of one round."""

from collections import defaultdict

from tests.faults.history import SIDES, get_position


def _index_outputs(history):
    """Return the digests of what each site sent at each position."""
    outputs = defaultdict(set)
    for event in history.list_events("site", "send", "StepOutput"):
        outputs[event["node"], get_position(event), event.get("is_summary", False)].add(event["arrays"])
    return outputs


def check_solves_use_one_round(history):
    outputs = _index_outputs(history)
    for event in history.list_events("shard", "receive", "Solve"):
        for side, site in zip(SIDES, history.get_sites(event["run"]), strict=True):
            if event["summaries"][side] not in outputs[site, get_position(event, -1), True]:
                yield f"{event['node']} solved {get_position(event)} with a summary that {site} did not send for it"
        acknowledgements = history.acknowledgements.get((event["run"], event["round"] - 1, event["parent"]), ())
        if event["round"] > 0 and len(acknowledgements) < 2:
            yield f"{event['node']} solved {get_position(event)}, whose parent version is not committed"


def check_sites_get_scores_of_their_round(history):
    """A site that rejoins must neither send nor be given scores of another round or parent version."""
    outputs = _index_outputs(history)
    for (site, position, _), digests in outputs.items():
        if len(digests) > 1:
            yield f"{site} has several outputs at {position}: {digests}"
    for event in history.list_events("site", "receive", "Step"):
        partner = history.get_partner(event["run"], event["node"])
        if event["step"] > 0 and event.get("partner_arrays") not in outputs[partner, get_position(event, -1), False]:
            yield f"{event['node']} got scores at {get_position(event)} that {partner} did not send there"


def check_sites_hold_parts_of_one_solution(history):
    """Both sites must get their pairs and pivots from the same solution."""
    solutions = defaultdict(set)
    for event in history.list_events("shard", "send", "Solved"):
        solutions[get_position(event)].add((*(event["assignments"][side] for side in SIDES), event["report"]))
    yield from (f"{position} has several solutions" for position, found in solutions.items() if len(found) > 1)
    for event in history.list_events("site", "receive", "Accept"):
        side_index = history.get_sites(event["run"]).index(event["node"])
        if (event["assignment"], event["report"]) not in {
            (s[side_index], s[2]) for s in solutions[get_position(event)]
        }:
            yield f"{event['node']} got an assignment at {get_position(event)} that no shard computed there"
