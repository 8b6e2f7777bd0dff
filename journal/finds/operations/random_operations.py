"""Applies random operator's and steward's commands to five servers, three sites and a remote worker, and checks them.

`--variant SEED:SECONDS` selects the sequence and its duration. With `--old-python`, the nodes start with that release
and are upgraded in random order. No export may show a removed run or a withdrawn donor, or differ from the run's first
export, and a run that was not removed must export again unless it needs a replay that an erasure forbids.
"""

import random
import sys
import time

from harness import OPTIONS, poll_condition, reserve_port, run_scenario

SIDES = {"north": "protein", "south": "rna", "west": "rna"}


class Experiment:
    def __init__(self, consortium, seed):
        self.consortium, self.random, self.violations = consortium, random.Random(seed), []
        self.servers = [f"hub-{number}" for number in range(1, 6)]
        self.pairs, self.removed_runs, self.excused_exports = {}, set(), set()
        """`pairs` has the first export's pair of each cell, by run and site."""
        self.withdrawn = {site: set() for site in SIDES}
        self.backed_up_runs, self.donors, self.has_atlas, self.export_count = {}, {}, False, 0

    def report_violation(self, text):
        print("VIOLATION", text, flush=True)
        self.violations.append(text)

    def start_node(self, name):
        self.consortium.start_node(name, environment=self.consortium.create_clock(name))

    def call_command(self, *arguments, attempt_count=8):
        """Repeat the command while it exits with 3, and return whether it has succeeded."""
        for _ in range(attempt_count):
            if (result := self.consortium.run_command(*arguments, check=False)).returncode != 3:
                break
            time.sleep(2)
        if result.returncode:
            print(arguments, result.returncode, result.stderr[-500:], flush=True)
        return not result.returncode

    def read_pairs(self, run_id, site):
        exit_code, rows = self.consortium.export_rows(site, run_id, "--accept-lost-releases")
        self.export_count += 1
        return exit_code, {next(iter(row.values())): row["match_pair"] for row in rows}

    def check_export(self, run_id, site, is_settled):
        exit_code, pairs = self.read_pairs(run_id, site)
        if run_id in self.removed_runs:
            if not exit_code:
                self.report_violation(f"{site} exports the removed run {run_id}")
            return
        if exit_code:
            is_required = is_settled and (run_id, site) not in self.excused_exports
            if is_required and not poll_condition(lambda: not self.read_pairs(run_id, site)[0], 40):
                self.consortium.export_rows(site, run_id, is_shown=True)
                self.report_violation(f"{site} does not export run {run_id}")
                self.excused_exports.add((run_id, site))
            return
        donors, first_pairs = self.donors[site], self.pairs[run_id, site]
        if pairs != {cell: pair for cell, pair in first_pairs.items() if donors[cell] not in self.withdrawn[site]}:
            self.report_violation(f"the export of run {run_id} at {site} has other cells or pairs")

    def check_exports(self, sites=tuple(SIDES), is_settled=True, max_count=3):
        keys = [key for key in self.pairs if key[1] in sites]
        for key in self.random.sample(keys, min(len(keys), max_count)):
            self.check_export(*key, is_settled)

    def complete_run(self):
        partner = self.random.choice(["south", "west"])
        run_id = self.consortium.complete_run("--seed", self.random.randrange(1000), rna_site=partner)
        self.call_command("run", "transfer-labels", run_id, "--cluster", "analyst", "--column", "label")
        for site in ("north", partner):
            exit_code, self.pairs[run_id, site] = self.read_pairs(run_id, site)
            if exit_code or any(self.donors[site][cell] in self.withdrawn[site] for cell in self.pairs[run_id, site]):
                self.report_violation(f"the first export of {run_id} at {site} fails or has a withdrawn donor")

    def remove_run(self):
        if run_ids := sorted({run_id for run_id, _ in self.pairs} - self.removed_runs):
            run_id = self.random.choice(run_ids)
            if self.call_command("run", "remove", run_id, "--cluster", "analyst"):
                self.removed_runs.add(run_id)

    def withdraw_donor(self):
        site = self.random.choice(list(SIDES))
        if len(donors := sorted(set(self.donors[site].values()) - self.withdrawn[site])) > 5:
            self.withdrawn[site].add(donor := self.random.choice(donors))
            if not self.call_command("site", "withdraw", "--directory", site, "--dataset", "blood", "--donor", donor):
                self.report_violation(f"the withdrawal at {site} fails")
            time.sleep(2)

    def back_up_site(self, site=None):
        site = site or self.random.choice(list(SIDES))
        (path := self.consortium.root / f"{site}.zip").unlink(missing_ok=True)
        self.call_command("backup", "--directory", site, "--output", path)  # It exits with 1 after a lost release.
        if path.exists():
            self.backed_up_runs[site] = {run_id for run_id, _ in self.pairs}
        else:
            self.report_violation(f"the backup of {site} fails")

    def restore_site(self):
        consortium, site = self.consortium, self.random.choice(list(SIDES))
        keeps_mirror = self.random.random() < 0.5
        print(" ", site, "with its mirror" if keeps_mirror else "without its mirror", flush=True)
        consortium.stop_node(site, is_killed=True)
        consortium.delete_directories(site, *([] if keeps_mirror else [f"{site}-mirror"]))
        consortium.restore_site(site, f"{site}.zip")
        if not keeps_mirror and (any(self.withdrawn.values()) or OPTIONS.old_python):
            self.excused_exports |= {key for key in self.pairs if key[0] not in self.backed_up_runs[site]}
        self.check_exports([site], is_settled=False, max_count=1)
        self.start_node(site)
        self.check_exports([site], is_settled=False, max_count=2)
        if site == "north":
            self.admit_worker()
        if self.withdrawn[site] and not keeps_mirror:
            poll_condition(lambda: not consortium.prepare_dataset(site, check=False).returncode, 30)
        consortium.wait_for_sites(site)
        self.check_exports([site])

    def admit_worker(self):
        consortium = self.consortium
        if "worker" in consortium.processes:
            consortium.stop_node("worker")
            consortium.delete_directories("worker")
        address = "--host", "127.0.0.1", "--port", reserve_port()
        consortium.run_command("site", "add-worker", "worker", *address, "--output", "worker", "--directory", "north")
        consortium.spawn_command("worker", "site", "worker", "--directory", "worker")

    def replace_server(self):
        consortium, old_name = self.consortium, self.random.choice(self.servers)
        consortium.create_node(new_name := f"hub-{len(consortium.ports) + 1}", "server")
        self.start_node(new_name)
        if self.random.random() < 0.5:
            consortium.stop_node(old_name, is_killed=True)
        change = "--add", consortium.get_address(new_name), "--remove", old_name
        if not self.call_command("cluster", "change-servers", "--cluster", "analyst", "--authority", "ca", *change):
            self.report_violation("the change of servers fails")
        if old_name in consortium.processes:
            consortium.stop_node(old_name)
        self.servers = [new_name if name == old_name else name for name in self.servers]
        for site in SIDES:  # A backup whose servers have all been removed needs a copy of servers.toml.
            if len(consortium.ports) % 3 == 0:
                self.back_up_site(site)

    def restore_server(self):
        consortium, name = self.consortium, self.random.choice(self.servers)
        if not self.call_command("backup", "--directory", name, "--output", f"{name}.zip"):
            self.report_violation(f"the backup of {name} fails")
        self.random.choice([self.withdraw_donor, self.remove_run, self.complete_run])()
        consortium.stop_node(name, is_killed=True)
        consortium.delete_directories(name)
        consortium.run_command("restore", f"{name}.zip", "--directory", name)
        self.start_node(name)
        time.sleep(6)

    def step_clock(self):
        self.consortium.set_clock(self.random.choice([*self.servers, *SIDES]), -self.random.randrange(60, 7200))

    def update_atlas(self):
        verb = ("update",) if self.has_atlas else ("submit", "--label-column", "label")
        self.has_atlas = self.call_command("atlas", verb[0], "immune", *verb[1:], "--cluster", "analyst")
        if not self.call_command("atlas", "wait", "immune", "--cluster", "analyst", "--timeout", 60):
            self.consortium.show_command("atlas", "status", "immune", "--cluster", "analyst")
            self.report_violation("the atlas does not succeed")
            return
        site = self.random.choice(list(SIDES))
        if not poll_condition(lambda: not self.consortium.export_rows(site, "--atlas", "immune")[0], 30):
            self.consortium.export_rows(site, "--atlas", "immune", is_shown=True)
            self.report_violation(f"{site} does not export the atlas")

    def upgrade_nodes(self):
        consortium = self.consortium
        consortium.python, names = sys.executable, list(consortium.processes)
        self.random.shuffle(names)
        for name in names:
            consortium.stop_node(name)
            self.start_node(name)
            time.sleep(6)
            for python in (OPTIONS.old_python, sys.executable):
                result = consortium.run_command("run", "list", "--cluster", "analyst", check=False, python=python)
                expected = {run_id for run_id, _ in self.pairs} - self.removed_runs
                missing = [run_id for run_id in expected if run_id[:8] not in result.stdout]
                print(" upgraded", name, result.returncode, len(missing), result.stderr[-200:], flush=True)
                if missing and not (result.returncode or result.stderr):
                    self.report_violation(f"a list lacks {missing} after the upgrade of {name}")
            if self.random.random() < 0.3:
                self.remove_run()

    def start_consortium(self):
        consortium = self.consortium
        consortium.python = OPTIONS.old_python or sys.executable
        old_policy = {"format_version": 2, "atlas_embedding": None, "atlas_populations": None}
        consortium.create_nodes(tuple(self.servers), SIDES, old_policy if OPTIONS.old_python else None)
        self.donors = {site: consortium.list_donors(side) for site, side in SIDES.items()}
        for name in consortium.list_nodes("server", "shard", "site"):
            self.start_node(name)
        consortium.wait_for_sites(*SIDES)
        for _ in range(5 if OPTIONS.old_python else 2):
            self.complete_run()
        if OPTIONS.old_python:
            self.withdraw_donor()
            self.upgrade_nodes()
            self.check_exports(max_count=100)
            for site in SIDES:
                consortium.write_policy(site)
            time.sleep(3)
        self.admit_worker()
        for site in SIDES:
            self.back_up_site(site)


def find_bug(consortium):
    seed, duration_seconds = map(int, (OPTIONS.variant or "1:300").split(":"))
    (experiment := Experiment(consortium, seed)).start_consortium()
    weights = {"complete_run": 3, "restore_site": 3, "remove_run": 1, "withdraw_donor": 2, "back_up_site": 1}
    weights |= {"replace_server": 2, "restore_server": 1, "step_clock": 2, "update_atlas": 2}
    deadline, operation_count = time.monotonic() + duration_seconds, 0
    while time.monotonic() < deadline:
        (name,) = experiment.random.choices(list(weights), list(weights.values()))
        print(time.strftime("%T"), name, flush=True)
        getattr(experiment, name)()
        operation_count += 1
    experiment.check_exports(max_count=100)
    for name in (*SIDES, *experiment.servers):
        if (result := consortium.run_command("check", "--directory", name, check=False)).returncode:
            print(name, result.stdout)
    print(f"{operation_count} operations and {experiment.export_count} exports")
    return "; ".join(experiment.violations)


run_scenario(find_bug)
