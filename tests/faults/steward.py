"""A site's steward, whose commands are recorded and can be killed before a chosen file operation."""

import re
import shutil
import subprocess
import threading
import time
import uuid
from collections import defaultdict
from contextlib import suppress

import anndata
import msgspec
from msgspec.structs import replace

from fedmatch.deploy.backup_format import open_archive, read_manifest
from fedmatch.deploy.local import LOG_NAME
from fedmatch.errors import FedmatchError
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.sites import DONOR_COLUMN, SyntheticSite
from fedmatch.synthetic.writer import write_site
from fedmatch.transport.config import CONFIG_FILE, load_node_config, write_node_config
from tests.faults.cluster import CLIENT_NAME, start_module
from tests.faults.collector import describe_export, list_data_files
from tests.faults.disks import get_mirror_directory
from tests.faults.losses import record_intact_files
from tests.faults.recorder import MARKER_FILE_NAME

_GROUPS = ("site", "cluster", "certs")
_SPARE_SITE_INDEX = 999
"""No other dataset has its donors or cell names."""
_HOST = "127.0.0.1"
_COMMAND_TIMEOUT_SECONDS = 120.0
_CONFIRMATION_SECONDS = 10.0
_RESTORED_REASON = "it was restored, and its servers may have lost"
_PAUSE_DELAY_SECONDS = 10.0
_DELETION_SECONDS = 5.0
"""How long after `remove-run` a write that the serving site had begun may still be on its disk."""


class Steward:
    def __init__(self, cluster, writer):
        self._cluster, self._writer = cluster, writer
        self._directory = cluster.directory.parent / "steward"
        self._directory.mkdir()
        self._source_path = self._directory / "spare.h5ad"
        write_site(
            SyntheticSite("protein", 2000, 0, 0, site_index=_SPARE_SITE_INDEX), self._source_path, thread_count=1
        )
        self.reference_run_ids, self._withdrawn_datasets, self._wait_start_times = set(), {}, {}
        self.disk_locks = defaultdict(threading.RLock, {name: threading.RLock() for name in cluster.nodes})
        """Held during a command, because nobody replaces a disk that is in use."""

    def list_runs(self, site):
        """Return the statuses of the newest runs of `site`, except for the reference runs."""
        with suppress(FedmatchError):
            statuses = (s for s in self._cluster.client.list_runs(400) if s.run_id not in self.reference_run_ids)
            return [status for status in statuses if site.name in (status.protein_site, status.rna_site)]
        return []

    def _run_command(self, site, *arguments, kill_operation=0):
        """Return the exit code of `fedmatch site ARGUMENTS`."""
        return self._run_fedmatch(site, "site", *arguments, kill_operation=kill_operation)[0]

    def _run_removal(self, site, *arguments, kill_operation):
        """Like `_run_command`, but repeat the command, as its error advises, while too few servers answer."""
        deadline, arguments = time.monotonic() + _CONFIRMATION_SECONDS, (*arguments, "--publish")
        code, output = self._run_fedmatch(site, "site", *arguments, kill_operation=kill_operation)
        while "too few servers" in output and time.monotonic() < deadline:
            code, output = self._run_fedmatch(site, "site", *arguments)
        return code

    def _run_fedmatch(self, node, *arguments, kill_operation=0):
        """Return the exit code and output of `fedmatch ARGUMENTS`, killed before operation `kill_operation`."""
        return self._record_command(node.name, [*arguments, "--directory", node.directory], kill_operation)

    def _record_command(self, node_name, arguments, kill_operation):
        command = ["command", kill_operation, *arguments]
        with start_module(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            try:
                output = process.communicate(timeout=_COMMAND_TIMEOUT_SECONDS)[0]
            except subprocess.TimeoutExpired:
                process.terminate()
                output = "Traceback: the command timed out"
        is_killed = kill_operation > 0 and process.returncode == -9
        is_crashed = not is_killed and (process.returncode < 0 or "Traceback" in output)
        fields = {"code": process.returncode, "is_killed": is_killed, "is_crashed": is_crashed, "text": output[-2000:]}
        if arguments[0] == "backup" and (path := arguments[arguments.index("--output") + 1]).exists():
            with open_archive(path) as archive:  # The error names only the first few.
                fields["losses"] = read_manifest(archive).losses
        self._writer.write_event("command", site=node_name, name=arguments[arguments[0] in _GROUPS], **fields)
        return process.returncode, output

    def change_servers(self, options, kill_operation):
        arguments = ["cluster", "change-servers", "--cluster", self._cluster.directory, *options]
        return self._record_command(CLIENT_NAME, arguments, kill_operation)

    def _run_operator_command(self, *arguments):
        code, output = self._record_command(CLIENT_NAME, arguments, 0)
        if code:
            raise RuntimeError(f"`fedmatch {arguments[0]} {arguments[1]}` exited with code {code}: {output}")

    def deploy_nodes(self, nodes):
        """Run `cluster deploy` with an inventory of `nodes`, and keep their limit of one thread."""
        configs = {node: load_node_config(node.directory) for node in nodes}
        fields = {
            "listen_host": _HOST,
            "round_deadline_seconds": max(config.round_deadline_seconds for config in configs.values()),
            "nodes": [{"name": n.name, "role": n.role, "host": _HOST, "port": configs[n].listen_port} for n in configs],
        }
        (path := self._directory / "inventory.toml").write_bytes(msgspec.toml.encode(fields))
        self._run_operator_command("cluster", "deploy", "--inventory", path, "--directory", self._cluster.directory)
        for node in configs:
            write_node_config(node.directory, replace(load_node_config(node.directory), thread_count=1))

    def revoke_node(self, node):
        self._run_operator_command(
            "certs", "revoke", "--name", node.name, "--authority", self._cluster.directory / "authority"
        )

    def back_up_node(self, node):
        """Return the path of a new backup, or None. A backup that the command reports as incomplete counts."""
        path = self._directory / f"{node.name}.zip"
        if node.role == "site":
            record_intact_files(node, self._writer)
        self._run_fedmatch(node, "backup", "--output", path)
        return path if path.exists() else None

    def restore_node(self, node, backup_path, *, keeps_mirror):
        """Replace the node's directory, except for its log. If `fedmatch restore` fails, put the old one back."""
        old_directory = node.directory.rename(self._directory / node.name)
        old_mirror_directory = old_directory / get_mirror_directory(node).name
        if self._run_fedmatch(node, "restore", backup_path, *("--mirror", old_mirror_directory) * keeps_mirror)[0]:
            shutil.rmtree(node.directory, ignore_errors=True)
            old_directory.rename(node.directory)
        else:
            for name in (LOG_NAME, *(CONFIG_FILE, old_mirror_directory.name) * keeps_mirror):
                (old_directory / name).rename(node.directory / name)
            shutil.rmtree(old_directory)
        (node.data_directory / MARKER_FILE_NAME).unlink(missing_ok=True)
        backup_path.unlink()

    def check_damaged_site(self, site):
        code, output = self._run_fedmatch(site, "check")
        is_reported = bool(code and re.search("damaged|repaired", output))
        self._writer.write_event("damage-report", site=site.name, is_reported=is_reported, text=output)

    def withdraw_donor(self, site, dataset, kill_operation=0):
        """Withdraw the donor of the `FileDataset`, after a killed attempt if `kill_operation` is set.

        Return whether the servers have confirmed it.
        """
        arguments = "site", "withdraw", "--dataset", dataset.name, "--donor", dataset.donor, "--publish"
        fields = {"site": site.name, "dataset": dataset.name, "start_time": time.time()}
        self._withdrawn_datasets[dataset.name] = dataset
        if kill_operation:
            self._run_fedmatch(site, *arguments, "--dry-run")
            self._run_fedmatch(site, *arguments, kill_operation=kill_operation)
        code, output = self._run_fedmatch(site, *arguments)
        is_only_unconfirmed = code == 3 and "too few servers" in output and "deletion is incomplete" not in output
        fields["is_complete"] = code == 0 or is_only_unconfirmed
        fields["is_confirmed"] = fields["is_complete"] and "too few servers" not in output
        self._writer.write_event("withdrawal", **fields, code=code, text=output[-2000:])
        return fields["is_confirmed"]

    def take_over_edit(self, site, dataset):
        """Repeat `site prepare` for the edited source of the `FileDataset`, and return whether that succeeded."""
        options = "--name", dataset.name, "--side", dataset.side, "--donor-column", DONOR_COLUMN, "--threads", 1
        with self.disk_locks[site.name]:
            return self._run_command(site, "prepare", dataset.path, *options, "--lineages", dataset.lineages) == 0

    def confirm_withdrawals(self):
        """Complete and confirm the list of withdrawals at each site whose runs have paused for that."""
        start_time, reasons = time.time(), ""
        with suppress(FedmatchError):
            reasons = " ".join(s.reason or "" for s in self._cluster.client.list_runs(1, include_unfinished=True))
        for name in set(re.findall(rf"site (\S+): {_RESTORED_REASON}", reasons)):
            self._confirm_site(name, start_time)

    def confirm_withdrawals_of_idle_sites(self):
        """The same for each site that has given this reason for as long as a run would need to pause."""
        start_time, sites = time.time(), []
        with suppress(FedmatchError):
            sites = [site for overview in self._cluster.client.get_overviews() for site in overview.sites]
        names = {site.name for site in sites if site.is_connected and _RESTORED_REASON in (site.catch_up_reason or "")}
        times = {name: self._wait_start_times.get(name, time.monotonic()) for name in names}
        due_names = {name for name in names if time.monotonic() > times[name] + _PAUSE_DELAY_SECONDS}
        self._wait_start_times = {name: times[name] for name in names - due_names}
        for name in due_names:
            self._confirm_site(name, start_time)

    def _confirm_site(self, name, start_time):
        site = self._cluster.nodes[name]
        self._writer.write_event("steward-confirmation", site=name, start_time=start_time)
        with self.disk_locks[name]:
            for dataset in [dataset for dataset in [*self._withdrawn_datasets.values()] if dataset.site == name]:
                self.withdraw_donor(site, dataset)
            self._run_command(site, "confirm-withdrawals", "--yes")

    def export_run(self, site, run_id, kill_operation=0):
        """Export to a new directory, after a killed attempt if `kill_operation` is set."""
        (directory := self._directory / uuid.uuid4().hex).mkdir()
        arguments = "export", run_id, "--output", directory / "result.h5ad"
        with self.disk_locks[site.name]:
            if kill_operation:
                self._run_command(site, *arguments, kill_operation=kill_operation)
            fields = {"site": site.name, "run": run_id, "start_time": time.time(), "is_final": False}
            if self._run_command(site, *arguments) == 0:
                fields["other_files"] = [path for path in list_data_files(directory) if path != "result.h5ad"]
                self._writer.write_event("export", **fields, **describe_export(anndata.read_h5ad(arguments[-1])))
        shutil.rmtree(directory)

    def remove_runs(self, site, run_ids, kill_operation=0):
        with self.disk_locks[site.name]:
            start_time = time.time()
            code = self._run_removal(site, "remove-run", *run_ids, kill_operation=kill_operation)
            self._record_removal(site, run_ids, code, start_time)

    def prepare_and_remove_dataset(self, site, kill_operation):
        name = f"spare-{uuid.uuid4().hex[:8]}"
        options = "--name", name, "--side", "protein", "--donor-column", DONOR_COLUMN, "--threads", 1
        options += "--lineages", "none", "--cohort", "spare"
        with self.disk_locks[site.name]:
            if self._run_command(site, "prepare", self._source_path, *options) == 0:
                registrations = list_registrations(load_layout(site.directory))
                digests = [item.info.digest for item in registrations if item.info.name == name]
                start_time = time.time()
                code = self._run_removal(site, "remove-dataset", name, kill_operation=kill_operation)
                is_shared = sum(item.info.digest in digests for item in registrations) > 1
                self._record_removal(site, [] if is_shared else digests, code, start_time)

    def _record_removal(self, site, names, code, start_time):
        """Record the removal of each run id or dataset digest in `names`, with the files that it left."""
        deadline = time.monotonic() + _DELETION_SECONDS
        while paths := [path for path in list_data_files(site.directory) if any(name in path for name in names)]:
            if code or time.monotonic() > deadline:
                break
            time.sleep(0.2)
        for name in names:
            fields = {"start_time": start_time, "files": [path for path in paths if name in path]}
            self._writer.write_event("removal", site=site.name, name=name, is_complete=code == 0, **fields)
