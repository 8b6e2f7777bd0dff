"""A site reports and repairs the loss of one copy, and a node's backup can be written and restored."""

import re

_BACKUP_LOSSES = re.compile(r"the backup has no intact copy of (.*?)(?: and [0-9,]+ more)?; keep the earlier backups")
_RUN_ID_OR_DIGEST = re.compile("[0-9a-f]{24,}")


def check_single_copies_are_repaired(history):
    for event in history.list_events("injector", "repair"):
        if event["unrepaired_files"]:
            yield f"{event['site']} did not repair {event['unrepaired_files']} from their other copies"


def check_damage_is_reported(history):
    for event in history.list_events("injector", "damage-report"):
        if not event["is_reported"]:
            yield f"`fedmatch check` at {event['site']} reported no damaged copy: {event['text']}"


def _names_only_destroyed_files(history, command):
    if command["name"] != "backup" or not (match := _BACKUP_LOSSES.search(command["text"])):
        return False
    lost_names = {name.partition("/")[0] for name in history.list_lost_names(command["site"], command["time"])}
    return all(lost_names.intersection(_RUN_ID_OR_DIGEST.findall(loss)) for loss in match[1].split(", "))


def check_backups_are_written_and_restored(history):
    """`fedmatch backup` may fail only to report files of which a fault has destroyed both copies."""
    for event in history.list_events("injector", "command"):
        if event["code"] and event["name"] in ("backup", "restore") and not _names_only_destroyed_files(history, event):
            yield f"`fedmatch {event['name']}` of {event['site']} exited with code {event['code']}: {event['text']}"
