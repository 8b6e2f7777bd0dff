"""A site reports and repairs the loss of one copy, and a node's backup can be written and restored."""

import math

from tests.faults.history import LOSS_OF_BOTH_COPIES


def check_single_copies_are_repaired(history):
    for event in history.list_events("injector", "repair"):
        if event["unrepaired_files"]:
            yield f"{event['site']} did not repair {event['unrepaired_files']} from their other copies"


def check_damage_is_reported(history):
    for event in history.list_events("injector", "damage-report"):
        if not event["is_reported"]:
            yield f"`fedmatch check` at {event['site']} reported no damaged copy: {event['text']}"


def check_backups_are_written_and_restored(history):
    """`fedmatch backup` may refuse only data that a fault has damaged."""
    for event in history.list_events("injector", "command"):
        is_damaged = history.list_faults(event["site"], -math.inf, event["time"], LOSS_OF_BOTH_COPIES)
        if event["code"] and (event["name"] == "restore" or (event["name"] == "backup" and not is_damaged)):
            yield f"`fedmatch {event['name']}` of {event['site']} exited with code {event['code']}: {event['text']}"
