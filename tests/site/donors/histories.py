"""Runs a steward's commands at a site without servers, and compares the site with the truth after each step.

The steward follows the remedy that a refusal names. A refusal without a working remedy fails the test, except one of
the floors, which ends the history.
"""

import io
import re
import shutil
import subprocess
import sys
from contextlib import redirect_stdout, suppress
from functools import partial
from itertools import count
from typing import NamedTuple

from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import FedmatchError, InputError, NotFoundError
from fedmatch.site.commands.imports import restore_cells
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.state.identity import end_restored_state
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.cells import open_cells, open_version_cells
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.source_check import check_source_is_unchanged
from tests.site.donors.runs import OPEN_POLICY
from tests.site.donors.sources import Dataset, Source, Specimen
from tests.site.governance.cohorts import Site
from tests.site.governance.crash_states import run_until_killed

CORRECTIONS = "none", "swap", "move", "rename", "merge"
CHANGES = "drop", "append", "sort", "requantify", "relabel", "purge", "relocate"
_SPECIMEN_SIZE, _MAX_PERSON_NUMBER, _MAX_ATTEMPT_COUNT = 24, 60, 6


class Create(NamedTuple):
    """Prepare five persons, one with two specimens. The first person of the first dataset is in the second one too."""

    layout: str = "barcodes"
    excludes_refusals: bool = False
    has_pseudonyms: bool = False
    has_donors: bool = True


class Add(NamedTuple):
    """Add three persons. `path` is "new", "reused" (that of the last batch) or "grown" (the first batch's files)."""

    dataset_index: int = 0
    path: str = "new"
    has_returning_person: bool = False
    has_refusal: bool = False
    has_option: bool = False


class Edit(NamedTuple):
    """Rewrite a source with one of `CORRECTIONS` and any of `CHANGES`, and import it."""

    correction: str = "none"
    changes: tuple = ()
    source_index: int = 0
    specimen_index: int = 0
    other_index: int = 1
    withdraws_first: bool = False
    """Whether the person who gains a specimen withdraws between the edit and its import."""
    passes_add: bool = True


class ChangeCohort(NamedTuple):
    """Prepare a dataset in a new cohort, with a map that lacks the withdrawn persons."""

    dataset_index: int = 0


class Withdraw(NamedTuple):
    specimen_index: int = 0


class Kill(NamedTuple):
    """Each command of the next step is first killed before this file operation, and then repeated."""

    operation_count: int


class Restore(NamedTuple):
    """Back the site up, delete it, and restore it."""

    includes_cells: bool = False


class Upgrade(NamedTuple):
    """The earlier steps run an earlier release."""


class FloorError(Exception):
    pass


class History:
    def __init__(self, directory, donor_floor, old_environment=None, cohort="default"):
        """`old_environment` runs an earlier release until `Upgrade`. The persons' ids P1, P2, ... are in `cohort`."""
        self._site, self._floor, self._old_environment, self._cohort = (
            Site(directory),
            donor_floor,
            old_environment,
            cohort,
        )
        self._site.layout.policy_path.write_text(OPEN_POLICY.replace("donors = 1", f"donors = {donor_floor}"))
        self._datasets, self._specimens, self._cell_specimens = [], [], {}
        self._person_numbers, self._numbers = count(1), count(1)
        self._merged_persons, self._withdrawn_persons, self._version_cells = {}, set(), {}
        self._kill_count, self.log = None, []

    @property
    def layout(self):
        return self._site.layout

    def _resolve_person(self, person):
        return self._resolve_person(self._merged_persons[person]) if person in self._merged_persons else person

    def _has_withdrawn(self, person):
        return self._resolve_person(person) in map(self._resolve_person, self._withdrawn_persons)

    def _is_usable(self, specimen):
        return specimen.has_consent and not self._has_withdrawn(specimen.person)

    def _append_cell(self, specimen):
        specimen.cells.append(cell := len(self._cell_specimens) + 1)
        self._cell_specimens[cell] = specimen

    def _create_specimen(self, person=None, size=_SPECIMEN_SIZE, has_consent=True):
        self._specimens.append(
            item := Specimen(len(self._specimens), person or next(self._person_numbers), has_consent)
        )
        for _ in range(size):
            self._append_cell(item)
        return item

    def _create_directory(self):
        return self._site.directory / f"source{next(self._numbers)}"

    def _run_old_command(self, arguments):
        command = [
            sys.executable,
            "-m",
            "fedmatch",
            "site",
            *map(str, arguments),
            "--directory",
            self._site.layout.directory,
        ]
        result = subprocess.run(command, env=self._old_environment, capture_output=True, text=True, check=False)
        assert result.returncode in (0, 2), result.stderr
        if result.returncode:
            raise InputError(result.stderr)

    def _run_command(self, *arguments):
        def run_silently():
            with redirect_stdout(io.StringIO()):
                self._site.run_command(*arguments)

        def run_refusable():
            with suppress(FedmatchError):
                run_silently()

        self.log.append(" ".join(str(item).replace(f"{self._site.directory}/", "") for item in arguments))
        if self._kill_count and not self._old_environment and run_until_killed(run_refusable, self._kill_count):
            self.log.append(f"  killed before operation {self._kill_count}, and repeated")
        try:
            return self._run_old_command(arguments) if self._old_environment else run_silently()
        except FedmatchError as error:
            self.log.append(f"  refused: {error}")
            raise

    def _write_map(self, dataset, lists_withdrawn=True):
        persons = (item for item in range(1, _MAX_PERSON_NUMBER) if lists_withdrawn or not self._has_withdrawn(item))
        rows = "".join(f"{dataset.sources[0].id_prefix}{item},{self._cohort},P{item}\n" for item in persons)
        (path := self._site.directory / f"{dataset.name}.csv").write_text("donor,cohort,person\n" + rows)
        return {"--cohort": [dataset.cohort], "--donor-map": [path]}

    def _find_remedy(self, message, dataset, is_correction):
        """Return the options that answer a refusal. None omits an option."""
        if "omit --add" in message and "already has cells" in message:
            return {"--add": None}
        if "List each of them in --donor-map" in message:
            return self._write_map(dataset)
        if "already has the donor ids" in message:
            return {"--cohort": [dataset.cohort]}
        if "--reassign-donors" in message and "has these cells" in message and is_correction:
            return {"--reassign-donors": []}
        if "has the cell names" in message and dataset.sources[0].layout == "row numbers":
            return {f"--unrelated-to={name}": [] for name in re.findall(r"--unrelated-to (\S+)", message)}
        if "has the cell names" in message and "--reassign-donors, without --add" in message and is_correction:
            return {"--reassign-donors": [], "--add": None}
        if "with another --min-counts. Either repeat the earlier options" in message:
            return {"--min-counts": [1]}
        raise AssertionError(f"the refusal names no remedy: {message}")

    def _import_source(self, dataset, source, options, is_correction=False):
        for _ in range(_MAX_ATTEMPT_COUNT):
            arguments = [*source.list_arguments(), "--name", dataset.name, "--value-scale", "counts", "--threads", 1]
            if options.get("--add") is None:
                arguments += [
                    "--side",
                    "protein",
                    "--lineages",
                    "none",
                    *["--donor-column", "donor"] * dataset.has_donors,
                ]
            arguments += [word for name, values in options.items() if values is not None for word in (name, *values)]
            try:
                return self._run_command("prepare", *arguments)
            except InputError as error:
                if re.search(
                    "Collect more donors|too few (donors|cells)|every cell of the source is of a withdrawn", str(error)
                ):
                    if "--reassign-donors" in options:
                        self.check_forbidden_cells()
                    raise FloorError from error
                options = options | self._find_remedy(str(error), dataset, is_correction)
        raise AssertionError("the remedies do not end the refusals")

    def _create_dataset(self, step):
        if len(self._datasets) == 2:
            return
        has_donors = step.has_donors or self._floor > 1
        has_pseudonyms = step.has_pseudonyms and has_donors
        # Without donors, a source must not have a withdrawn id at all.
        shares_person = self._specimens and (has_donors or self._is_usable(self._specimens[0]))
        specimens = [self._create_specimen(self._specimens[0].person if shares_person else None)]
        specimens += [self._create_specimen(size=_SPECIMEN_SIZE + index) for index in range(1, 5)]
        specimens.append(self._create_specimen(specimens[1].person, _SPECIMEN_SIZE // 3))
        specimens += [self._create_specimen(has_consent=False)] if step.excludes_refusals else []
        source = Source(self._create_directory(), step.layout, "S" if has_pseudonyms else "P", specimens)
        name, cohort = f"dataset{len(self._datasets)}", "trial" if has_pseudonyms else self._cohort
        self._datasets.append(dataset := Dataset(name, cohort, has_donors, step.excludes_refusals, [source]))
        source.write_files()
        options = {"--exclude": ["consent=no"] if step.excludes_refusals else None}
        if has_donors and cohort != "default" and not self._old_environment:
            options["--cohort"] = [cohort]
        self._import_source(dataset, source, options | (self._write_map(dataset) if has_pseudonyms else {}))

    def _add_batch(self, step):
        dataset = self._datasets[step.dataset_index % len(self._datasets)]
        first, last = dataset.sources[0], dataset.sources[-1]
        if not dataset.has_donors or (step.path == "grown" and first.is_detached):
            return
        specimens = [self._create_specimen() for _ in range(3)]
        specimens += [self._create_specimen(last.specimens[0].person)] if step.has_returning_person else []
        specimens += (
            [self._create_specimen(has_consent=False)] if step.has_refusal and dataset.excludes_refusals else []
        )
        if step.path == "grown":
            if not any(map(self._is_usable, first.specimens)):
                raise FloorError
            source = first
            source.specimens += specimens
        else:
            options = ["--min-counts", 1] * step.has_option
            source = Source(self._create_directory(), first.layout, first.id_prefix, specimens, options)
            if step.path == "reused":
                options = () if self._old_environment else ("--file", last.directory)
                with suppress(InputError):  # A withdrawal has emptied that batch, or a killed command has detached it.
                    self._run_command("detach-source", dataset.name, *options)
                source.directory, last.is_detached = last.directory, True
            dataset.sources.append(source)
        source.write_files()
        self._import_source(dataset, source, {"--add": []})

    def _correct_persons(self, step, source):
        """Return the person who gains a specimen, or None if the correction does not apply."""
        own = [item for item in source.specimens if item.has_consent]
        others = own + [item for item in self._specimens if item.has_consent and item not in own]
        specimen = own[step.specimen_index % len(own)]
        old = specimen.person
        new = (
            next(self._person_numbers) if step.correction == "rename" else others[step.other_index % len(others)].person
        )
        if step.correction == "none" or self._resolve_person(old) == self._resolve_person(new):
            return None
        if step.correction == "merge":
            if self._has_withdrawn(old) or self._has_withdrawn(new):
                return None
            try:
                self._run_command("donors", "link", f"{self._cohort}:P{old}", f"{self._cohort}:P{new}")
            except NotFoundError:  # One of them is only in a dataset without donors.
                return None
            self._merged_persons[self._resolve_person(old)] = self._resolve_person(new)
        replacements = {old: new, new: old} if step.correction == "swap" else {old: new}
        for item in [specimen] if step.correction == "move" else own:
            item.person = replacements.get(item.person, item.person)
        return new

    def _change_cells(self, changes, source):
        for specimen in source.specimens:
            if "drop" in changes and len(specimen.cells) > 2:
                specimen.cells.pop(0)
            if "append" in changes:
                self._append_cell(specimen)
        source.is_reversed ^= "sort" in changes
        source.label = f"label{next(self._numbers)}" if "relabel" in changes else source.label
        # New values under row numbers would leave nothing by which to recognize a cell.
        source.quantification += "requantify" in changes and source.layout != "row numbers"

    def _edit_source(self, step):
        pairs = [(dataset, item) for dataset in self._datasets for item in dataset.sources if not item.is_detached]
        dataset, source = pairs[step.source_index % len(pairs)]
        if not any(map(self._is_usable, source.specimens)):
            return
        if "purge" in step.changes and dataset.has_donors:
            source.specimens = list(filter(self._is_usable, source.specimens))
        gaining_person = self._correct_persons(step, source) if dataset.has_donors else None
        self._change_cells(step.changes, source)
        if "relocate" in step.changes and not step.withdraws_first:  # A moved source counts as deleted.
            source.directory = source.directory.rename(self._create_directory())
        source.write_files()
        if step.withdraws_first and gaining_person and not self._has_withdrawn(gaining_person):
            with suppress(NotFoundError):
                self._withdraw_person(gaining_person, is_correction=True)
        options = {"--add": [] if step.passes_add and source is not dataset.sources[0] else None}
        self._import_source(dataset, source, options, is_correction=bool(gaining_person))

    def _change_cohort(self, step):
        dataset = self._datasets[step.dataset_index % len(self._datasets)]
        if dataset.has_donors and len(dataset.sources) == 1:
            dataset.cohort = f"cohort{next(self._numbers)}"
            options = self._write_map(dataset, lists_withdrawn=False) | {"--reassign-donors": []}
            self._import_source(dataset, dataset.sources[0], options)

    def _withdraw_person(self, person, is_correction=False):
        for dataset in (item for item in self._datasets if not item.has_donors):
            options = "--donor-column", "donor", "--cohort", dataset.cohort
            unrelated = [f"--unrelated-to={item.name}" for item in self._datasets if item is not dataset]
            self._run_command(
                "donors", "assign", dataset.name, *options, *unrelated * (dataset.sources[0].layout == "row numbers")
            )
            dataset.has_donors = True
        options = (
            ("--cohort", self._cohort)
            if self._cohort == "default" or not self._old_environment
            else ("--dataset", self._cohort)
        )
        for _ in range(_MAX_ATTEMPT_COUNT):
            try:
                self._run_command("withdraw", *options, "--donor", f"P{person}")
            except NotFoundError:
                raise
            except InputError as error:
                pairs = [
                    (dataset, item) for dataset in self._datasets for item in dataset.sources if not item.is_detached
                ]
                pairs = [pair for pair in pairs if re.match(rf"{pair[1].directory}/\S+ has changed", str(error))]
                assert pairs, f"the refusal names no remedy: {error}"
                self._import_source(*pairs[0], {}, is_correction)
            else:
                self._withdrawn_persons.add(person)
                return
        raise AssertionError("the remedies do not end the refusals")

    def _withdraw_specimen(self, step):
        specimens = [item for dataset in self._datasets for item in dataset.list_specimens() if item.has_consent]
        if len({self._resolve_person(item.person) for item in specimens if self._is_usable(item)}) > 1:
            self._withdraw_person(specimens[step.specimen_index % len(specimens)].person)

    def _restore_site(self, step):
        layout, path = self._site.layout, self._site.directory / f"backup{next(self._numbers)}.zip"
        self.log.append(f"restore {step}")
        assert not write_backup(layout.directory, path, includes_cells=step.includes_cells).losses
        shutil.rmtree(layout.directory)
        restore_backup(path, layout.directory)
        end_restored_state(layout)
        for registration in list_registrations(layout):  # As a serving site does.
            for version in registration.list_versions()[::-1]:
                restore_cells(layout, version, thread_count=1)

    def _upgrade_site(self, _):
        self._old_environment = None
        migrate_site(self._site.layout, thread_count=1)

    def _iterate_versions(self):
        """Yield each dataset and version, with the cells of its prepared dataset and those of its partitions."""
        layout, datasets = self._site.layout, {item.name: item for item in self._datasets}
        for version in (item for current in list_registrations(layout) for item in current.list_versions()):
            prepared = open_dataset(layout, version.info.digest).coordinates
            stored = open_cells(layout, version.info.name, version.manifest).read_coordinates()
            prepared, stored = (
                [] if item is None else item[item[:, 1] == 1, 0].astype(int).tolist() for item in (prepared, stored)
            )
            yield datasets[version.info.name], version, prepared, stored

    def _describe_cells(self, cells):
        return f"{len(cells)} cells of the persons {sorted({self._cell_specimens[cell].person for cell in cells})}"

    def check_forbidden_cells(self):
        for dataset, _, prepared, stored in self._iterate_versions():
            specimens = {cell: self._cell_specimens[cell] for cell in (*prepared, *stored)}
            cells = [cell for cell, item in specimens.items() if not item.has_consent]
            assert not cells, f"{dataset.name} stores excluded cells: {self._describe_cells(cells)}"
            cells = [cell for cell, item in specimens.items() if dataset.has_donors and not self._is_usable(item)]
            assert not cells, f"{dataset.name} stores withdrawn cells: {self._describe_cells(cells)}"

    def _check_labels(self, dataset, version, stored):
        labels = {
            cell: item.label for item in dataset.sources for specimen in item.specimens for cell in specimen.cells
        }
        with suppress(InputError):
            check_source_is_unchanged(self._site.layout, version)
            values = open_version_cells(self._site.layout, version).read_column("label")
            cells = [cell for cell, value in zip(stored, values, strict=True) if labels.get(cell, value) != value]
            assert not cells, f"{dataset.name} has outdated labels for {self._describe_cells(cells)}"

    def check_site(self):
        self.check_forbidden_cells()
        current_cells = {}
        for dataset, version, prepared, stored in self._iterate_versions():
            assert len(set(prepared)) == len(prepared), f"{dataset.name} stores cells twice"
            assert prepared == stored, f"the partitions of {dataset.name} differ from its prepared dataset"
            specimens = (item for item in dataset.list_specimens() if item.has_consent)
            expected = {
                cell for item in specimens if not dataset.has_donors or self._is_usable(item) for cell in item.cells
            }
            lost = expected & self._version_cells.get(version.key, set()) - set(prepared)
            assert not lost, f"an earlier version of {dataset.name} has lost {self._describe_cells(lost)}"
            self._version_cells[version.key], current_cells[dataset] = set(prepared), expected - set(prepared)
            if stored:
                self._check_labels(dataset, version, stored)
        for dataset, missing in current_cells.items():
            assert not missing, f"{dataset.name} lacks {self._describe_cells(missing)}"

    def apply_step(self, step):
        methods = {
            Create: self._create_dataset,
            Add: self._add_batch,
            Edit: self._edit_source,
            ChangeCohort: self._change_cohort,
            Withdraw: self._withdraw_specimen,
            Restore: self._restore_site,
            Upgrade: self._upgrade_site,
            Kill: partial(setattr, self, "_kill_count"),
        }
        methods[type(step)](step.operation_count if isinstance(step, Kill) else step)
        if not isinstance(step, Kill):
            self._kill_count = None
            if not self._old_environment:
                self.check_site()


def run_history(directory, donor_floor, steps, **options):
    """Return False if the donor floor has ended the history."""
    history = History(directory, donor_floor, **options)
    try:
        for step in steps:
            history.apply_step(step)
    except FloorError:
        return False
    except Exception as error:
        error.add_note("\n".join([f"floor {donor_floor}: {steps}", *history.log]))
        raise
    return True
