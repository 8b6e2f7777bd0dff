"""Each check fails on a doctored copy of a stored record."""

import copy

import pytest

from fedmatch.site.governance.confirmation import describe_unconfirmed_erasure
from tests.faults.checker import find_violations
from tests.faults.checks import (
    CHECKS,
    answers,
    commits,
    copies,
    exports,
    outcomes,
    privacy,
    requests,
    rounds,
    stalls,
    storage,
    withdrawals,
)
from tests.faults.history import History
from tests.faults.record import load_record
from tests.faults.stored_record import RECORD_DIRECTORY
from tests.faults.test_loss_records import format_backup_error

OTHER_DIGEST = "0" * 12
LOST_RELEASE = {"event": "release", "kind": "other", "state": "delivered"}
PENDING_RELEASE = LOST_RELEASE | {"state": "pending", "text": ""}
LATE_TIME = 4e9
"""A time after every real event."""


@pytest.fixture(scope="module")
def record():
    return load_record(RECORD_DIRECTORY)


def test_stored_record_has_no_violation(record):
    assert find_violations(History(record)) == {}


class RecordEditor:
    """Edits a copy of the record at one reference run, which ended before the first fault."""

    def __init__(self, record):
        self.processes = [copy.copy(process) for process in record]
        for process in self.processes:
            process.events = [dict(event) for event in process.events]
        self.history = history = History(self.processes)
        # An outcome that a client first saw in a list is no event but a copy, whose edit would not change the record.
        self.repeated_run_id = next(
            run_id
            for run_id, status in history.outcomes.items()
            if status["state"] == "succeeded" and "event" in status and not history.plans[run_id]["is_reference"]
        )
        self.run_id = history.get_reference(self.repeated_run_id)
        self.site = history.get_sites(self.run_id)[0]

    def list_events(self, role, event, message_type=None, **fields):
        """Return the matching events about the run. There may be several, because any request can be repeated."""
        fields = {"run": self.run_id} | fields
        events = self.history.list_events(role, event, message_type)
        return [e for e in events if fields.items() <= (e.get("records", [{}])[0] | e).items()]

    def find_event(self, *arguments, **fields):
        return self.list_events(*arguments, **fields)[0]

    def get_process(self, event):
        return next(process for process in self.processes if any(other is event for other in process.events))

    def remove_events(self, *arguments, **fields):
        for event in self.list_events(*arguments, **fields):
            self.get_process(event).events.remove(event)

    def append_event(self, template, **fields):
        """Append a changed copy of `template` to its process, a minute after the template."""
        event = template | {"time": template["time"] + 60, "start_time": template["time"] + 60} | fields
        self.get_process(template).events.append(event)

    def append_fault(self, kind, role, target):
        fields = {"kind": kind, "role": role, "target": target, "start_time": LATE_TIME, "end_time": LATE_TIME + 60}
        self.append_event(self.history.faults[0], **fields)

    def append_removal(self, **fields):
        self.append_event(self.history.faults[0], event="removal", site=self.site, is_complete=True, **fields)

    def append_stalled_status(self, **fields):
        times = {"start_time": LATE_TIME + 30, "time": LATE_TIME + 31}
        self.append_event(self.find_outcome(), operation="wait", state="running", rounds=0, **times, **fields)

    def find_outcome(self):
        return self.find_event("client", "status", state="succeeded")


def remove_ledger_writes(editor):
    for event in editor.history.list_events("server", "store"):
        event["rounds"] = {}


def restart_without_records(editor):
    process = editor.get_process(editor.find_event("server", "send", "Accept"))
    successor = copy.copy(process)
    successor.start = process.start | {"process_id": "next", "previous_process_id": process.start["process_id"]}
    successor.start["records"], successor.events = [], []
    editor.processes.append(successor)


def solve_summary_of_previous_round(editor):
    solve = editor.find_event("shard", "receive", "Solve", round=2)
    solve["summaries"] = solve["summaries"] | {
        "rna": editor.find_event("shard", "receive", "Solve", round=1)["summaries"]["rna"]
    }


def relay_scores_of_previous_round(editor):
    steps = [event for event in editor.history.list_events("site", "receive", "Step") if event["run"] == editor.run_id]
    steps = [step for step in steps if step["node"] == editor.site and step["step"] > 0]
    stale = next(
        step
        for step in steps
        if step["partner_arrays"] != steps[-1]["partner_arrays"] and step["round"] < steps[-1]["round"]
    )
    steps[-1]["partner_arrays"] = stale["partner_arrays"]


def repeat_committed_round(editor):
    for request in editor.list_events("server", "send", "Open"):
        request["records"] = [request["records"][0] | {"rounds": 2, "version": OTHER_DIGEST}]


def acknowledge_after_cancellation(editor):
    reply = editor.find_event("site", "send", "Opened")
    reply["records"] = [reply["records"][0] | {"is_cancel_requested": True}]
    editor.history.outcomes[editor.run_id]["state"] = "cancelled"


def report_running_without_site(editor):
    reply = editor.find_event("client", "reply", state="succeeded")
    start_time = max(event["time"] for process in editor.processes for event in process.events) + 10
    fault = {"kind": "stop", "role": "site", "target": editor.site, "start_time": start_time}
    editor.append_event(editor.history.faults[0], **fault, end_time=start_time + 60)
    editor.append_event(reply, state="running", start_time=start_time + 30, time=start_time + 30)


def report_running_after_clock_step(editor):
    """A clock step excuses only its own duration."""
    report_running_without_site(editor)
    reply = editor.get_process(editor.find_event("client", "reply", state="succeeded")).events[-1]
    editor.append_event(reply, event="clock-step", time=reply["time"] - 1, seconds=2.0)


def confirm_before_any_site(editor):
    confirmation = editor.find_event("server", "confirm")
    events = editor.get_process(confirmation).events
    events.remove(confirmation)
    stored = editor.find_event("server", "store-request", node=confirmation["node"])
    events[:0] = [stored, confirmation]


def succeed_after_cancellation(editor):
    status = editor.find_event("client", "status", operation="submit")
    editor.append_event(status, operation="cancel", state="queued", time=status["time"] - 1)


def lose_release_with_intact_mirror(editor):
    editor.append_event(editor.find_event("collector", "export"), event="release-loss", site="shard-1")


def lose_release_after_removal_at_receiver(editor):
    """Only the sender's removal prevents the repetition of a release."""
    editor.append_event(editor.find_outcome(), **LOST_RELEASE, time=editor.history.faults[0]["time"])
    editor.append_removal(name=editor.run_id, files=[])
    for export in editor.list_events("collector", "export"):
        export["has_lost_releases"] = True


def wait_for_frozen_volume(role, reason):
    def change_record(editor):
        template = editor.find_event(role, "receive", "Opened" if role == "server" else "Open")
        editor.append_fault("frozen-volume", role, template["node"])
        editor.append_event(template, event="blocked", time=LATE_TIME + 1)
        editor.append_stalled_status(owner=template["node"], reason=reason)

    return change_record


def wait_for_hung_solve(editor):
    request = editor.find_event("server", "send", "Solve")
    editor.append_fault("hung-solver", "shard", request["peer"])
    editor.append_event(request, time=LATE_TIME + 1, call=0)
    editor.append_stalled_status()


def repeat_solve_on_failing_shard(editor):
    request = editor.find_event("server", "send", "Solve")
    template = editor.history.list_processes("server")[-1].events[0]
    request = template | {name: request[name] for name in ("event", "type", "peer", "run", "round")}
    (other_shard,) = editor.history.shard_names - {request["peer"]}
    editor.append_fault("out-of-memory", "shard", request["peer"])
    editor.append_event(template, event="connect", peer=other_shard, time=LATE_TIME - 5)
    for _ in range(3):
        editor.append_event(template, **request | {"time": LATE_TIME + 1, "call": 0})


def send_array(data_type, shape):
    return lambda editor: editor.find_event("site", "send", "StepOutput").update(shapes=[[data_type, shape]])


def remove_audit_entries(editor):
    for process in editor.processes:
        process.events = [e for e in process.events if e["event"] != "audit" or e["key"][1:3] != [editor.run_id, 1]]


def change_audited_message(message_type, **fields):
    return lambda editor: editor.history.list_events("site", "send", message_type)[0].update(fields)


def remove_terminal_statuses(editor):
    for status in editor.history.statuses:
        if status["run"] == editor.run_id:
            status["state"] = "paused"
    for event in editor.history.list_events("client", "list") + editor.history.list_events("client", "final-list"):
        event["statuses"] = []


def append_injector_event(event, **fields):
    return lambda editor: editor.append_event(editor.history.faults[0], event=event, site="shard-1", text="", **fields)


def list_removed_run(editor):
    editor.append_event(editor.find_outcome(), operation="remove", time=editor.find_outcome()["time"])


def drop_notice(editor):
    append_statuses(editor, {"has_notice": True}, {})


def append_statuses(editor, *changes):
    """Append a changed copy of the outcome for each of `changes`, one a second."""
    for index, fields in enumerate(changes):
        editor.append_event(editor.find_outcome(), start_time=LATE_TIME + index, time=LATE_TIME + index, **fields)


def plan_superseded_dataset(editor):
    append_statuses(editor, *({"event": "dataset-digests", "job": [], "digests": [digest]} for digest in "aba"))


def edit_filter_before_run(editor):
    fields = {"site": editor.site, "dataset": editor.history.plans[editor.run_id]["job"][-2], "start_time": 0}
    editor.append_event(editor.history.faults[0], event="filter-edit", **fields)


def report_loss_of_other_result(editor):
    """A fault's damage excuses only the files that it has destroyed."""
    fields = {"site": "shard-1", "start_time": 0, "versions": {"1" * 24: 0}}
    fields |= {"damaged_names": [], "single_copy_names": []}
    editor.append_event(editor.history.faults[0], kind="corrupt-files", target="shard-1", start_time=0)
    editor.append_event(editor.history.faults[0], event="loss", **fields)
    losses = [f"results/{digit * 24}" for digit in "12"]
    fields["text"] = format_backup_error(*losses)
    editor.append_event(editor.history.faults[0], event="command", name="backup", code=1, losses=losses, **fields)


def wait_for_steward_before_any_fault(editor):
    time = min(fault["start_time"] for fault in editor.history.faults)
    editor.append_event(
        editor.history.faults[0], event="steward-confirmation", site=editor.site, start_time=time, time=time
    )


def confirm_with_one_server_and_one_site(editor):
    for role, node in (("server", "server-1"), ("site", editor.site)):
        editor.remove_events(role, "store-request", node=node)


def drop_cancellation(editor):
    editor.append_event(editor.find_outcome(), operation="cancel")
    editor.append_stalled_status()


def send_after_withdrawal(message_type):
    def change_record(editor):
        history = editor.history
        outputs = history.list_events("site", "send", "StepOutput")
        output = next(e for e in outputs if history.find_dataset_event("withdrawal", e["run"], e["node"]))
        editor.append_event(output, type=message_type, time=LATE_TIME)

    return change_record


def export_withdrawn_donor(editor):
    history = editor.history
    export = next(e for e in history.exports if history.find_dataset_event("withdrawal", e["run"], e["site"]))
    editor.append_event(export, has_first_donor=True, is_final=True, start_time=LATE_TIME, time=LATE_TIME)


def change_exports(event, **fields):
    """Append changed final exports of the runs whose dataset has the injector's `event`, which may have none."""

    def change_record(editor):
        for export in list(editor.history.exports):
            if editor.history.was_dataset_changed(event, export["run"]):
                editor.append_event(export, **fields, is_final=True, start_time=LATE_TIME, time=LATE_TIME)

    return change_record


def replace_server_without_copying(editor):
    servers = [min(editor.history.final_memberships[0]["servers"]), "server-9"]
    fields = {"version": 1, "servers": servers, "previous_servers": [], "lost_servers": []}
    fields["time"] = min(fault["start_time"] for fault in editor.history.faults) - 0.1
    template, previous_servers = editor.find_event("server", "confirm"), editor.history.final_memberships[0]["servers"]
    editor.append_event(template, event="membership", **fields | {"previous_servers": previous_servers})
    editor.append_event(template, event="membership", **fields | {"version": 2})


def miss_membership_without_fault(editor):
    fields = {"version": 1, "servers": ["server-1"], "previous_servers": [], "time": LATE_TIME}
    editor.append_event(editor.find_event("server", "confirm"), event="membership", **fields)
    editor.append_event(editor.history.faults[0], event="membership-copy", site=editor.site, **fields | {"version": 0})


DOCTORED_RECORDS = [
    (withdrawals.check_restored_sites_use_complete_servers, wait_for_steward_before_any_fault),
    (answers.check_round_counts_never_decrease, lambda d: append_statuses(d, {"rounds": 99}, {"rounds": 98})),
    (answers.check_plans_never_return_to_a_superseded_dataset, plan_superseded_dataset),
    (outcomes.check_edited_filters_are_refused, edit_filter_before_run),
    (storage.check_backups_are_written_and_restored, report_loss_of_other_result),
    (
        commits.check_results_and_releases_are_flushed,
        lambda d: d.history.list_events("site", "file-confirmation")[0].update(unflushed_copies=["results/0"]),
    ),
    (copies.check_requests_are_confirmed_by_a_quorum, confirm_with_one_server_and_one_site),
    (copies.check_requests_are_confirmed_by_a_quorum, lambda d: d.remove_events("site", "store-request")),
    (copies.check_requests_are_confirmed_by_a_quorum, lambda d: d.remove_events("server", "store-request")),
    (copies.check_changes_of_servers_keep_every_copy, replace_server_without_copying),
    (copies.check_sites_learn_memberships_from_their_servers, miss_membership_without_fault),
    (copies.check_only_holders_store_a_run, lambda d: d.find_event("server", "store-request").update(node="server-9")),
    (
        answers.check_lists_are_complete,
        lambda d: d.append_event(d.find_outcome(), event="list", oldest_time=0, statuses=[]),
    ),
    (answers.check_lists_are_complete, list_removed_run),
    (answers.check_statuses_keep_cancellations_and_notices, drop_notice),
    (answers.check_statuses_keep_cancellations_and_notices, drop_cancellation),
    (withdrawals.check_stewards_confirm_only_after_the_loss_of_a_quorum, append_injector_event("steward-confirmation")),
    (withdrawals.check_withdrawals_succeed, append_injector_event("withdrawal", code=2, is_complete=False)),
    (withdrawals.check_withdrawn_datasets_send_nothing, send_after_withdrawal("StepOutput")),
    (withdrawals.check_withdrawn_datasets_send_nothing, send_after_withdrawal("Release")),
    (withdrawals.check_withdrawn_donors_are_not_exported, export_withdrawn_donor),
    (
        exports.check_exports_equal_their_references,
        change_exports("withdrawal", digests={"other donors": OTHER_DIGEST}),
    ),
    (
        exports.check_corrected_labels_replace_earlier_ones,
        change_exports("label-correction", has_corrected_labels=False),
    ),
    (storage.check_single_copies_are_repaired, append_injector_event("repair", unrepaired_files=["results/0"])),
    (storage.check_damage_is_reported, append_injector_event("damage-report", is_reported=False)),
    (storage.check_backups_are_written_and_restored, append_injector_event("command", name="backup", code=2)),
    (storage.check_backups_are_written_and_restored, append_injector_event("command", name="restore", code=2)),
    (
        commits.check_commits_are_acknowledged,
        lambda d: d.remove_events("site", "send", "Accepted", round=1, node=d.site),
    ),
    (commits.check_commits_are_acknowledged, lambda d: d.find_event("site", "send", "Accepted").update(time=4e9)),
    (
        commits.check_servers_commit_after_both_acknowledgements,
        lambda d: d.remove_events("server", "receive", "Accepted", round=1, peer=d.site),
    ),
    (
        commits.check_each_round_has_one_version,
        lambda d: d.find_event("site", "send", "Accepted").update(version=OTHER_DIGEST),
    ),
    (commits.check_servers_store_commits_before_using_them, remove_ledger_writes),
    (
        commits.check_checkpoints_are_flushed,
        lambda d: d.find_event("site", "send", "Accepted").update(is_durable=False),
    ),
    (
        commits.check_ledgers_are_flushed,
        lambda d: d.history.list_events("server", "ledger-setting")[0].update(synchronous=1),
    ),
    (
        commits.check_logged_records_are_flushed,
        lambda d: d.append_event(d.find_event("site", "send", "Accepted"), event="unflushed-record", copy_count=1),
    ),
    (commits.check_announced_records_survive_restarts, restart_without_records),
    (
        commits.check_results_come_from_the_last_commit,
        lambda d: d.remove_events("site", "receive", "Finish"),
    ),
    (
        commits.check_exports_come_from_succeeded_runs,
        lambda d: d.find_event("collector", "export").update(version=OTHER_DIGEST),
    ),
    (rounds.check_solves_use_one_round, solve_summary_of_previous_round),
    (rounds.check_solves_use_one_round, lambda d: d.remove_events("site", "send", "Accepted", round=1, node=d.site)),
    (rounds.check_sites_get_scores_of_their_round, relay_scores_of_previous_round),
    (
        rounds.check_sites_get_scores_of_their_round,
        lambda d: d.append_event(d.find_event("site", "send", "StepOutput"), arrays=OTHER_DIGEST),
    ),
    (
        rounds.check_sites_hold_parts_of_one_solution,
        lambda d: d.find_event("site", "receive", "Accept").update(assignment=OTHER_DIGEST),
    ),
    (
        rounds.check_sites_hold_parts_of_one_solution,
        lambda d: d.append_event(d.find_event("shard", "send", "Solved"), report=OTHER_DIGEST),
    ),
    (
        outcomes.check_runs_equal_their_references,
        lambda d: d.history.outcomes[d.repeated_run_id].update(version=OTHER_DIGEST),
    ),
    (
        outcomes.check_runs_equal_their_references,
        lambda d: d.history.outcomes[d.repeated_run_id].update(state="failed"),
    ),
    (
        outcomes.check_runs_equal_their_references,
        lambda d: d.find_event("site", "send", "Accepted", run=d.repeated_run_id).update(version=OTHER_DIGEST),
    ),
    (
        exports.check_exports_equal_their_references,
        lambda d: d.find_event("collector", "export", is_final=True).update(digests={"matching": OTHER_DIGEST}),
    ),
    (exports.check_every_result_is_exported, lambda d: d.remove_events("collector", "export", is_final=True)),
    (exports.check_releases_are_delivered_and_kept, lambda d: d.append_event(d.find_outcome(), **LOST_RELEASE, time=0)),
    (exports.check_releases_are_delivered_and_kept, lambda d: d.append_event(d.find_outcome(), **PENDING_RELEASE)),
    (exports.check_releases_are_delivered_and_kept, lose_release_with_intact_mirror),
    (exports.check_releases_are_delivered_and_kept, lose_release_after_removal_at_receiver),
    (exports.check_removals_are_complete, lambda d: d.append_removal(name="0" * 24, files=["data/results/0"])),
    (exports.check_removals_are_complete, lambda d: d.append_removal(name=d.run_id, files=[])),
    (exports.check_no_unlisted_files_remain, lambda d: d.history.inventories[d.site].update(listed=[])),
    (exports.check_no_unlisted_files_remain, lambda d: d.history.inventories[d.site].update(temporary_files=[".a"])),
    (exports.check_no_unlisted_files_remain, lambda d: d.find_event("collector", "export").update(other_files=[".a"])),
    (privacy.check_audit_logs_list_every_removal, lambda d: d.append_removal(name=d.run_id, files=[])),
    (
        outcomes.check_servers_agree_in_the_end,
        lambda d: d.history.list_events("client", "final-list")[0].update(statuses=[]),
    ),
    (requests.check_confirmed_requests_have_two_copies, lambda d: d.remove_events("server", "store-request")),
    (requests.check_confirmed_requests_have_two_copies, confirm_before_any_site),
    (requests.check_confirmed_cancellations_have_two_copies, succeed_after_cancellation),
    (requests.check_cancellations_take_effect, succeed_after_cancellation),
    (stalls.check_frozen_volumes_stall_no_run, wait_for_frozen_volume("server", reason=None)),
    (stalls.check_frozen_volumes_stall_no_run, wait_for_frozen_volume("site", reason="shard-1 is slow")),
    (stalls.check_hung_solves_move, wait_for_hung_solve),
    (stalls.check_failing_shards_are_avoided, repeat_solve_on_failing_shard),
    (stalls.check_pauses_name_a_node, lambda d: d.find_outcome().update(state="paused", reason="server: an error")),
    (outcomes.check_runs_resume_from_the_last_commit, repeat_committed_round),
    (outcomes.check_every_run_ends, remove_terminal_statuses),
    (outcomes.check_outcomes_never_change, lambda d: d.append_event(d.find_outcome(), state="cancelled")),
    (answers.check_answers_are_current, lambda d: d.append_event(d.find_outcome(), state="running", start_time=4e9)),
    (
        answers.check_answers_are_current,
        lambda d: d.append_event(d.find_outcome(), event="error", type="NotFoundError", text="the run is unknown"),
    ),
    (requests.check_cancellations_stop_the_work, acknowledge_after_cancellation),
    (outcomes.check_processes_keep_running, lambda d: d.append_event(d.history.faults[0], event="exit", code=1)),
    (
        outcomes.check_processes_keep_running,
        lambda d: d.append_event(d.find_event("collector", "export"), event="export-crash", text="ValueError()"),
    ),
    (stalls.check_absent_sites_pause_their_runs, report_running_without_site),
    (stalls.check_absent_sites_pause_their_runs, report_running_after_clock_step),
    (privacy.check_sites_send_only_aggregates, send_array("<i4", [4000])),
    (privacy.check_sites_send_only_aggregates, send_array("<i2", [16, 3000])),
    (privacy.check_sites_send_only_aggregates, send_array("<f4", [400, 16])),
    (privacy.check_sites_send_only_aggregates, lambda d: d.find_event("site", "send").update(identifiers=["cells"])),
    (privacy.check_audit_logs_list_every_message, remove_audit_entries),
    (privacy.check_audit_logs_list_every_message, change_audited_message("StepOutput", audit_copies=1)),
    (privacy.check_audit_logs_list_every_message, change_audited_message("Catalog", audit_id=OTHER_DIGEST)),
    (privacy.check_audit_logs_list_every_message, change_audited_message("Release", audit_id="other")),
    (
        privacy.check_only_participants_hear_of_a_run,
        lambda d: d.append_event(d.find_event("site", "receive", "Step"), node="other"),
    ),
]


@pytest.mark.parametrize(("delay_seconds", "violation_count"), [(-5, 1), (5, 0)])
def test_only_earlier_losses_of_servers_justify_a_confirmation(record, delay_seconds, violation_count):
    editor, confirmation_time = RecordEditor(record), LATE_TIME + delay_seconds
    template, times = editor.history.faults[0], {"start_time": LATE_TIME - 20, "end_time": LATE_TIME - 10}
    editor.append_event(template, kind="restored-disk-and-mirror", role="site", target=editor.site, **times)
    for server in ("server-1", "server-2"):
        editor.append_fault("replaced-lost-server", "server", server)
    times = {"start_time": confirmation_time, "time": confirmation_time}
    editor.append_event(template, event="steward-confirmation", site=editor.site, **times)
    violations = withdrawals.check_stewards_confirm_only_after_the_loss_of_a_quorum(History(editor.processes))
    assert len(list(violations)) == violation_count


@pytest.mark.parametrize(
    ("code", "error", "violation_count"),
    [(3, "{}", 0), (0, "{}", 1), (2, "{}", 1), (3, "the disk is full", 1), (3, "{}; the disk is full", 1)],
)
def test_only_an_unconfirmed_withdrawal_exits_with_3(record, code, error, violation_count):
    editor = RecordEditor(record)
    message = describe_unconfirmed_erasure("withdrawal", is_sent=True)
    fields = {"code": code, "text": f"error: {error.format(message)}\n", "is_complete": True}
    editor.append_event(editor.history.faults[0], event="withdrawal", site=editor.site, **fields)
    assert len(list(withdrawals.check_withdrawals_succeed(History(editor.processes)))) == violation_count


@pytest.mark.parametrize(
    ("kind", "command", "violation_count"),
    [
        ("corrupt-files", "backup", 0),
        ("corrupt-files", "restore", 1),
        *((kind, "backup", 1) for kind in ("kill", "power-loss", "empty-disk", "empty-mirror", "restored-disk")),
    ],
)
def test_only_a_fault_of_both_copies_excuses_a_failed_backup(record, kind, command, violation_count):
    editor, name = RecordEditor(record), "1" * 24
    template = editor.history.faults[0]
    editor.append_event(template, kind=kind, target="shard-1", start_time=0)
    fields = {"versions": {name: 0}, "damaged_names": [], "single_copy_names": []}
    editor.append_event(template, event="loss", site="shard-1", start_time=0, **fields)
    losses = [f"results/{name}"] * (command == "backup")
    text = format_backup_error(f"results/{name}")
    editor.append_event(template, event="command", site="shard-1", name=command, code=1, text=text, losses=losses)
    assert len(list(storage.check_backups_are_written_and_restored(History(editor.processes)))) == violation_count


def test_every_check_has_a_doctored_record():
    assert {check for check, _ in DOCTORED_RECORDS} == set(CHECKS)


@pytest.mark.parametrize(("check", "change_record"), DOCTORED_RECORDS, ids=lambda function: function.__name__)
def test_check_fails_on_a_doctored_record(record, check, change_record):
    editor = RecordEditor(record)
    assert not list(check(editor.history))
    change_record(editor)
    assert list(check(History(editor.processes)))
