"""A consortium of production services on the virtual loop, each with a real directory and ledger."""

import asyncio
import shutil
import tempfile
from contextlib import closing
from pathlib import Path

import msgspec

from fedmatch.client import Client, RunPlan
from fedmatch.deploy.nodes import Node, create_nodes, get_node_directory
from fedmatch.pki.authority import install_crl, issue_node, revoke_node
from fedmatch.pki.identity import Identity
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol.records import RunRequest, Signed, compute_run_id
from fedmatch.replication.ledger import Ledger
from fedmatch.server.service import serve_server
from fedmatch.shard.service import serve_shard
from fedmatch.site.daemon.service import serve_site
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.tombstones import write_run_tombstone
from fedmatch.storage.continuity import invalidate_ctime_marker, write_ctime_marker
from fedmatch.transport.config import NodeConfig, ServerAddress, write_node_config
from tests.simulator.cluster.environment import patch_environment
from tests.simulator.cluster.loop import Process, VirtualLoop
from tests.simulator.cluster.network import Network
from tests.simulator.method import create_spec

SITES = ("protein-1", "rna-1", "rna-2")
_SERVICES = {"server": serve_server, "site": serve_site, "shard": serve_shard}


class Consortium:
    def __init__(self, directory, seed, server_count, shard_count, trace, sites):
        self.directory, self.processes, self.databases, self._trace = directory, {}, [], trace
        nodes = [Node(f"server-{number}", "server", "host.invalid", number) for number in range(1, server_count + 1)]
        nodes += [Node(f"shard-{number}", "shard", "host.invalid") for number in range(1, shard_count + 1)]
        nodes += [Node(name, "site", "host.invalid") for name in sites]
        create_nodes(directory, nodes, NodeConfig(thread_count=1))
        self._nodes = nodes
        self.identities = {node.name: Identity(node.name, node.role) for node in nodes}
        self.network = Network(seed, self.identities, directory, self.processes)

    def log_event(self, text):
        self._trace.append(f"{asyncio.get_running_loop().time():8.3f} {text}")

    def list_names(self, *roles):
        return [name for name, identity in self.identities.items() if identity.role in roles]

    def get_data_directory(self, name):
        return get_node_directory(self.directory, name) / "data"

    def start_node(self, name):
        if name not in self.processes or not self.processes[name].is_running:
            self.log_event(f"{name} starts")
            service = _SERVICES[self.identities[name].role](get_node_directory(self.directory, name))
            self._start_process(name, service).add_done_callback(lambda task: task.cancelled() or task.result())

    def _start_process(self, name, coroutine):
        process = self.processes[name] = Process(name)
        return asyncio.create_task(coroutine, context=process.context.copy())

    def kill_node(self, name):
        self.processes[name].kill()
        for path, database in self.databases:
            if Path(path).parent == self.get_data_directory(name):
                database.close()

    def replace_disk(self, name, backup_directory=None):
        """Give the killed node an empty data directory, or a copy of an old one. A site also loses its mirror."""
        data_directory = self.get_data_directory(name)
        for directory in (data_directory, data_directory.with_name("mirror")):
            shutil.rmtree(directory, ignore_errors=True)
        if backup_directory is not None:
            shutil.copytree(backup_directory, data_directory)
            invalidate_ctime_marker(
                data_directory
            )  # A simulated minute can be shorter than the resolution of file times.

    def take_snapshot(self, name):
        """Return a copy of the killed node's directory."""
        return shutil.copytree(
            get_node_directory(self.directory, name), Path(tempfile.mkdtemp(dir=self.directory), name)
        )

    def revert_to_snapshot(self, name, snapshot_directory):
        """Like a volume snapshot, this keeps the ctime markers valid, so that the node cannot tell."""
        shutil.rmtree(directory := get_node_directory(self.directory, name))
        for path in list(shutil.copytree(snapshot_directory, directory).rglob(".caught-up")):
            write_ctime_marker(path.parent)

    def rebuild_server(self, name):
        """Leave the killed server only its credentials and node.toml."""
        for path in get_node_directory(self.directory, name).iterdir():
            if path.suffix != ".pem" and path.name != "node.toml":
                (shutil.rmtree if path.is_dir() else Path.unlink)(path)

    def remove_run_at_site(self, name, run_id):
        """The first step of `fedmatch site remove-run`. The serving site then adds its notice."""
        write_run_tombstone(load_layout(get_node_directory(self.directory, name)), run_id)

    def block_routes(self, routes, change=1):
        for route in routes:
            self.network.blocked_routes[frozenset(route)] += change
        for process in self.processes.values():
            for connection in process.connections:
                connection.check_route()

    def create_server(self):
        name = f"server-{len(self.list_names('server')) + 1}"
        issue_node(self.directory / "authority", directory := get_node_directory(self.directory, name), name, "server")
        write_node_config(directory, NodeConfig(sites=SITES))
        self.identities[name] = Identity(name, "server")
        self.start_node(name)
        return ServerAddress(name, f"https://{name}.invalid:1")

    def deploy_server(self):
        """Add a server to the inventory, deploy every node again, and start the new one."""
        number = len(self.list_names("server")) + 1
        self._nodes.append(Node(name := f"server-{number}", "server", "host.invalid", number))
        create_nodes(self.directory, self._nodes, NodeConfig(thread_count=1))
        self.identities[name] = Identity(name, "server")
        self.start_node(name)
        return ServerAddress(name, f"https://host.invalid:{number}")

    def revoke_node(self, name, installing_nodes):
        revoke_node(authority := self.directory / "authority", name)
        for node in installing_nodes:
            install_crl(get_node_directory(self.directory, node), authority / "crl.pem")

    def create_client(self, name):
        """Return a client with its own copy of the researcher's first directory."""
        (directory := self.directory / name).mkdir(exist_ok=True)
        for path in (*self.directory.glob("*.pem"), self.directory / "node.toml"):
            shutil.copy(path, directory)
        return Client(directory)

    def start_researcher(self, name, function, *arguments):
        """Return a task that calls the blocking `function` on the researcher's machine `name`."""
        self.identities[name] = Identity("researcher", "researcher")
        return self._start_process(name, asyncio.to_thread(function, *arguments))

    def start_steward(self, site, function, *arguments):
        """Return a task that calls the blocking `function` with the credentials of `site`."""
        self.identities["steward"] = self.identities[site]
        task = self._start_process("steward", asyncio.to_thread(function, *arguments))
        task.add_done_callback(lambda _: self.identities.pop("steward"))
        return task

    def create_plan(self, nonce, rna_site, seed, *, has_epochs=False):
        if has_epochs:
            nonce = "-".join([nonce, *(self.network.site_epochs.get(site, "") for site in (SITES[0], rna_site))])
        body = msgspec.msgpack.encode(RunRequest(nonce, "researcher", SITES[0], rna_site, create_spec(seed)))
        return RunPlan(compute_run_id(body), Signed(body, *sign_message(self.directory, body)), None)

    def read_record(self, name, run_id):
        if self.identities[name].role == "site":
            return read_site_record(load_layout(get_node_directory(self.directory, name)), run_id)
        with closing(Ledger(self.get_data_directory(name), is_owner=False)) as ledger:
            return ledger.read_record(run_id)


def simulate_consortium(scenario, seed, server_count, trace=None, shard_count=3, sites=SITES, loop_type=VirtualLoop):
    """Return the result of `await scenario(consortium)`. An exception in any service or handler is raised too."""
    errors = []

    async def execute_scenario():
        for name in consortium.list_names(*_SERVICES):
            consortium.start_node(name)
        try:
            return await scenario(consortium)
        finally:
            for name in consortium.processes:
                consortium.kill_node(name)
            await asyncio.sleep(1)

    with tempfile.TemporaryDirectory(prefix="fedmatch-") as directory, closing(loop_type()) as loop:
        consortium = Consortium(Path(directory), seed, server_count, shard_count, [] if trace is None else trace, sites)
        loop.set_exception_handler(lambda _, context: "handle" in context and errors.append(context["exception"]))
        with patch_environment(seed, loop, consortium.network) as consortium.databases:
            try:
                return loop.run_until_complete(loop.create_task(execute_scenario(), context=Process("test").context))
            finally:
                if errors:
                    raise errors[0]
