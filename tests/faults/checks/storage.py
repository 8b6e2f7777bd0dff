"""A site reports and repairs the loss of one copy, and a node's backup can be written and restored."""

import re

from fedmatch.deploy.backup_format import format_names

_LOST_FILE = re.compile(r"(?:results|releases)/(\S+)|datasets/([0-9a-f]+)/\S+")
_INCOMPLETE_RUN_PREFIX = "the result or a release of run "


def check_single_copies_are_repaired(history):
    for event in history.list_events("injector", "repair"):
        if event["unrepaired_files"]:
            yield f"{event['site']} did not repair {event['unrepaired_files']} from their other copies"


def check_damage_is_reported(history):
    for event in history.list_events("injector", "damage-report"):
        if not event["is_reported"]:
            yield f"`fedmatch check` at {event['site']} reported no damaged copy: {event['text']}"


def _names_destroyed_file(loss, lost_names):
    if match := _LOST_FILE.fullmatch(loss):
        return (match[1] or match[2]) in lost_names
    return any(loss == _INCOMPLETE_RUN_PREFIX + name.partition("/")[0] for name in lost_names)


def _has_expected_exit(event):
    """The exit code is 0, or 1 with an error that names the backup's `losses`. An `OSError` also exits with 1."""
    if not (losses := event.get("losses")):
        return event["code"] == 0
    error = f"the backup has no intact copy of {format_names(losses)}; keep the earlier backups"
    return event["code"] == 1 and event["text"].rstrip().endswith(error)


def check_backups_are_written_and_restored(history):
    """`fedmatch backup` may fail only to report files of which a fault has destroyed both copies."""
    for event in history.list_events("injector", "command"):
        site, losses = event["site"], event.get("losses", ())
        if event["name"] in ("backup", "restore") and not _has_expected_exit(event):
            yield f"`fedmatch {event['name']}` of {site} exited with code {event['code']}: {event['text']}"
        lost_names = history.list_lost_names(site, event["time"]) if losses else ()
        for loss in losses:
            if not _names_destroyed_file(loss, lost_names):
                yield f"the backup of {site} lacks {loss}, although no fault has destroyed both copies"
