"""The dashboard's server and page, with a fake client."""

import asyncio
import http.client
import json
import os
import secrets
import threading
from contextlib import closing
from urllib.parse import urlsplit

import psutil
import pytest
from playwright.sync_api import expect

from fedmatch.client import RunPlan
from fedmatch.deploy.local import LocalCluster
from fedmatch.errors import UnavailableError
from fedmatch.links.resolve import resolve_links
from fedmatch.protocol.api import Overview, ShardInfo, SiteInfo
from fedmatch.protocol.atlas_api import AtlasRunStatus, AtlasStatus
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.replication.client import IncompleteListError
from fedmatch.replication.list_gaps import ListedRuns
from fedmatch.report import dashboard
from fedmatch.report.monitor import Server, merge_overviews
from fedmatch.transport.config import NodeConfig
from tests.report.samples import MARKUP, create_status, list_clipped_elements, read_rows

RUN_ID = create_status("running").run_id


class FakeClient:
    def __init__(self):
        self.runs, self.overviews, self.error, self.cancelled_ids = [], [], None, []
        self.atlases = []
        self.is_responsive = threading.Event()
        self.is_responsive.set()

    def _create_reply(self, value):
        self.is_responsive.wait()
        if self.error:
            raise UnavailableError(self.error)
        return value

    def list_runs(self, count, include_unfinished):
        older_runs = [run for run in self.runs[count:] if include_unfinished and not run.is_terminal]
        return self._create_reply(ListedRuns(self.runs[:count] + older_runs))

    def list_atlases(self):
        return self._create_reply(self.atlases)

    def get_overviews(self):
        return self._create_reply(self.overviews)

    def cancel_run(self, run_id):
        self.cancelled_ids.append(run_id)
        return self._create_reply(create_status("cancelled"))


def create_site(name, is_connected=True):
    return SiteInfo(name, is_connected, (DatasetInfo("tonsil", "a" * 64, name.split("-")[0], 1000, 100, ()),))


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return LocalCluster.create(tmp_path_factory.mktemp("credentials"), [], 2, 0, NodeConfig()).directory


@pytest.fixture
def client(monkeypatch):
    fake_client = FakeClient()
    monkeypatch.setattr(dashboard, "Client", lambda directory: fake_client)
    return fake_client


@pytest.fixture
def url(directory, client):
    loop, context = asyncio.new_event_loop(), dashboard.serve_dashboard(directory)
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    yield asyncio.run_coroutine_threadsafe(context.__aenter__(), loop).result()
    client.is_responsive.set()
    asyncio.run_coroutine_threadsafe(context.__aexit__(None, None, None), loop).result()
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


def send_request(url, method="GET", body=None, **headers):
    """Return the response with its text. The default headers are those of the dashboard's own page."""
    parts = urlsplit(url)
    headers = {"Host": parts.netloc, "Origin": f"http://{parts.netloc}"} | headers
    with closing(http.client.HTTPConnection(parts.netloc)) as connection:
        connection.request(method, parts.path, body, {name: value for name, value in headers.items() if value})
        response = connection.getresponse()
        return response, response.read().decode()


def test_server_listens_on_loopback_only(url):
    port = urlsplit(url).port
    listeners = [item.laddr for item in psutil.Process().net_connections() if item.status == psutil.CONN_LISTEN]
    assert [address.ip for address in listeners if address.port == port] == ["127.0.0.1"]


def test_every_route_needs_the_token(url, client):
    root, token = url.rstrip("/").rsplit("/", 1)
    routes = [("GET", path) for path in ("", "state", "assets/dashboard.js", f"runs/{RUN_ID}/report")]
    routes += [("POST", path) for path in ("runs", f"runs/{RUN_ID}/cancel", f"runs/{RUN_ID}/resume")]
    for prefix in ("", f"{token[:-1]}/", f"{token}x/", "%C3%A9/"):
        for method, path in routes:
            response, text = send_request(f"{root}/{prefix}{path}", method)
            assert response.status == 403
            assert token not in text
    assert client.cancelled_ids == []


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": None},
        {"Origin": "null"},
        {"Origin": "http://other.invalid"},
        {"Origin": "http://127.0.0.1:1"},
        {"Host": "other.invalid:80", "Origin": "http://other.invalid:80"},
        {"Host": "localhost.other.invalid", "Origin": "http://localhost.other.invalid"},
    ],
)
def test_command_needs_the_dashboards_host_and_origin(url, client, headers):
    assert send_request(f"{url}runs/{RUN_ID}/cancel", "POST", **headers)[0].status == 403
    assert send_request(f"{url}runs/{RUN_ID}/cancel", Origin=None)[0].status != 200
    assert client.cancelled_ids == []
    assert send_request(f"{url}runs/{RUN_ID}/cancel", "POST")[0].status == 200
    assert client.cancelled_ids == [RUN_ID]


def test_page_cannot_be_framed_and_sets_no_cookie(url):
    response, _ = send_request(url, Host="localhost:9000", Origin=None)
    assert (response.status, response.headers["X-Frame-Options"], response.headers["Set-Cookie"]) == (200, "DENY", None)


def test_invalid_requests_name_the_cause(url):
    response, text = send_request(f"{url}runs", "POST", '{"protein_site": "protein-1"}')
    assert (response.status, "protein_dataset" in text) == (400, True)
    assert send_request(f"{url}assets/report.html")[0].status == 404


def test_overviews_of_several_servers_are_merged():
    unknown_site = SiteInfo("rna-1", False, ())
    nodes = merge_overviews(
        ["a", "b", "c"],
        [
            Overview("a", (create_site("protein-1"), create_site("rna-1"), create_site("rna-2", False)), ()),
            Overview("b", (create_site("protein-1"), unknown_site), (ShardInfo("shard-1", True),)),
        ],
    )
    assert nodes.servers == [Server("a", "online", 2, 0), Server("b", "online", 1, 1), Server("c", "offline")]
    assert [(site.state, len(site.datasets)) for site in nodes.sites] == [("online", 1), ("partial", 1), ("offline", 0)]
    (site,) = merge_overviews(["a"], [Overview("a", (create_site("rna-2", False),), ())]).sites
    assert (site.state, len(site.datasets)) == ("offline", 1)  # No other server can know of an edit of its policy.
    assert [(shard.state, shard.server) for shard in nodes.shards] == [("busy", "b")]


def test_500_sites_can_be_filtered_and_updates_keep_the_selection(page, url, client):
    sites = [create_site(f"{side}-{index}", index != 250) for side in ("protein", "rna") for index in range(1, 251)]
    client.overviews = [Overview("server-1", tuple(sites), tuple(ShardInfo(f"shard-{i}", i < 7) for i in range(480)))]
    client.runs = [create_status("succeeded", index) for index in range(200)]
    client.runs.append(create_status("paused", 200, waiting_for=("rna-250",), rna_site="rna-250", researcher="other"))
    page.goto(url)
    expect(page.locator(".tiles dd")).to_have_text(["498 of 500", "1 of 2", "7 of 480", "0", "1"])
    assert [row[0] for row in read_rows(page.locator(".nodes"))[:5]] == [
        *("protein-250", "rna-250"),
        *("protein-1", "protein-2", "protein-3"),
    ]
    first_run = page.locator("#runs tr").first
    expect(first_run).to_contain_text("waiting for rna-250")
    expect(first_run.get_by_role("button")).to_have_text(["Resume"])

    page.select_option("[name=rna]", "rna-200/tonsil")
    page.select_option("[name=protein]", "protein-3/tonsil")
    client.overviews = [Overview("server-1", tuple(sites[3:]), ())]
    expect(page.locator("#site-count")).to_have_text("495 of 497")
    expect(page.locator("option:checked")).to_have_text(["protein-3/tonsil (unavailable)", "rna-200/tonsil"])
    page.fill("#filter", "RNA-250")
    assert (page.locator("#sites tr").count(), page.locator("#runs tr").count()) == (1, 1)


def test_outage_keeps_the_last_state_and_all_text_stays_text(page, url, client):
    client.runs = [create_status("running", reason=MARKUP, researcher=MARKUP)]
    client.overviews = [Overview("server-1", (create_site("rna-1"),), (ShardInfo(MARKUP, False),))]
    page.goto(url)
    for selector in ("#runs .reason", "#shards"):
        expect(page.locator(selector)).to_contain_text(MARKUP)
    client.error = MARKUP
    expect(page.locator("#server-count")).to_have_text("0 of 2")
    expect(page.locator("#connection")).to_contain_text(MARKUP)
    assert (page.locator("#runs tr").count(), page.locator("#injected").count()) == (1, 0)
    client.error = None
    expect(page.locator("#connection")).to_be_hidden()
    expect(page.locator("#server-count")).to_have_text("1 of 2")


def test_state_is_served_while_the_servers_hang(url, client):
    client.is_responsive.clear()
    for _ in range(50):  # More than the threads of the default executor.
        response, text = send_request(f"{url}state")
        assert (response.status, '"value":null' in text) == (200, True)
    client.cancel_run = lambda run_id: create_status("cancelled")
    assert send_request(f"{url}runs/{RUN_ID}/cancel", "POST")[0].status == 200


def test_filter_by_a_sites_name_excludes_longer_names(page, url, client):
    names = ["rna-1", "rna-10", "rna-1-b"]
    client.overviews = [Overview("server-1", tuple(map(create_site, names)), ())]
    client.runs = [create_status("succeeded", i, rna_site=name, rna_dataset="pbmc") for i, name in enumerate(names)]
    page.goto(url)
    for text, count in (("rna-", 3), ("RNA-1", 1), ("rna-10", 1), ("rna-1 rna-10", 0)):
        page.fill("#filter", text)
        expect(page.locator("#sites tr")).to_have_count(count)
        expect(page.locator("#runs tr")).to_have_count(count)


@pytest.mark.parametrize("width", [390, 800, 900, 1024, 1440])
def test_runs_and_their_buttons_fit_the_width(page, url, client, width):
    fields = {"protein_site": "university-hospital-north-pathology", "rna_site": "institute-of-immunology-south"}
    fields |= {"protein_dataset": "tonsil-codex-second-panel", "rna_dataset": "tonsil-atlas", "seed": 2**63 - 1}
    client.runs = [
        create_status("paused", 0, waiting_for=(fields["rna_site"],), reason="unreachable " * 9, **fields),
        create_status("succeeded", 1, warning="The quality check is inconclusive", notice="removed by north", **fields),
    ]
    page.set_viewport_size({"width": width, "height": 800})
    page.goto(url)
    paused, inconclusive = page.locator("#runs tr").first, page.locator("#runs tr").last
    expect(paused.get_by_role("button")).to_have_text(["Resume", "Cancel"])
    for text in ("institute-of-immunology-south/tonsil-atlas", f"seed {2**63 - 1}", "is inconclusive", "by north"):
        expect(inconclusive).to_contain_text(text)
    expect(inconclusive.locator(".badge")).to_have_attribute("data-state", "inconclusive")
    assert list_clipped_elements(page) == []


def test_refused_command_is_shown_inside_the_viewport(page, url, client):
    def refuse_cancellation(run_id):
        raise UnavailableError("neither site is connected")

    client.runs, client.cancel_run = [create_status("running")], refuse_cancellation
    page.set_viewport_size({"width": 1024, "height": 300})
    page.goto(url)
    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Cancel").click()
    expect(page.locator("#message")).to_contain_text("neither site is connected")
    for offset in (0, 400, 10_000):
        page.evaluate("offset => scrollTo(0, offset)", offset)
        expect(page.locator("#message")).to_be_in_viewport(ratio=1)
    page.get_by_role("button", name="Close").click()
    expect(page.locator("#message")).to_be_hidden()


def test_repeating_an_unconfirmed_submission_sends_the_same_plan(url, client):
    submitted_ids = []

    def fail_submission(plan):
        submitted_ids.append(plan.run_id)
        raise UnavailableError("not confirmed")

    client.plan_run, client.submit_plan = lambda *_, **__: RunPlan(secrets.token_hex(12), None, None), fail_submission
    fields = dict.fromkeys(("protein_site", "protein_dataset", "rna_site", "rna_dataset", "sample_size"), "all")
    for seed in "001":
        assert send_request(f"{url}runs", "POST", json.dumps(fields | {"seed": seed}))[0].status == 503
    assert submitted_ids[0] == submitted_ids[1] != submitted_ids[2]


def test_incomplete_list_shows_the_known_runs_with_a_warning(page, url, client):
    def list_known_runs(count, include_unfinished):
        raise IncompleteListError("the list of runs may be incomplete: server-2 is down", client.runs)

    client.overviews, client.list_runs = [Overview("server-1", (), ())], list_known_runs
    page.goto(url)
    expect(page.locator("#server-count")).to_have_text("1 of 2")
    expect(page.locator("#connection")).to_contain_text("The list of runs cannot be updated")
    client.runs = [create_status("running")]
    expect(page.locator("#runs tr")).to_have_count(1)
    expect(page.locator("#runs-warning")).to_contain_text("may be incomplete: server-2")
    expect(page.locator("#connection")).to_be_hidden()
    del client.list_runs
    expect(page.locator("#runs-warning")).to_be_hidden()


def test_filter_matches_the_text_that_a_row_shows(page, url, client):
    states = ["paused", "cancelled", *["succeeded"] * 38]
    client.runs = [create_status(state, seed, seed=seed, rna_dataset="pbmc") for seed, state in enumerate(states)]
    page.goto(url)
    expect(page.locator("#runs tr")).to_have_count(40)
    row_text = " ".join(page.locator("#runs tr").nth(7).inner_text().split())
    for text, seeds in (("seed 1", [1]), ("Seed  8 rna-1", [8]), ("seed 40", []), (row_text, [7]), ("cancel", [1])):
        page.fill("#filter", text)
        assert page.locator("#runs [data-field=seed]").all_inner_texts() == [f"seed {seed}" for seed in seeds]


def submit_without_confirmation(page, url, client):
    """Return the list of the client's plans. Each has its index as its run id."""
    plans = []

    def plan_run(*sites, **options):
        plans.append(RunPlan(f"{len(plans):024x}", None, resolve_links(["CD4"], ["CD4"], None, {})))
        return plans[-1]

    def fail_submission(plan):
        raise UnavailableError("the submission is not confirmed")

    client.plan_run, client.submit_plan = plan_run, fail_submission
    sites = create_site("protein-1"), create_site("rna-1", False)
    client.overviews = [Overview(server, sites, ()) for server in ("server-1", "server-2")]
    page.goto(url)
    expect(page.locator("#site-count")).to_have_text("1 of 2")
    page.get_by_role("button", name="Submit").click()
    expect(page.locator("#message")).to_contain_text("is not confirmed")
    return plans


@pytest.mark.parametrize(
    ("first_status", "expected_index", "expected_text"),
    [
        (create_status("cancelled"), 1, "links. Markers"),
        (create_status("paused", is_cancel_requested=True), 1, "links. Markers"),
        (create_status("succeeded", notice="the researcher has removed the run"), 1, "links. Markers"),
        (create_status("running"), 0, "links. Markers"),
        (create_status("refused"), 0, "already ended as refused"),
    ],
)
def test_equal_submission_starts_a_new_run_only_if_the_first_was_discarded(
    page, url, client, first_status, expected_index, expected_text
):
    plans = submit_without_confirmation(page, url, client)
    client.submit_plan = lambda plan: first_status if plan is plans[0] else create_status("queued", 1)
    page.get_by_role("button", name="Submit").click()
    expect(page.locator("#message")).to_contain_text(f"Submitted run {expected_index:024x}")
    assert expected_text in page.locator("#message").inner_text()


@pytest.mark.parametrize("recovered_name", ["rna-1", "the connection"])
def test_error_of_an_unconfirmed_submission_is_replaced_after_recovery(page, url, client, recovered_name):
    submit_without_confirmation(page, url, client)
    if recovered_name == "rna-1":
        client.overviews = [Overview("server-1", (create_site("protein-1"), create_site("rna-1")), ())]
    else:
        client.error = "unreachable"
        expect(page.locator("#connection")).to_contain_text("No server answers")
        assert "is not confirmed" in page.locator("#message").inner_text()
        client.error = None
    expect(page.locator("#message")).to_contain_text(f"Available again: {recovered_name}.")
    assert "is not confirmed" not in page.locator("#message").inner_text()


def test_row_names_the_run_its_filter_and_what_stays_unmatched(page, url, client):
    fields = {"filters": (f"rna type={MARKUP}",), "unmatched_populations": ("87.0% of the selected rna meta-cells",)}
    client.runs = [
        create_status("succeeded", 0, name="t-cells", has_unmatched_selection=True, **fields),
        create_status("succeeded", 1, **fields),
    ]
    page.goto(url)
    warned, other = page.locator("#runs tr").first, page.locator("#runs tr").last
    for text in ("t-cells", f"where rna type={MARKUP}", "partly unmatched", "Unmatched: 87.0% of the selected"):
        expect(warned).to_contain_text(text)
    expect(warned.locator(".badge")).to_have_attribute("data-state", "inconclusive")
    expect(other.locator(".badge")).to_have_attribute("data-state", "succeeded")


def test_researcher_whom_no_policy_lists_is_told_so(page, url, client):
    client.overviews = [Overview("server-1", (SiteInfo("rna-1", True, (), is_researcher_listed=False),), ())]
    page.goto(url)
    expect(page.locator("#unlisted")).to_contain_text("No site's policy lists researcher")
    expect(page.locator("#sites")).to_contain_text("Its policy does not list you")
    client.overviews = [Overview("server-1", (create_site("rna-1"),), ())]
    expect(page.locator("#unlisted")).to_be_hidden()


def test_requested_cancellation_can_be_repeated(page, url, client):
    client.runs = [create_status("paused", is_cancel_requested=True)]
    page.goto(url)
    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Repeat cancellation").click()
    expect(page.locator("#message")).to_contain_text("has ended as cancelled")
    assert client.cancelled_ids == [RUN_ID]


def test_links_file_that_was_edited_has_to_be_chosen_again(page, url, client, tmp_path):
    plans = submit_without_confirmation(page, url, client)
    (path := tmp_path / "links.csv").write_text("protein,gene\nCD4,CD4\n")
    os.utime(path, (0, 1e9))
    page.set_input_files("[name=links]", path)
    assert page.evaluate("document.querySelector('[name=links]').files[0].text()")
    path.write_text("protein,gene\nCD8,CD8A\n")
    page.get_by_role("button", name="Submit").click()
    expect(page.locator("#message")).to_contain_text("links.csv has changed or moved. Choose the file again.")
    assert len(plans) == 1


def test_run_whose_labels_an_atlas_waits_for_is_paused(page, url, client):
    client.runs = [create_status("succeeded", 0), create_status("running", 1)]
    states = [("paused", 9, f"policy {MARKUP}"), ("running", 2), ("paused", 9, "an unlisted run")]
    runs = tuple(AtlasRunStatus(f"{index:024x}", "a/x x b/x", *fields) for index, fields in enumerate(states))
    client.atlases = [AtlasStatus("immune", 1, "paused", "researcher", 0.0, (), (), (), runs)]
    page.goto(url)
    row = page.locator(f"#runs tr[data-id='{RUN_ID}']")
    expect(row.locator(".badge")).to_have_text("paused")
    expect(row).to_contain_text(f"atlas immune waits for its labels: policy {MARKUP}")
    expect(page.locator("#paused-count")).to_have_text("2")
    messages = []
    page.once("dialog", lambda dialog: (messages.append(dialog.message), dialog.dismiss()))
    page.get_by_role("button", name="Cancel").click()
    assert "Atlas immune needs it, and will fail" in messages[0]


def test_submission_under_the_name_of_another_run_says_so(page, url, client):
    client.runs = [create_status("succeeded", 5, name="tonsil")]
    submit_without_confirmation(page, url, client)
    expect(page.locator("#runs")).to_contain_text("tonsil")
    client.submit_plan = lambda plan: create_status("queued", name="tonsil")
    page.get_by_role("button", name="Submit").click()
    expect(page.locator("#message")).to_contain_text("Another of your runs is named tonsil")
