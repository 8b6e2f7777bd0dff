"""Random commands and faults at one site, compared after each step with a dictionary from persons to cells."""

import copy
import os
import random
import shutil
from collections import Counter
from contextlib import closing, suppress
from itertools import count

import pytest

from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import InputError
from fedmatch.protocol.instructions import RejectionError
from fedmatch.site.commands.imports import restore_cells
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.donors.tokens import GENERATION_SCOPE, read_withdrawal_keys
from fedmatch.site.export import load_result
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.governance.withdrawal import accept_registry, repeat_withdrawals
from fedmatch.site.state.identity import end_restored_state
from fedmatch.site.storage.catalog import list_all_registrations, list_registrations
from fedmatch.site.storage.cells import create_cell_store, list_referenced_names, open_cells
from fedmatch.site.storage.datasets import get_dataset_directories, open_dataset
from fedmatch.site.storage.records import SiteLedger, read_site_record
from tests.site.donors.model import Batch, Dataset, Model, Sample, Version, list_cell_names
from tests.site.donors.runs import OPEN_POLICY, count_stored_matches, store_run
from tests.site.governance.cohorts import Site
from tests.site.governance.crash_states import run_until_killed

_COHORTS, _IDS = ("default", "trial"), tuple("1234567")
_STEP_COUNTS = {
    "import_dataset": 2,
    "add_batch": 2,
    "copy_dataset": 1,
    "link_persons": 2,
    "edit_source": 2,
    "delete_source": 1,
    "correct_swap": 1,
    "withdraw_person": 4,
    "lose_disk": 1,
    "back_up_site": 1,
    "restore_site": 2,
}


class InapplicableStepError(Exception):
    pass


class Experiment:
    """Each method of `_STEP_COUNTS` changes the site and the model alike."""

    def __init__(self, directory, seed):
        self.site, self.model, self.random = Site(directory), Model(), random.Random(seed)
        self.layout, self.numbers, self.counts = self.site.layout, count(), Counter()
        self.layout.policy_path.write_text(OPEN_POLICY)
        self.server_keys, self.backup_model, self.backup_sources = frozenset(), None, {}

    def run_command(self, *arguments):
        """Run it to its end, in half of the cases after a killed attempt."""
        if self.model.versions and self.random.random() < 0.5:
            operation_count = round(400 ** self.random.random())
            self.counts["kill"] += run_until_killed(lambda: self.site.run_command(*arguments), operation_count)
            if self.random.random() < 0.5:
                complete_erasures(self.layout)
        self.site.run_command(*arguments)

    def create_batch(self, used_values=()):
        """Return new cells of known and new persons, of which some have a pseudonym or are in a pool."""
        cohort, number = self.random.choice(_COHORTS), next(self.numbers)
        values = [value for value in self.random.sample(_IDS, 3) if value not in used_values]
        samples = [Sample(next(self.numbers), value, ((cohort, value),)) for value in values]
        samples.append(Sample(next(self.numbers), f"new{number}", ((cohort, f"new{number}"),)))
        rows = []
        for value, member_count in self.random.sample(
            [(f"code{number}", 1), (f"pool{number}", 2)], self.random.randrange(3)
        ):
            ids = tuple((self.random.choice(_COHORTS), item) for item in self.random.sample(_IDS, member_count))
            samples.append(Sample(next(self.numbers), value, ids))
            rows += [f"{value},{','.join(item)}" for item in ids]
            if member_count == 1:
                self.model.link_ids((cohort, value), *ids)
        batch = Batch(self.site.directory / f"batch{number}.h5ad", ["--cohort", cohort], samples)
        if rows:
            (path := batch.path.with_suffix(".csv")).write_text("\n".join(["donor,cohort,person", *rows]))
            batch.options += ["--donor-map", path]
        batch.write_source("first")
        return batch

    def prepare_batch(self, name, batch, *options):
        dataset = self.model.datasets[name]
        common = "--name", name, "--side", "protein", "--donor-column", "donor", "--lineages", "none", "--threads", 1
        self.run_command("prepare", batch.path, *common, "--value-scale", "counts", *batch.options, *options)
        batch.imported_content = batch.path.read_bytes()
        dataset.samples = dataset.samples | set(batch.samples)
        for sample in batch.samples:
            for item in sample.owner_ids:
                self.model.link_ids(item)

    def choose_batch(self, is_eligible=lambda dataset: True):
        """Return a dataset name and one of its batches, with a source file and a remaining sample."""
        pairs = [
            (name, batch)
            for name, dataset in self.model.datasets.items()
            for batch in dataset.batches
            if is_eligible(dataset) and batch.path.exists() and not dataset.samples.isdisjoint(batch.samples)
        ]
        if not pairs:
            raise InapplicableStepError
        return self.random.choice(pairs)

    def import_dataset(self):
        name, batch = f"dataset-{next(self.numbers)}", self.create_batch()
        self.model.datasets[name] = Dataset([batch])
        self.prepare_batch(name, batch)

    def add_batch(self):
        if not (names := [name for name, dataset in self.model.datasets.items() if dataset.samples]):
            raise InapplicableStepError
        dataset = self.model.datasets[name := self.random.choice(names)]
        batch = self.create_batch({item.value for other in dataset.batches for item in other.samples})
        dataset.batches.append(batch)
        self.prepare_batch(name, batch, "--add")

    def copy_dataset(self):
        (original_name, original), name = self.choose_batch(), f"copy-{next(self.numbers)}"
        batch = Batch(self.site.directory / f"{name}.h5ad", original.options, original.samples)
        batch.write_source("first")
        self.model.datasets[original_name].allows_swap, self.model.datasets[name] = (
            False,
            Dataset([batch], allows_swap=False),
        )
        self.prepare_batch(name, batch)

    def link_persons(self):
        ids = self.random.sample(sorted(self.model.person_ids), 2)
        arguments = "donors", "link", *map(":".join, ids)
        if self.model.is_withdrawn(ids[0]) != self.model.is_withdrawn(ids[1]):
            with pytest.raises(InputError, match="only one of them has withdrawn"):
                self.site.run_command(*arguments)
            return
        self.run_command(*arguments)
        self.model.link_ids(*ids)

    def edit_source(self):
        self.choose_batch()[1].write_source(f"edit{next(self.numbers)}")

    def delete_source(self):
        self.choose_batch()[1].path.unlink()

    def correct_swap(self):
        """The backup follows at once, because a site that is restored from before a swap waits for its steward."""
        name, batch = self.choose_batch(lambda dataset: dataset.allows_swap and len(dataset.batches) == 1)
        first, second = batch.samples[:2]
        if not self.model.person_ids[first.owner_ids[0]].isdisjoint(second.owner_ids):
            raise InapplicableStepError
        first.value, first.owner_ids, second.value, second.owner_ids = (
            second.value,
            second.owner_ids,
            first.value,
            first.owner_ids,
        )
        batch.write_source("swapped")
        self.model.datasets[name].allows_swap = False
        self.prepare_batch(name, batch, "--reassign-donors")
        self.check_site()
        self.back_up_site()

    def resolve_edits(self):
        for name, dataset in self.model.datasets.items():
            edited = [item for item in dataset.batches if item.has_edited_source()]
            if all(not dataset.samples.isdisjoint(item.samples) for item in edited) and self.random.random() < 0.5:
                for batch in edited:
                    self.prepare_batch(name, batch)
            elif edited:
                self.run_command("detach-source", name)
                for batch in dataset.batches:
                    batch.imported_content = None
        self.check_site()

    def withdraw_person(self):
        cohort, value = donor_id = self.random.choice(sorted(self.model.person_ids))
        person, is_repetition = self.model.person_ids[donor_id], self.model.is_withdrawn(donor_id)
        datasets = {
            name: dataset
            for name, dataset in self.model.datasets.items()
            if any(not person.isdisjoint(item.owner_ids) for item in dataset.samples)
        }
        names = [
            name
            for name, dataset in datasets.items()
            if any((item.value, item.owner_ids) == (value, (donor_id,)) for item in dataset.samples)
        ]
        arguments = "withdraw", "--donor", value, *(("--dataset", names[0]) if names else ("--cohort", cohort))
        if not is_repetition and any(
            batch.has_edited_source() and not dataset.samples.isdisjoint(batch.samples)
            for dataset in datasets.values()
            for batch in dataset.batches
        ):
            with pytest.raises(InputError, match="has changed since it was imported"):
                self.site.run_command(*arguments)
            self.counts["refused withdrawal"] += 1
        self.resolve_edits()
        self.run_command(*arguments)
        self.model.withdrawn_ids |= person
        self.check_site()
        for registration in list_registrations(self.layout):
            if (name := registration.info.name) in datasets and datasets[name].samples:
                assert not self.model.versions[name, registration.info.digest].has_withdrawal

    def lose_disk(self):
        shutil.rmtree(self.random.choice([self.layout.data_directory, self.layout.mirror_directory]))
        with closing(SiteLedger(self.layout)) as ledger:  # This and the following are what a serving site does.
            ledger.restore_records()
        complete_erasures(self.layout)
        assert not any(damage.is_lost for damage in repair_site_files(self.layout))

    def back_up_site(self):
        """A backup without the cells needs the sources as they were."""
        includes_cells, path = self.random.random() < 0.5, self.site.directory / "backup.zip"
        assert not write_backup(self.layout.directory, path, includes_cells=includes_cells).losses
        paths = () if includes_cells else self.site.directory.glob("*.h5ad")
        self.backup_sources = {path: path.read_bytes() for path in paths}
        self.backup_model = copy.deepcopy(self.model)

    def restore_site(self):
        """The site loses every directory, and has only its backup and the keys at its servers."""
        shutil.rmtree(self.layout.directory)
        restore_backup(self.site.directory / "backup.zip", self.layout.directory)
        if any(key.dataset_digest == GENERATION_SCOPE for key in self.server_keys - read_withdrawal_keys(self.layout)):
            with pytest.raises(InputError, match="site donors link"):
                repeat_withdrawals(self.layout, self.server_keys)
            accept_registry(self.layout)  # The steward gives up the lost links.
        repeat_withdrawals(self.layout, self.server_keys)
        complete_erasures(self.layout)
        end_restored_state(self.layout)
        for path, content in self.backup_sources.items():
            path.write_bytes(content)
        for version in list_all_registrations(self.layout):
            restore_cells(self.layout, version, thread_count=1)
        assert read_withdrawal_keys(self.layout) >= self.server_keys
        withdrawn_ids, self.model = self.model.withdrawn_ids, copy.deepcopy(self.backup_model)
        self.counts["repeated withdrawal"] += withdrawn_ids != self.model.withdrawn_ids
        self.model.withdrawn_ids = withdrawn_ids

    def check_version(self, registration, version, registry):
        name, digest, expected = registration.info.name, registration.info.digest, list_cell_names(version.samples)
        stored = open_cells(self.layout, name, registration.manifest).read_cell_names().to_pylist()
        assert sorted(stored) == expected
        assert sorted(filter(None, open_dataset(self.layout, digest).read_cell_names().to_pylist())) == expected
        assert count_stored_matches(self.layout, version.run_id) == len(expected)
        assert sorted(load_result(self.layout.directory, version.run_id).obs_names) == expected
        may_send = False
        with suppress(RejectionError):
            may_send = bool(
                registry.authorize_run(read_site_record(self.layout, version.run_id).request, is_finished=True)
            )
        assert may_send != version.has_withdrawal

    def check_site(self):
        """A new version has to have its dataset's samples, and gets a run."""
        model, registrations = self.model, list_all_registrations(self.layout)
        model.erase_samples()
        for info in (item.info for item in registrations):
            if (info.name, info.digest) not in model.versions:
                run_id = store_run(self.layout, info.name, info.digest)
                model.versions[info.name, info.digest] = Version(model.datasets[info.name].samples, run_id)
        assert model.versions.keys() == {(item.info.name, item.info.digest) for item in registrations}
        registry = DatasetRegistry(self.layout, "north", 1)
        for item in registrations:
            self.check_version(item, model.versions[item.info.name, item.info.digest], registry)
        for item in list_registrations(self.layout):
            assert model.versions[item.info.name, item.info.digest].samples == model.datasets[item.info.name].samples
        assert set(create_cell_store(self.layout).list_names()) == list_referenced_names(registrations)
        directories = {
            path for item in registrations for path in get_dataset_directories(self.layout, item.info.digest)
        }
        assert {path for root in self.layout.dataset_roots for path in root.iterdir()} == directories
        assert not count_pending_erasures(self.layout)
        self.server_keys |= read_withdrawal_keys(self.layout)

    def run_steps(self):
        steps = self.random.sample(list(_STEP_COUNTS), sum(_STEP_COUNTS.values()), counts=_STEP_COUNTS.values())
        for step in ["import_dataset", "import_dataset", "back_up_site", *steps]:
            print(step)
            with suppress(InapplicableStepError):
                getattr(self, step)()
                self.counts[step] += 1
            self.check_site()


@pytest.mark.parametrize("seed", range(int(os.environ.get("FEDMATCH_MODEL_SEEDS", 3))))
def test_nobody_else_loses_a_cell_and_no_withdrawn_cell_is_stored_exported_or_sent(tmp_path, seed):
    (experiment := Experiment(tmp_path, seed)).run_steps()
    print(dict(experiment.counts))
