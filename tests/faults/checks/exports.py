"""A site exports what an uninterrupted run gives, with every delivered release, and keeps nothing that was removed."""

import math


def check_exports_equal_their_references(history):
    references = {}
    for export in sorted(history.exports, key=lambda export: export["time"]):
        references.setdefault((export["run"], export["site"]), export["digests"])
    for export in history.exports:
        expected = references.get((history.get_reference(export["run"]), export["site"]), {})
        for kind, digest in export["digests"].items():
            if digest != expected.get(kind):
                yield f"run {export['run']} at {export['site']} differs from its reference in the {kind}"


def check_every_result_is_exported(history):
    """A lost result may stay lost only if the partner has removed the run, and the export must then say so at once."""
    exported = {(export["run"], export["site"]) for export in history.exports if export["is_final"]}
    for run_id in history.outcomes:
        for site in history.get_sites(run_id) if history.get_final_outcome(run_id)["state"] == "succeeded" else ():
            is_damaged = history.was_disk_damaged(site, history.plans[run_id]["time"], math.inf)
            is_unrecoverable = is_damaged and history.is_removed_at(run_id, history.get_partner(run_id, site))
            if not ((run_id, site) in exported or history.is_removed_at(run_id, site) or is_unrecoverable):
                yield f"{site} exported no result of the succeeded run {run_id}"
    for event in history.list_events("collector", "export-timeout"):
        yield f"{event['site']} did not catch up with run {event['run']}: {event['text']}"


def check_releases_are_delivered_and_kept(history):
    """An export has every release that was delivered before it began.

    Only a site that has lost both disks may need time, or a repeated request, which fails if the sender has removed the
    run.
    """
    for loss in history.list_events("collector", "release-loss"):
        if not history.list_faults(loss["site"], history.plans[loss["run"]]["time"], math.inf, "disk-and-mirror"):
            yield f"{loss['site']} lost a release of run {loss['run']}, although it kept its mirror"
    for release in history.list_events("client", "release") + history.list_events("collector", "release"):
        run_id, kind = release["run"], release["kind"]
        receiver, sender = history.get_sites(run_id)
        if release["state"] != "delivered":
            if run_id not in history.removals and not history.was_rolled_back(run_id):
                yield f"the release of {kind} for run {run_id} ended as {release['state']}: {release['text']}"
            continue
        for export in history.exports:
            is_later = (export["run"], export["site"]) == (run_id, receiver) and export["start_time"] > release["time"]
            if is_later and kind not in export["digests"]:
                is_catching_up = history.list_faults(receiver, release["time"], export["time"], "disk-and-mirror")
                is_reported = export.get("has_lost_releases") and history.is_removed_at(run_id, sender)
                if not is_reported and (export["is_final"] or not is_catching_up):
                    yield f"{receiver} exported run {run_id} without the {kind} that had been delivered"


def check_removals_are_complete(history):
    for removal in history.list_events("injector", "removal"):
        site, name = removal["site"], removal["name"]
        if removal["is_complete"] and removal["files"]:
            yield f"{site} reported the removal of {name}, but kept {removal['files']}"
        if removal["is_complete"] and name in history.inventories[site]["listed"]:
            yield f"{site} lists {name} again after its removal"
    for export in history.exports:
        run_id, site = export["run"], export["site"]
        removal = history.removals.get(run_id, {}).get(site)
        is_after_removal = removal and removal["is_complete"] and removal["time"] < export["start_time"]
        if is_after_removal or (export["is_final"] and history.is_removed_at(run_id, site)):
            yield f"{site} exported the removed run {run_id}"


def check_no_unlisted_files_remain(history):
    """Every run and dataset with a file on a site's disks is listed, so that its steward can remove it."""
    for site, inventory in history.inventories.items():
        for name, path in inventory["stored"].items():
            if name not in inventory["listed"] or history.is_removed_by_researcher(name):
                yield f"{site} holds {path} of a removed or unlisted run or dataset"
        yield from (f"{site} holds the temporary file {path}" for path in inventory["temporary_files"])
    for export in history.exports:
        if export.get("other_files"):
            yield f"a killed export of run {export['run']} at {export['site']} left {export['other_files']}"
