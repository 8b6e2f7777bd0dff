"""The tutorial's consortium, and what its server and its partner site receive."""

import random
import subprocess
import sys
import tomllib
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import anndata
import msgspec
import numpy as np
from typer.testing import CliRunner

from fedmatch.arrays import decode_arrays
from fedmatch.cli.main import app
from fedmatch.client import Client
from fedmatch.deploy.ports import PortReservations
from fedmatch.errors import UnavailableError
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.secret import load_site_secret
from tests.system.commands import wait_until

PARTNER, SENDER = "north", "south"
"""The protein site, and the RNA site whose cells the tests plant."""
_ROLES = {"hub": "server", "solver": "shard", PARTNER: "site", SENDER: "site"}
_ROLES |= dict.fromkeys(("analyst", "visitor"), "researcher")
_OPEN_LISTS = ("partners", "datasets", "linkable_features", "released_labels", "released_genes")
_STORED_HEADER_SIZE = 12


def run_command(*arguments):
    """Run a `fedmatch` command in this process, which saves its imports. Return its output or raise its error."""
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


@dataclass(frozen=True)
class Run:
    run_id: str
    markers: list[str]
    """The marker of each link, in the order of the arrays."""
    sent: list[dict]
    """The arrays of each message of the sender, in order."""
    slots: np.ndarray
    """The sender's slot of each pair."""
    pair_metacells: np.ndarray
    cell_metacells: np.ndarray
    """Like `pair_metacells`, it comes from the sender's own export and only scores an observer's estimates."""
    is_counted: np.ndarray
    """Whether each cell enters the means, which a repeated one and one outside the sample do not."""

    def get_first_summary(self):
        return next(arrays for arrays in self.sent if "links" in arrays)

    def get_pair_links(self):
        """Return the links that the server received in round 0, for each pair, by marker."""
        return dict(zip(self.markers, self.get_first_summary()["links"][self.slots].T.astype(float), strict=True))

    def sum_pair_cells(self, values):
        """Return the sum of the cells' `values` in each pair's meta-cell."""
        return np.bincount(self.cell_metacells, values * self.is_counted)[self.pair_metacells]


class Consortium:
    def __init__(self, directory, links):
        self.directory, self.links = directory, links
        self._calls, self._recorded_size = [], 0
        self._dataset_sites = {}
        self._reservations = PortReservations()
        port = self._reservations.reserve_port()
        run_command("certs", "init", "--authority", directory / "ca")
        for name, role in _ROLES.items():
            node, bundle, identity = directory / name, directory / f"{name}.pem", ("--name", name, "--role", role)
            address = ("--port", port) if role == "server" else ("--server", f"hub=https://127.0.0.1:{port}")
            run_command("init", role, "--directory", node, "--name", name, *address)
            authority = ("--authority", directory / "ca")
            run_command("certs", "sign", node / "request.pem", *authority, *identity, "--output", bundle)
            run_command("certs", "install", bundle, "--directory", node)
        for site in (PARTNER, SENDER):
            self._update_policy(site, researchers=["analyst"], **{key: ["*"] for key in _OPEN_LISTS})
            with mock.patch("secrets.token_bytes", random.Random(site).randbytes):  # The secret seeds the noise.
                load_site_secret(load_layout(directory / site))
        self.client = Client(directory / "analyst")

    def _update_policy(self, site, **fields):
        """Change lists of the policy that `init` wrote. Its floors keep their defaults."""
        path = self.directory / site / "policy.toml"
        path.with_suffix(".new").write_bytes(msgspec.toml.encode(tomllib.loads(path.read_text()) | fields))
        path.with_suffix(".new").replace(path)

    @contextmanager
    def restrict_policy(self, site=SENDER, **fields):
        previous = tomllib.loads((self.directory / site / "policy.toml").read_text())
        self._update_policy(site, **fields)
        try:
            yield
        finally:
            self._update_policy(site, **{"dataset": {}} | previous)

    @contextmanager
    def serve(self):
        commands = {
            "hub": ["tests.privacy.recorder", self.directory / "calls", "server"],
            "solver": ["fedmatch", "shard"],
            **{site: ["fedmatch", "site", "serve"] for site in (PARTNER, SENDER)},
        }
        with ExitStack() as stack:
            for name, command in commands.items():
                log = stack.enter_context((self.directory / f"{name}.log").open("ab"))
                arguments = [sys.executable, "-m", *command, "--directory", self.directory / name]
                process = subprocess.Popen(arguments, cwd=Path(__file__).parents[2], stdout=log, stderr=log)
                stack.callback(stack.enter_context(process).kill)
            yield self

    def write_source(self, name, cells):
        cells.copy().write_h5ad(self.directory / f"{name}.h5ad")

    def add_columns(self, name, cells, **columns):
        for column, values in columns.items():
            cells.obs[column] = np.asarray(values, object)
            cells.obs[column] = cells.obs[column].astype("category")
        self.write_source(name, cells)
        current = find_registration(layout := load_layout(self.directory / self._dataset_sites[name]), name)
        imported = register_dataset(layout, name, current.source, current.options, thread_count=1)
        assert imported.info == current.info

    def prepare_dataset(self, name, cells, site=SENDER, links=None):
        """Prepare `cells` and wait until the site publishes them. Their genes of `links` become linkable."""
        self.write_source(name, cells)
        self._dataset_sites[name] = site
        arguments = ["--directory", self.directory / site, "--name", name, "--donor-column", "donor", "--threads", 1]
        if site == SENDER:
            rows = [("protein", "gene"), *(links or self.links)]
            (self.directory / "links.csv").write_text("".join(f"{marker},{gene}\n" for marker, gene in rows))
            arguments += ["--links", self.directory / "links.csv"]
        side = "rna" if site == SENDER else "protein"
        run_command(
            "site", "prepare", self.directory / f"{name}.h5ad", "--side", side, "--lineages", "none", *arguments
        )
        wait_until(lambda: self.find_dataset(name))

    def withdraw_donor(self, name, donor):
        """Withdraw `donor` from the dataset `name`, and wait until its site publishes its successor."""
        digest, directory = self.find_dataset(name).digest, self.directory / self._dataset_sites[name]
        output = run_command("site", "withdraw", "--directory", directory, "--dataset", name, "--donor", donor)
        assert "no successor" not in output, output
        wait_until(lambda: (dataset := self.find_dataset(name)) and dataset.digest != digest)

    def find_dataset(self, name):
        """Return the catalog entry of the dataset `name`, or None."""
        with suppress(UnavailableError):
            datasets = (dataset for site in self.client.get_overviews()[0].sites for dataset in site.datasets)
            return next((dataset for dataset in datasets if dataset.name == name), None)
        return None

    def plan_run(self, dataset, links=None, **options):
        # Links that are chosen to probe the data lower the run's quality.
        options = {"protein_dataset": "panel", "sample_size": "all", "accept_inconclusive": True} | options
        return self.client.plan_run(PARTNER, SENDER, rna_dataset=dataset, links=links or self.links, **options)

    def finish_plan(self, plan):
        return self.client.wait_for_run(self.client.submit_plan(plan).run_id, timeout_seconds=300)

    def complete_run(self, dataset, links=None, **options):
        plan = self.plan_run(dataset, links, **options)
        status = self.finish_plan(plan)
        assert status.state == "succeeded", status.reason
        return self.read_run(plan, SENDER)

    def read_run(self, plan, sender):
        result = anndata.read_h5ad(self.export_result(plan.run_id, sender))
        request = self.client.get_record(plan.run_id).request
        dataset = open_dataset(load_layout(self.directory / sender), request.spec.get_dataset(request.get_side(sender)))
        return Run(
            plan.run_id,
            [link.protein for link in plan.links.links],
            self.list_sent_arrays(plan.run_id, sender),
            self.get_final_assignment(plan.run_id, sender)["slots"],
            np.asarray(result.uns["match"]["pair_metacells"]),
            result.obs["match_metacell"].to_numpy(),
            ~dataset.restore_input_order(dataset.is_duplicate),
        )

    def export_result(self, run_id, site, suffix="h5ad"):
        path = self.directory / f"{run_id}-{site}.{suffix}"
        run_command("site", "export", run_id, "--directory", self.directory / site, "--output", path)
        return path

    def read_server_traffic(self):
        return (self.directory / "calls").read_bytes()

    def list_calls(self, site):
        """Return the request and the reply of each of the server's calls to `site`."""
        data = memoryview(self.read_server_traffic())[self._recorded_size :]
        while len(data) >= (size := 4 + int.from_bytes(data[:4], "little")):
            self._calls.append(msgspec.msgpack.decode(data[4:size]))
            data, self._recorded_size = data[size:], self._recorded_size + size
        return [call for peer, *call in self._calls if peer == site]

    def _list_round_calls(self, run_id, site):
        def get_run_id(request, reply):
            return ((reply or {}).get("next_output") or request).get("position", {}).get("run_id")

        return [call for call in self.list_calls(site) if get_run_id(*call) == run_id]

    def list_sent_arrays(self, run_id, site=SENDER):
        outputs = (reply.get("next_output") or reply for _, reply in self._list_round_calls(run_id, site))
        return [decode_arrays(output["arrays"]) for output in outputs if output["type"] == "StepOutput"]

    def get_final_assignment(self, run_id, site):
        accept = [request for request, _ in self._list_round_calls(run_id, site) if request["type"] == "Accept"][-1]
        return decode_arrays(accept["assignment"])

    def _read_newest_release(self, run, receiver=PARTNER):
        paths = (self.directory / receiver / "data" / "releases" / run.run_id).iterdir()
        releases = [msgspec.msgpack.decode(path.read_bytes()[_STORED_HEADER_SIZE:]) for path in paths]
        return max(releases, key=lambda release: release["received_at"])["content"]

    def receive_genes(self, run, genes):
        """Request `genes` and return the float[pair, gene] that the partner stores."""
        self.client.impute_genes(run.run_id, genes)
        return decode_arrays(self._read_newest_release(run)["arrays"])["values"].astype(float)

    def receive_labels(self, run, column):
        """Request `column`. Return the label that the partner stores for each pair, and any other arrays."""
        self.client.transfer_labels(run.run_id, column)
        content = self._read_newest_release(run)
        arrays = decode_arrays(content["arrays"])
        return np.array([*content["label_names"], ""])[arrays.pop("labels")], arrays
