"""A site exports what an uninterrupted run gives, with every delivered release, and keeps nothing that was removed."""

import math

from tests.faults.history import RECOVERY_SECONDS


def check_exports_equal_their_references(history):
    references = {}
    for export in sorted(history.exports, key=lambda export: export["time"]):
        references.setdefault((export["run"], export["site"]), export["digests"])
    for export in history.exports:
        expected = references.get((history.get_reference(export["run"]), export["site"]), {})
        withdrawal = history.find_dataset_event("withdrawal", export["run"], export["site"])
        is_erased = withdrawal and withdrawal["start_time"] < export["time"] and not export["has_first_donor"]
        for kind, digest in export["digests"].items():
            if digest != expected.get(kind) and not (is_erased and kind == "matching"):
                yield f"run {export['run']} at {export['site']} differs from its reference in the {kind}"


def _list_removing_sites(history, run_id, time):
    """Return the sites whose stewards have removed the run with a command that began before `time`."""
    removals = (e for e in history.list_events("injector", "removal") if e["name"] == run_id and e["start_time"] < time)
    return [removal["site"] for removal in removals if history.is_removed_at(run_id, removal["site"])]


def _describe_final_losses(history, run_id, site, time=math.inf):
    """Yield the result or dataset whose two copies a fault has destroyed, if an erasure forbids computing it again."""
    lost_names, withdrawal = history.list_lost_names(site, time), history.find_dataset_event("withdrawal", run_id, site)
    digest = history.plans[run_id]["digests"][history.get_sites(run_id).index(site)]
    if withdrawal and withdrawal["start_time"] < time and digest in lost_names:
        yield f"both copies of dataset {withdrawal['dataset']} "
    is_removed = history.get_partner(run_id, site) in _list_removing_sites(history, run_id, time)
    if run_id in lost_names and (is_removed or history.was_dataset_changed("withdrawal", run_id, time)):
        yield f"both copies of the result of run {run_id} "


def check_every_result_is_exported(history):
    """The export of a result that cannot be recovered must end with a final error."""
    exported = {(export["run"], export["site"]) for export in history.exports if export["is_final"]}
    refusals = {(e["run"], e["site"]): e["text"] for e in history.list_events("collector", "export-refusal")}
    for run_id, outcome in history.outcomes.items():
        for site in history.get_sites(run_id) if outcome["state"] == "succeeded" else ():
            key = run_id, site
            if key in exported or history.is_removed_at(*key):
                continue
            if not any(loss in refusals.get(key, "") for loss in _describe_final_losses(history, *key)):
                yield f"{site} exported no result of the succeeded run {run_id}: {refusals.get(key)}"
    for event in history.list_events("collector", "export-timeout"):
        yield f"{event['site']} did not catch up with run {event['run']}: {event['text']}"


def _describe_erasures(history, release):
    """Yield the refusals that erasures before the end of `release` cause. A receiver's withdrawal needs a loss too."""
    run_id, sender = release["run"], history.get_sites(release["run"])[1]
    for site in _list_removing_sites(history, run_id, release["time"]):
        yield f"site {site}: run {run_id} has been removed"
    withdrawal = history.find_dataset_event("withdrawal", run_id, sender)
    if withdrawal and withdrawal["start_time"] < release["time"]:
        yield f"site {sender}: a donor has been withdrawn from dataset {withdrawal['dataset']};"
        yield f"site {sender}: the dataset has been removed, or a donor has been withdrawn from it"
    yield from (f"site {sender}: {loss}" for loss in _describe_final_losses(history, run_id, sender, release["time"]))


def _is_release_prevented(history, release):
    """A refusal must name an erasure that has occurred. A scenario's time may expire while a fault delays it."""
    if release["state"] == "pending":
        nodes = {*history.get_sites(release["run"]), *(process.node for process in history.list_processes("server"))}
        period = release["start_time"], release["time"]
        is_delayed = not all(history.was_undisturbed(node, *period) for node in nodes)
        return release["node"] == "injector" and (is_delayed or period[1] - period[0] < RECOVERY_SECONDS)
    return release["text"].startswith(tuple(_describe_erasures(history, release)))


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
        if release["state"] != "delivered" and not _is_release_prevented(history, release):
            yield f"the release of {kind} for run {run_id} ended as {release['state']}: {release['text']}"
        for export in _list_later_exports(history, release):
            is_reported = export.get("has_lost_releases") and history.is_removed_at(run_id, sender)
            if kind not in export["digests"] and not is_reported:
                yield f"{receiver} exported run {run_id} without the {kind} that had been delivered"


def _list_later_exports(history, release):
    """Return the exports that must have `release`."""
    key = release["run"], history.get_sites(release["run"])[0]
    exports = (export for export in history.exports if (export["run"], export["site"]) == key)
    return [e for e in exports if release["state"] == "delivered" and e["start_time"] > release["time"]]


def check_corrected_labels_replace_earlier_ones(history):
    for release in history.list_events("client", "release") + history.list_events("collector", "release"):
        is_corrected = history.was_dataset_changed("label-correction", release["run"], release["start_time"])
        for export in _list_later_exports(history, release) if is_corrected else ():
            if not export["has_corrected_labels"]:
                yield f"{export['site']} exported run {export['run']} without the corrected labels"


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
