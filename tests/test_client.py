"""The client's handling of its arguments and of wrong replies. No server runs."""

import subprocess
import sys
from datetime import datetime
from pathlib import Path

import msgspec
import pytest

from fedmatch.client import Client
from fedmatch.deploy.local import LocalCluster
from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol import api, atlas_api
from fedmatch.protocol.records import RunCommand
from fedmatch.replication.client import QuorumClient
from fedmatch.replication.list_gaps import ListedRuns
from fedmatch.transport.config import NodeConfig
from fedmatch.transport.https import ServerEndpoint
from tests.report.samples import create_status

RUN_ID = create_status("running").run_id
LATIN_1 = "TCR\udcdf"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return LocalCluster.create(tmp_path_factory.mktemp("credentials"), [], 1, 0, NodeConfig()).directory


def test_client_with_a_relative_directory_signs_after_a_change_of_directory(directory, monkeypatch, tmp_path):
    monkeypatch.chdir(directory.parent)
    client = Client(directory.name)
    monkeypatch.chdir(tmp_path)
    assert client._sign_statement(RunCommand("cancel", RUN_ID)).signature


CALLS = {
    "site": lambda client: client.plan_run(LATIN_1, "b"),
    "gene": lambda client: client.impute_genes(RUN_ID, [LATIN_1]),
    "column": lambda client: client.transfer_labels(RUN_ID, LATIN_1),
    "filter": lambda client: client.plan_run("a", "b", rna_where=f"type={LATIN_1}"),
    "map": lambda client: client.load_atlas_map("immune", genes=LATIN_1),
    "label column": lambda client: client.submit_atlas("immune", LATIN_1),
    "label map": lambda client: client.update_atlas("immune", label_map={"T": LATIN_1}),
    "links": lambda client: client.update_atlas("immune", links=[("CD3", LATIN_1)]),
}


@pytest.mark.parametrize("argument", CALLS)
def test_text_that_is_not_utf8_is_refused(directory, argument):
    with pytest.raises(InputError, match="is not UTF-8"):
        CALLS[argument](Client(directory))


def test_extreme_dates_select_all_runs_or_none(directory, monkeypatch):
    monkeypatch.setattr(QuorumClient, "list_runs", lambda *_: ListedRuns([create_status("running")]))
    client = Client(directory)
    assert len(client.list_runs(since=datetime.min, until=datetime.max)) == 1
    assert len(client.list_runs(since=datetime.max)) == len(client.list_runs(until=datetime.min)) == 0
    with pytest.raises(InputError, match="datetime"):
        client.list_runs(since="2027-01-01")


@pytest.mark.parametrize(
    ("arguments", "exit_code"),
    [(["list", "--until", "9999-12-31"], 3), (["submit", "--protein-site", LATIN_1, "--rna-site", "b"], 2)],
)
def test_command_ends_without_a_traceback(directory, arguments, exit_code):
    command = [Path(sys.executable).with_name("fedmatch"), "run", *arguments, "--cluster", directory]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, "Traceback" in result.stderr) == (exit_code, False)


OTHER_RUN = api.StatusReply(**msgspec.structs.asdict(create_status("cancelled", 1)))


@pytest.mark.parametrize("method", ["get_status", "resume_run", "cancel_run", "remove_run", "get_atlas_status"])
def test_reply_about_another_subject_is_no_answer(directory, monkeypatch, method):
    view = atlas_api.AtlasView("other", (), (), None)
    reply = atlas_api.AtlasList([view], {}, frozenset()) if "atlas" in method else OTHER_RUN
    monkeypatch.setattr(ServerEndpoint, "post_request", lambda *_, **__: (200, msgspec.msgpack.encode(reply)))
    with pytest.raises(UnavailableError, match=f"concerns (other|{OTHER_RUN.run_id}) instead of"):
        getattr(Client(directory), method)("immune" if "atlas" in method else RUN_ID)
