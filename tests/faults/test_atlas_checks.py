"""Each promise about atlases fails on a doctored record."""

import pytest

from tests.faults.atlases import MAP_NAME
from tests.faults.checks.atlases import (
    check_atlases_keep_their_promises,
    check_atlases_outlast_later_faults,
    check_audit_logs_list_every_atlas_release,
    check_competing_commands_give_one_history,
)
from tests.faults.checks.privacy import check_only_participants_hear_of_a_run, check_sites_send_only_aggregates
from tests.faults.history import History
from tests.faults.record import Process

SITE = "rna-1"


def create_process(node, role, events):
    return Process({"node": node, "role": role, "deadline_seconds": 5}, [event | {"node": node} for event in events])


def list_atlas_events(name):
    export = {"event": "atlas-export", "version": 1, "digest": "labels", "axes": "axes"}
    events = [
        {"event": "atlas-plan", "plan": "submitted", "is_reference": name == "reference"},
        {"event": "atlas-status", "method": "submit_atlas", "version": 1, "state": "running"},
        {"event": "atlas-export-refusal", "site": SITE},
        export | {"site": SITE},
        export | {"site": MAP_NAME},
        {"event": "atlas-end", "is_removed": False},
    ]
    return [event | {"atlas": name, "time": 1.0} for event in events]


def find_atlas_violations(events):
    final_list = {"event": "atlas-list", "atlas": "", "names": ["repetition"]}
    client = create_process("client", "client", [*list_atlas_events("reference"), *events, final_list])
    return list(check_atlases_keep_their_promises(History([create_process("server-1", "server", []), client])))


@pytest.mark.parametrize(
    ("index", "fields", "expected"),
    [
        pytest.param(2, {"event": "atlas-export", "version": 1, "digest": "", "axes": "axes"}, SITE, id="partial set"),
        pytest.param(3, {"digest": ""}, SITE, id="other labels"),
        pytest.param(3, {"axes": ""}, SITE, id="other axes"),
        pytest.param(4, {"digest": ""}, MAP_NAME, id="other map"),
    ],
)
def test_export_that_differs_from_its_reference_is_a_violation(index, fields, expected):
    events = list_atlas_events("repetition")
    assert not find_atlas_violations(events)
    events[index] |= fields
    assert find_atlas_violations(events) == [f"version 1 of atlas repetition differs from its reference at {expected}"]


def list_rival_events():
    def create_reply(index, method, version, state):
        fields = {"event": "rival-reply", "method": method, "start_time": 2 * index, "end_time": 2 * index + 1}
        return fields | {"version": version, "state": state, "submitted_at": version, "runs": {"a": ["succeeded", 9]}}

    calls = [("submit_atlas", 1, "running"), ("update_atlas", 2, "running"), *[("cancel_atlas", 2, "succeeded")] * 2]
    events = [create_reply(index, *call) for index, call in enumerate(calls)]
    events.append({"event": "rival-end", "version": 2, "exports": {SITE: [2, "labels", "axes"]}})
    return [event | {"atlas": "contested", "time": 1.0} for event in events]


@pytest.mark.parametrize(
    ("index", "fields", "expected"),
    [
        (3, {"state": "cancelled"}, "changed outcome"),
        (3, {"state": "paused"}, "changed outcome"),
        (3, {"submitted_at": 3}, "forked version"),
        (2, {"method": "update_atlas"}, "lost update"),
        (3, {"version": 1, "submitted_at": 1}, "stale answer: version 1 after 2"),
        (3, {"runs": {"a": ["paused", 0]}}, "stale answer: a run is paused"),
        (3, {"error": "NotFoundError", "text": ""}, "does not find the atlas"),
        (3, {"error": "InputError", "text": "exists already"}, "cancel_atlas has failed"),
        (4, {"exports": {SITE: [1, "labels", "axes"]}}, "but the sites export"),
        (4, {"event": "rival-export-refusal"}, "liveness"),
    ],
)
def test_reply_that_contradicts_a_rival_is_a_violation(index, fields, expected):
    def list_violations():
        client = create_process("client", "client", events)
        history = History([create_process("server-1", "server", []), client])
        return "; ".join(check_competing_commands_give_one_history(history))

    events = list_rival_events()
    assert not list_violations()
    events[index] |= fields
    assert expected in list_violations()


def test_atlas_that_stops_without_its_client_is_a_violation():
    assert "liveness: atlas repetition has not ended" in find_atlas_violations(list_atlas_events("repetition")[:3])[0]


@pytest.mark.parametrize(
    ("fields", "violation_count"),
    [
        pytest.param({}, 0, id="unchanged"),
        pytest.param({"is_removed": True, "export": None}, 0, id="removed"),
        pytest.param({"export": None}, 1, id="lost"),
        pytest.param({"export": [1, "labels", ""]}, 1, id="other axes"),
        pytest.param({"is_removed": True}, 1, id="exported after its removal"),
        pytest.param({"is_removed": True, "export": None, "files": ["data/results/1"]}, 1, id="remaining file"),
    ],
)
def test_final_state_of_an_atlas_must_follow_from_its_end(fields, violation_count):
    state = {"event": "final-atlas-state", "atlas": "repetition", "site": SITE, "is_removed": False, "files": []}
    state |= {"export": [1, "labels", "axes"], "text": ""}
    client = create_process("client", "client", [*list_atlas_events("repetition"), state | fields])
    history = History([create_process("server-1", "server", []), client])
    assert len(list(check_atlases_outlast_later_faults(history))) == violation_count


@pytest.mark.parametrize(("sites", "violation_count"), [(["protein-1", SITE], 0), (["protein-1", "rna-2"], 1)])
def test_run_without_a_plan_has_the_sites_of_its_request(sites, violation_count):
    request = {"event": "store-request", "action": "submit", "run": "1", "sites": sites, "time": 1.0}
    processes = [
        create_process("server-1", "server", [request]),
        create_process(SITE, "site", [{"event": "receive", "type": "Step", "run": "1", "time": 2.0}]),
    ]
    assert len(list(check_only_participants_hear_of_a_run(History(processes)))) == violation_count


@pytest.mark.parametrize(
    ("message_type", "shape", "violation_count"),
    [("AtlasSummary", [2, 64, 32], 0), ("AtlasSummary", [65, 32], 1), ("StepOutput", [64, 32], 1)],
)
def test_only_populations_of_an_atlas_leave_as_floating_point_values(message_type, shape, violation_count):
    events = [
        {"event": "send", "type": "Catalog", "datasets": {"digest": [4000, 400]}},
        {"event": "send", "type": message_type, "shapes": [["<f4", shape]]},
    ]
    history = History([create_process("server-1", "server", []), create_process(SITE, "site", events)])
    assert len(list(check_sites_send_only_aggregates(history))) == violation_count


@pytest.mark.parametrize(("message_type", "kind"), [("AtlasSummary", "alignment"), ("Populations", "profiles")])
@pytest.mark.parametrize(
    ("fields", "violation_count"),
    [({}, 0), ({"logged_time": 5.0}, 1), ({"logged_time": 13.0}, 1), ({"kind": "labels"}, 1), ({"site": "rna-2"}, 1)],
)
def test_release_of_an_atlas_needs_its_own_audit_entry(message_type, kind, fields, violation_count):
    request = {"event": "receive", "type": "ComputePopulations", "call": 1, "peer": "server-1", "time": 10.0}
    entry = {"event": "audit", "site": SITE, "kind": kind, "key": ["server-1"], "logged_time": 11.0}
    processes = [
        create_process("server-1", "server", []),
        create_process(SITE, "site", [request, request | {"event": "send", "type": message_type, "time": 12.0}]),
        create_process("injector", "injector", [entry | fields]),
    ]
    assert len(list(check_audit_logs_list_every_atlas_release(History(processes)))) == violation_count
