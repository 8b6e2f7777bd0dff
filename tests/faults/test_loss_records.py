"""Which losses the injector records, and which failures the checks accept for them."""

from contextlib import contextmanager
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedmatch.site.state.content import read_content, write_copies
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import StoredRelease, create_release_store
from fedmatch.site.storage.runs import RunStorage
from tests.archives.archive import extract_archive
from tests.faults.checks import exports, storage
from tests.faults.history import History
from tests.faults.losses import record_losses
from tests.faults.record import Process
from tests.faults.researcher import Job

RUN_ID, DIGEST, SUCCESSOR_DIGEST = "1" * 24, "a" * 64, "b" * 64
RELEASE_NAME = f"{RUN_ID}/{'c' * 64}"
LOST_RESULT, INCOMPLETE_RUN = f"results/{RUN_ID}", f"the result or a release of run {RUN_ID}"
WITHDRAWAL = {"event": "withdrawal", "dataset": "cells"}
REMOVAL = {"event": "removal", "name": RUN_ID, "is_complete": True}
AT_RECEIVER, AT_THE_END = {"site": "protein"}, {"start_time": 100, "time": 101}
WITHDRAWAL_REFUSAL = "site rna: a donor has been withdrawn from dataset cells; submit a new run"
REMOVAL_REFUSAL = f"site rna: run {RUN_ID} has been removed"
RESULT_ERROR, DATASET_ERROR = (f"both copies of {x} are lost" for x in (f"the result of run {RUN_ID}", "dataset cells"))


def create_history(*steps):
    """Each step is an event of the injector, by default at the site "rna", or a list of simultaneous events."""
    events = []
    for index, step in enumerate(steps):
        fields = {"start_time": index, "end_time": index + 0.5, "time": index + 0.5, "site": "rna", "target": "rna"}
        events += [fields | {"node": "injector"} | event for event in (step if isinstance(step, list) else [step])]
    job = Job("protein", "rna", 0, 0, None, "cells", "cells")
    fields = {"node": "client", "run": RUN_ID, "time": -1}
    events.append(fields | {"event": "plan", "job": job, "is_reference": True, "digests": ["0" * 64, DIGEST]})
    events.append(fields | {"event": "status", "operation": "wait", "state": "succeeded"})
    roles = "injector", "client", "collector", "server"
    starts = ({"node": role, "role": role, "deadline_seconds": 5} for role in roles)
    return History([Process(start, [e for e in events if e["node"] == start["node"]]) for start in starts])


def create_loss(kind, *names, version=0, damaged_names=(), single_copy_names=()):
    loss = {"event": "loss", "versions": dict.fromkeys(names, version), "damaged_names": damaged_names}
    return [{"event": "fault", "kind": kind}, loss | {"single_copy_names": single_copy_names}]


def format_backup_error(*losses):
    cause = f"the backup has no intact copy of {', '.join(losses)}"
    return f"error: the node is damaged, so {cause}; keep the earlier backups\n"


def delay_events(events):
    return [event | AT_THE_END | {"end_time": AT_THE_END["time"]} for event in events]


def create_recovery(name, version=0):
    return {"event": "intact-files", "versions": {name: version}}


@pytest.fixture
def layout(tmp_path):
    return load_layout(extract_archive(tmp_path / "archive", "0.3.0").get_node_directory("protein"))


@contextmanager
def record_events(layout):
    node, events = SimpleNamespace(role="site", name="protein", directory=layout.directory), {}
    writer = SimpleNamespace(write_event=lambda event, **fields: events.update({event: fields}))
    with record_losses(SimpleNamespace(node=node, writer=writer)):
        yield events


@pytest.mark.parametrize("is_written_during_fault", [False, True])
@pytest.mark.parametrize("has_second_copy", [False, True])
def test_only_a_copy_that_was_written_counts_as_damaged(layout, is_written_during_fault, has_second_copy):
    store = RunStorage(layout).result_store
    content, paths = store.get_paths(store.list_names()[0])[0].read_bytes(), store.get_paths(RUN_ID)
    written_paths = paths[: 1 + has_second_copy]
    write_copies([] if is_written_during_fault else written_paths, (content,))
    with record_events(layout) as events:
        write_copies(written_paths if is_written_during_fault else [], (content,))
        write_copies(written_paths[1:], (b"corrupt",))
    assert events["loss"]["damaged_names"] == [RUN_ID] * has_second_copy
    assert events["loss"]["single_copy_names"] == [RUN_ID] * (not has_second_copy)


def test_rollback_of_both_copies_of_a_corrected_release_is_a_loss(layout):
    name = (store := create_release_store(layout)).list_names()[0]
    original = read_content(store.get_paths(name)[0], StoredRelease)
    store.write_file(name, corrected := replace(original, received_at=original.received_at + 1))
    with record_events(layout) as events:
        store.write_file(name, original)
    assert events["loss"]["versions"] == {name: corrected.received_at}


RESULT_LOSS, RELEASE_LOSS = (
    create_loss("corrupt-files", RUN_ID),
    create_loss("old-disk-and-mirror", RELEASE_NAME, version=2),
)
SINGLE_COPY_LOSS = create_loss("corrupt-files", damaged_names=[RUN_ID])
KILL_WITH_SINGLE_COPY = create_loss("kill", damaged_names=[RUN_ID])
LAST_COPY_LOSS = create_loss("corrupt-files", RUN_ID, single_copy_names=[RUN_ID])
DATASET_LOSS = create_loss("empty-disk-and-mirror", DIGEST)
BACKUP = {"event": "command", "name": "backup", "code": 1}


@pytest.mark.parametrize(
    ("steps", "loss", "violation_count"),
    [
        ([RESULT_LOSS], LOST_RESULT, 0),
        ([RESULT_LOSS], INCOMPLETE_RUN, 0),
        ([RESULT_LOSS], f"selections/{RUN_ID}", 1),
        ([RESULT_LOSS, create_recovery(RUN_ID)], LOST_RESULT, 1),
        ([RELEASE_LOSS], LOST_RESULT, 1),
        ([RELEASE_LOSS, create_recovery(RELEASE_NAME, 1)], INCOMPLETE_RUN, 0),
        ([RELEASE_LOSS, create_recovery(RELEASE_NAME, 3)], INCOMPLETE_RUN, 1),
        ([SINGLE_COPY_LOSS, create_loss("empty-disk", RUN_ID)], LOST_RESULT, 0),
        ([SINGLE_COPY_LOSS, create_recovery(RUN_ID), create_loss("empty-disk", RUN_ID)], LOST_RESULT, 1),
        ([create_loss("corrupt-files"), create_loss("empty-disk", RUN_ID)], LOST_RESULT, 1),
        ([create_loss("corrupt-files"), KILL_WITH_SINGLE_COPY, create_loss("empty-disk", RUN_ID)], LOST_RESULT, 1),
        ([LAST_COPY_LOSS], LOST_RESULT, 1),
        ([SINGLE_COPY_LOSS, LAST_COPY_LOSS], LOST_RESULT, 0),
        ([SINGLE_COPY_LOSS, create_loss("kill", RUN_ID, single_copy_names=[RUN_ID])], LOST_RESULT, 1),
        ([create_loss("corrupt-dataset-while-serving", RUN_ID)], LOST_RESULT, 1),
        ([create_loss("corrupt-dataset-while-serving", RELEASE_NAME)], INCOMPLETE_RUN, 1),
        ([create_loss("empty-disk-and-mirror", RUN_ID, single_copy_names=[RUN_ID])], LOST_RESULT, 0),
        ([create_loss("corrupt-dataset-while-serving", DIGEST)], f"datasets/{DIGEST}/manifest.json", 0),
    ],
)
def test_backup_may_lack_only_what_a_fault_has_left_lost(steps, loss, violation_count):
    history = create_history(*steps, BACKUP | {"losses": [loss], "text": format_backup_error(loss)})
    assert len(list(storage.check_backups_are_written_and_restored(history))) == violation_count


@pytest.mark.parametrize("is_site_down", [False, True])
def test_damaged_copy_excuses_a_loss_only_until_its_repair_is_due(is_site_down):
    outage = {"event": "fault", "kind": "kill", "end_time": 50 if is_site_down else 2}
    history = create_history(SINGLE_COPY_LOSS, outage, delay_events(LAST_COPY_LOSS))
    assert history.list_lost_names("rna") == ({RUN_ID} if is_site_down else set())


@pytest.mark.parametrize("text", ["error: [Errno 5] Input/output error\n", format_backup_error("its secret"), ""])
def test_backup_with_excused_losses_must_fail_for_those_losses(text):
    history = create_history(RESULT_LOSS, BACKUP | {"losses": [LOST_RESULT], "text": text})
    assert len(list(storage.check_backups_are_written_and_restored(history))) == 1


@pytest.mark.parametrize(
    ("steps", "text", "violation_count"),
    [
        ([WITHDRAWAL, create_loss("empty-disk-and-mirror", DIGEST)], DATASET_ERROR, 0),
        ([WITHDRAWAL, create_loss("empty-disk-and-mirror", DIGEST)], RESULT_ERROR, 1),
        ([WITHDRAWAL, create_loss("empty-disk-and-mirror", "cells", SUCCESSOR_DIGEST)], DATASET_ERROR, 1),
        ([create_loss("empty-disk-and-mirror", DIGEST), create_recovery(DIGEST), WITHDRAWAL], DATASET_ERROR, 1),
        ([WITHDRAWAL | AT_RECEIVER, create_loss("empty-disk-and-mirror", DIGEST)], DATASET_ERROR, 1),
        ([REMOVAL | AT_RECEIVER, RESULT_LOSS], RESULT_ERROR, 0),
        ([RESULT_LOSS], RESULT_ERROR, 1),
    ],
)
def test_export_may_fail_only_for_a_loss_that_an_erasure_makes_final(steps, text, violation_count):
    refusal = {"node": "collector", "event": "export-refusal", "run": RUN_ID, "text": text}
    history = create_history(*steps, refusal, refusal | AT_RECEIVER | {"event": "export", "is_final": True})
    assert len(list(exports.check_every_result_is_exported(history))) == violation_count


@pytest.mark.parametrize(
    ("steps", "state", "text", "violation_count"),
    [
        ([WITHDRAWAL], "refused", WITHDRAWAL_REFUSAL, 0),
        ([WITHDRAWAL], "refused", "site rna: the source file is unreadable", 1),
        ([WITHDRAWAL], "pending", "it stayed pending", 1),
        ([WITHDRAWAL | AT_RECEIVER], "refused", WITHDRAWAL_REFUSAL, 1),
        ([WITHDRAWAL | AT_RECEIVER], "refused", f"site rna: {RESULT_ERROR}", 1),
        ([WITHDRAWAL | AT_RECEIVER, RESULT_LOSS], "refused", f"site rna: {RESULT_ERROR}", 0),
        ([WITHDRAWAL | AT_RECEIVER | AT_THE_END, RESULT_LOSS], "refused", f"site rna: {RESULT_ERROR}", 1),
        ([WITHDRAWAL | AT_RECEIVER, delay_events(RESULT_LOSS)], "refused", f"site rna: {RESULT_ERROR}", 1),
        ([REMOVAL | AT_RECEIVER, RESULT_LOSS], "refused", f"site rna: {RESULT_ERROR}", 0),
        ([REMOVAL | AT_RECEIVER | AT_THE_END, RESULT_LOSS], "refused", f"site rna: {RESULT_ERROR}", 1),
        ([WITHDRAWAL, DATASET_LOSS], "refused", f"site rna: {DATASET_ERROR}", 0),
        ([WITHDRAWAL | AT_THE_END, DATASET_LOSS], "refused", f"site rna: {DATASET_ERROR}", 1),
        ([WITHDRAWAL, delay_events(DATASET_LOSS)], "refused", f"site rna: {DATASET_ERROR}", 1),
        ([REMOVAL], "refused", REMOVAL_REFUSAL, 0),
        ([REMOVAL | AT_RECEIVER], "refused", REMOVAL_REFUSAL, 1),
        ([REMOVAL | AT_THE_END], "refused", REMOVAL_REFUSAL, 1),
    ],
)
def test_refusal_of_a_release_must_name_an_earlier_erasure(steps, state, text, violation_count):
    release = {"node": "client", "event": "release", "run": RUN_ID, "kind": "labels", "state": state, "text": text}
    assert len(list(exports.check_releases_are_delivered_and_kept(create_history(*steps, release)))) == violation_count


@pytest.mark.parametrize(
    ("steps", "violation_count"),
    [([WITHDRAWAL], 1), ([{"event": "fault", "kind": "withdrawal-during-run"}], 1), ([create_loss("kill")], 0)],
)
def test_release_of_a_scenario_may_stay_pending_only_during_a_fault(steps, violation_count):
    fields = {"event": "release", "run": RUN_ID, "kind": "labels", "state": "pending", "text": "", "time": 60}
    history = create_history(*steps)
    history.list_events("client", "release").append(fields | {"node": "injector", "start_time": 0})
    assert len(list(exports.check_releases_are_delivered_and_kept(history))) == violation_count
