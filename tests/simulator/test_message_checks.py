"""Checks of single messages, whose removal random schedules miss because a later check also prevents the commit."""

import pytest
from msgspec.structs import replace

from fedmatch.protocol import driver, messages, participant
from tests.simulator.method import ViolationError, require
from tests.simulator.scenarios import drive_until, get_record, submit_run
from tests.simulator.test_mutations import mutate_function

OTHER_DIGEST = "0" * 64


def require_no_commit(simulation, reply_type, alter_reply):
    simulation.exchange_reply = lambda *call: alter_reply(call[-1]) if isinstance(call[-1], reply_type) else call[-1]
    drive_until(server := simulation.servers[0])
    require(not get_record(server).commits, "a round was committed with a foreign %s", reply_type.__name__)


def reply_for_another_parent_version(simulation, checker):
    def alter_reply(reply):
        position = replace(reply.next_output.position, parent_version=OTHER_DIGEST)
        return replace(reply, next_output=replace(reply.next_output, position=position))

    require_no_commit(simulation, messages.Opened, alter_reply)


def solve_other_summaries(simulation, checker):
    def alter_reply(reply):
        return replace(reply, summary_digests=reply.summary_digests | {"rna": OTHER_DIGEST})

    require_no_commit(simulation, messages.Solved, alter_reply)


def repeat_a_step_with_another_input(simulation, checker):
    def list_second_steps():
        steps = (item for item in simulation.sent_requests if isinstance(item[-1], messages.Step))
        return [item for item in steps if item[-1].position.step_index == 1]

    drive_until(server := simulation.servers[0], list_second_steps)
    site, run_id, step = list_second_steps()[0]
    link = server.links[site.name]
    assert isinstance(site.handle_message(link, step, run_id), messages.StepOutput)
    reply = site.handle_message(link, replace(step, partner_arrays=step.partner_arrays + b"\0"), run_id)
    require(isinstance(reply, messages.Rejected), "the site has answered with its output for another input")


# The schedule, and the mutation: a function, a fragment of its source and the replacement.
CASES = [
    (
        reply_for_another_parent_version,
        driver._check_position,
        "received != expected",
        "replace(received, parent_version=expected.parent_version) != expected",
    ),
    (solve_other_summaries, driver._solve_round, "if solved.summary_digests", "if False and solved.summary_digests"),
    (
        repeat_a_step_with_another_input,
        participant.Participant._compute_step,
        "if current.input",
        "if True or current.input",
    ),
]


@pytest.mark.parametrize("case", CASES, ids=lambda case: case[0].__name__)
def test_schedule_needs_its_check(case, monkeypatch):
    schedule, *mutation = case
    with submit_run() as arguments:
        schedule(*arguments)
    mutate_function(monkeypatch, *mutation)
    with pytest.raises(ViolationError), submit_run() as arguments:
        schedule(*arguments)
