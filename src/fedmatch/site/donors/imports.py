"""The registry's part in an import: it asks before any cell is stored, and records the answers with the dataset."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.preparation.donors import read_donors
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.store.manifest import Batch, Manifest, Partition
from fedmatch.errors import InputError
from fedmatch.site.donors.assignment import assign_cells
from fedmatch.site.donors.columns import check_other_columns
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.excluded_cells import read_unfiltered_source
from fedmatch.site.donors.hashes import format_names_digests, sum_name_hashes
from fedmatch.site.donors.identification import SourceDonors, create_aliases, identify_donors, identify_excluded_donors
from fedmatch.site.donors.joins import JoinedSource, hash_cell_names
from fedmatch.site.donors.overlap import Overlap, find_overlap, join_own_versions
from fedmatch.site.donors.reassignment import Reassignment, reassign_cells
from fedmatch.site.donors.records import (
    DEFAULT_COHORT,
    Attribution,
    Donor,
    DonorId,
    PersonWithdrawal,
    RegistryEntry,
    RowDonors,
)
from fedmatch.site.donors.registry import DatasetWithdrawal, read_registry
from fedmatch.site.donors.review import CopyReview
from fedmatch.site.donors.rows import list_row_records, read_remaining_mask
from fedmatch.site.donors.tokens import compute_donor_token, select_reported_ids
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.datasets import list_stored_directories, lock_withdrawals
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import write_tombstone


class ImportKind(NamedTuple):
    is_addition: bool = False
    is_synthetic: bool = False
    has_same_files: Callable[[Batch], bool] = lambda batch: False
    """Whether the source has a file with which a stored batch is compared."""


class DonorAdmission:
    """One attempt to register a version of the dataset `name`, which follows `current`. Only the commits write."""

    def __init__(
        self, layout: SiteLayout, name: str, current: Registration | None, declaration: Declaration | None = None
    ) -> None:
        self._layout, self._name, self._current = layout, name, current
        self._declaration = declaration or Declaration()
        self._stored = self._registry = read_registry(layout)
        self._entry = RegistryEntry(self._stored.next_serial_number)
        self._attribution = self._get_current_attribution()
        """The attribution of the new version, without its digest and tokens."""
        self._reported_ids: tuple[DonorId, ...] = ()
        self._source_donors: dict[str, Donor] = {}
        self._reassignments: list[Reassignment] = []
        self._assignments: list[Reassignment] = []
        """Those of the earlier versions without donors."""
        self._is_examined = False
        self.repeated_batches: dict[str, dict[int, bool]] = {}
        """See `Overlap`."""
        self.added_values: set[str] | None = None
        """The source's donors with a cell that the dataset has never had. None if that is unknown."""
        self.notes: list[str] = []

    def _get_current_attribution(self) -> Attribution:
        key = self._name, self._current.info.digest if self._current else ""
        return self._stored.attributions.get(key) or Attribution(*key, DEFAULT_COHORT, {})

    def _find_overlap(
        self, source: CellSource, indices: Array, values: Sequence[str], workers: Workers, kind: ImportKind
    ) -> tuple[SourceDonors, Overlap]:
        def is_join_needed(version: Registration) -> bool:
            if (version.info.name, version.info.digest) in self._stored.attributions:
                return self._declaration.reassigns_donors
            return bool(values) and version.info.name == self._name

        digest = self._current.info.digest if self._current else None
        joined = JoinedSource(
            self._name,
            hash_cell_names(source),
            source.has_positional_names,
            indices,
            values,
            kind.is_addition,
            kind.is_synthetic or self._name in self._declaration.unrelated_names,
            kind.has_same_files,
        )
        overlap = find_overlap(self._layout, self._stored, source, joined, digest, is_join_needed, workers)
        digests = format_names_digests(sum_name_hashes(joined.name_hashes, indices, len(values))) if values else []
        return SourceDonors(self._name, digest, values, digests, overlap.copies), overlap

    def _join_excluded_cells(
        self, source: CellSource, column: str, donors: SourceDonors, overlap: Overlap, workers: Workers
    ) -> SourceDonors:
        """Complete `overlap` with the stored cells that the source has, but leaves out. Return all its donors."""
        forms = {*(item.normal_form for item in self._stored.ids), *map(normalize_id, self._declaration.donor_map)}
        unfiltered = overlap.incomplete_digests and read_unfiltered_source(source, column, donors.values, forms)
        if not unfiltered:
            return donors
        joined = overlap.source._replace(
            name_hashes=hash_cell_names(unfiltered.cells),
            donor_indices=unfiltered.donor_indices,
            values=unfiltered.values,
        )
        copies = list(overlap.copies)
        found = {copy[:4] for copy in copies}
        for join in join_own_versions(
            self._layout, self._stored, unfiltered.cells, joined, overlap.incomplete_digests, workers
        ):
            copies += [copy for copy in join.list_copies() if copy[:4] not in found]
            if (key := (self._name, join.version.info.digest)) in overlap.joins:
                overlap.joins[key] = join
        overlap.copies = copies
        return donors._replace(values=unfiltered.values, copies=copies)

    def examine_source(
        self, source: CellSource, donor_column: str | None, workers: Workers, kind: ImportKind | None = None
    ) -> frozenset[str]:
        """Raise `InputError` for an open question. Return the values of `donor_column` whose cells must be omitted."""
        declaration, stored, kind, self._is_examined = self._declaration, self._stored, kind or ImportKind(), False
        if donor_column is None and (declaration.cohort or declaration.donor_map or declaration.reassigns_donors):
            raise InputError("--cohort, --donor-map and --reassign-donors require --donor-column")
        if not source.cell_count:
            return frozenset()
        indices, values = (
            read_donors(source, donor_column) if donor_column else (np.zeros(source.cell_count, np.int32), ())
        )
        donors, overlap = self._find_overlap(source, indices, values, workers, kind)
        self.repeated_batches = overlap.repeated_batches
        cohort, ids = identify_donors(stored, donors, declaration)
        if donor_column:
            donors = self._join_excluded_cells(source, donor_column, donors, overlap, workers)
        all_ids = identify_excluded_donors(stored, donors, declaration, cohort) | ids
        joined_values = [donors.values[copy.donor_index] for copy in donors.copies if values]
        self._add_ids(cohort, ids | {value: all_ids[value] for value in joined_values})
        unrelated_names = {*declaration.unrelated_names, *set(self._attribution.unrelated_names) - {self._name}}
        review = CopyReview(self._registry, donors, all_ids, unrelated_names, declaration.reassigns_donors)
        if donor_column is None:
            review.check_anonymous_source()
            check_other_columns(self._registry, source, None, indices == 0, unrelated_names)
            return frozenset()
        ordered_ids = [all_ids[value] for value in donors.values]
        anonymous_joins = [join for key, join in overlap.joins.items() if key not in stored.attributions]
        review.check_anonymous_datasets(is_assignment=bool(anonymous_joins))
        if not declaration.reassigns_donors:
            review.check_persons()
        review.check_returning_cells(stored, declaration, kind.is_addition)
        if declaration.reassigns_donors:
            self._reassign_donors(review, overlap, ordered_ids)
        review.check_cell_names(self._registry)
        self._source_donors = {
            value: Donor(ids[value], value, "", donors.names_digests[index]) for index, value in enumerate(values)
        }
        omitted = {value: item for value, item in ids.items() if self._registry.has_withdrawn_person([item])}
        is_kept = np.array([value not in omitted for value in values])[indices]
        check_other_columns(self._registry, source, donor_column, is_kept, unrelated_names)
        self._attribution = replace(
            self._attribution,
            cohort=cohort,
            omitted_ids=tuple(dict.fromkeys((*self._attribution.omitted_ids, *omitted.values()))),
            unrelated_names=tuple(sorted(unrelated_names - {self._name})),
            donor_column=donor_column,
            rows_digest="",
        )
        assignments = (
            assign_cells(self._layout, self._registry, self._attribution, join, ordered_ids) for join in anonymous_joins
        )
        self._assignments = list(filter(None, assignments))
        if overlap.added_indices is not None:
            self.added_values = {values[index] for index in overlap.added_indices - review.list_returning_indices()}
        self.notes += [note for item in self._assignments for note in item.notes]
        self.notes += [f"Left out the withdrawn donor {value!r}." for value in omitted]
        if declaration.cohort or declaration.donor_map:  # The counts show a misspelled cohort or id.
            persons = self._registry.find_persons(ids.values())
            known_count = sum(map(stored.has_id, persons))
            self.notes.append(f"The source has {known_count:,} known and {len(persons) - known_count:,} new person(s).")
        self._is_examined = True
        return frozenset(omitted)

    def _update_entry(self, entry: RegistryEntry) -> None:
        self._entry, self._registry = entry, self._stored.add_entry(entry, PersonWithdrawal(self._reported_ids))

    def _add_ids(self, cohort: str, ids: dict[str, DonorId]) -> None:
        aliases = create_aliases(self._stored, cohort, ids, self._declaration)
        targets = (target for alias in aliases for target in alias.targets)
        declared_ids = dict.fromkeys([*targets, *ids.values(), *(alias.id for alias in aliases)])
        new_ids = tuple(item for item in declared_ids if not self._stored.has_id(item))
        self._reported_ids = tuple(select_reported_ids(self._layout, self._stored.reported_keys, new_ids))
        self._update_entry(RegistryEntry(self._stored.next_serial_number, new_ids, aliases))
        self._reassignments, self.notes = [], []

    def _reassign_donors(self, review: CopyReview, overlap: Overlap, ids: Sequence[DonorId]) -> None:
        stored_keys = {(item.info.name, item.info.digest) for item in list_all_registrations(self._layout)}
        conflict_keys = {copy[1:3] for copy in review.list_conflicts() if not copy.is_erased}
        own_keys = {key for key in stored_keys if key[0] == self._name and key in self._stored.attributions}
        for name, digest in sorted(conflict_keys.union(own_keys if conflict_keys else ()) - overlap.joins.keys()):
            raise InputError(
                f"version {digest[:12]} of dataset {name} cannot be read, so its ids would stay wrong; follow the "
                f"advice of `fedmatch site datasets`, or run `fedmatch site remove-dataset {digest}`"
            )
        for key, join in overlap.joins.items():
            if (attribution := self._registry.attributions.get(key)) and (
                review.is_related(key[0]) or key in conflict_keys
            ):
                copies = [copy for copy in overlap.copies if copy[1:3] == key and not copy.is_erased]
                is_remaining = read_remaining_mask(self._layout, join.version)
                self._reassignments += filter(
                    None, [reassign_cells(self._registry, attribution, join, ids, is_remaining, copies)]
                )
        entry = replace(self._entry, attributions=tuple(item.attribution for item in self._reassignments))
        whole = review.reassign_whole_donors(
            self._stored.add_entry(entry, PersonWithdrawal(self._reported_ids)), stored_keys
        )
        self.notes = list(dict.fromkeys(note for item in self._reassignments for note in item.notes))
        names = sorted({item.dataset_name for item in whole})
        self.notes += [f"The ids of erased or equally named cells of dataset {name} are corrected." for name in names]
        if attributions := (*entry.attributions, *whole):
            self._update_entry(replace(entry, attributions=attributions, generation=self._stored.generation + 1))
        else:
            self.notes.append("No stored cell was found under another person's id, so none was reassigned.")

    def _collect_donors(self, manifest: Manifest, imported_batches: Collection[Batch]) -> dict[str, Donor]:
        """Return the donors of `manifest` who have not withdrawn. The other batches are those of `current`."""
        earlier, registry, donors = self._get_current_attribution(), self._registry, dict[str, Donor]()
        erased = {
            value for item in self._stored.dataset_withdrawals if item.digest == earlier.digest for value in item.donors
        }
        for batch in manifest.batches:
            is_imported = batch in imported_batches
            for value in (item.donor or "" for item in batch.partitions):
                if (donor := (self._source_donors if is_imported else earlier.donors).get(value)) is None:
                    raise InputError(f"the registry lacks the donors of dataset {self._name}; prepare its source again")
                if registry.has_withdrawn_person(donor.owner_ids) or (value in erased and not is_imported):
                    continue
                first = donors.setdefault(value, donor)
                if registry.find_persons(first.owner_ids) != registry.find_persons(donor.owner_ids):
                    raise InputError(f"dataset {self._name} has the id {value!r} for another person; use a new id")
        return donors

    def label_partitions(self, manifest: Manifest, imported_batches: Collection[Batch] = ()) -> Manifest:
        """Return the new version's `manifest` with each `person_key`, and without the partitions of withdrawn persons.

        `imported_batches` are those that have the source's donors.
        """
        if manifest.donor_column is None:
            return manifest
        donors = self._collect_donors(manifest, imported_batches)
        keys = self._registry.compute_person_keys(donors)

        def label_partition(partition: Partition) -> Partition:
            key = keys[partition.donor or ""]
            return replace(partition, person_key=None if key == partition.donor else key)

        manifest = manifest.select_partitions(lambda partition: partition.donor in donors).map_partitions(
            label_partition
        )
        file_names, counts = manifest.group_file_names(), Counter[str | None]()
        for partition in manifest.partitions:
            counts[partition.donor] += partition.cell_count
        donors = {
            value: replace(donor, person_key=keys[value], file_names=file_names[value], cell_count=counts[value])
            for value, donor in donors.items()
        }
        self._attribution = replace(self._attribution, donors=donors)
        return manifest

    def list_lacking_ids(self) -> list[DonorId]:
        """Return the persons of the current version who have not withdrawn, and have no cell in the new one."""
        key, registry = (self._name, self._current.info.digest if self._current else ""), self._registry
        old = registry.list_remaining_persons(registry.attributions.get(key, self._attribution))
        return sorted(old - registry.list_remaining_persons(self._attribution))

    def is_returned(self, withdrawal: DatasetWithdrawal) -> bool:
        """Return whether a correction has given the erased cells to a person who has not withdrawn."""
        attribution = self._registry.attributions.get((withdrawal.dataset_name, withdrawal.digest))
        donors = [attribution.donors.get(value) for value in withdrawal.donors] if attribution else []
        return any(
            not self._registry.has_withdrawn_person([item])
            for donor in donors
            if donor
            for item in donor.reassigned_ids
        )

    def is_current(self) -> bool:
        """Return whether the registry is still the one that the decisions rest on. Otherwise, start again."""
        registry = read_registry(self._layout)
        return (registry.entries, registry.withdrawals) == (self._stored.entries, self._stored.withdrawals)

    def _create_attribution(self, dataset: PreparedDataset) -> Attribution:
        donors = {
            value: replace(donor, token=compute_donor_token(dataset.secret, value))
            for value, donor in self._attribution.donors.items()
        }
        return replace(self._attribution, digest=dataset.digest, donors=donors, rows_digest="")

    def _check_reported_keys(self, attributions: Collection[Attribution]) -> None:
        """Refuse what would bring back a withdrawn donor of a dataset whose donors a restore has lost."""
        stored, tokens = self._stored, {item.digest: {d.token for d in item.donors.values()} for item in attributions}
        digests = stored.unattributed_digests and stored.unattributed_digests & {*list_stored_directories(self._layout)}
        keys = [key for key in stored.reported_keys if key.dataset_digest in digests & tokens.keys()]
        if digests and (not attributions or any(key.token not in tokens[key.dataset_digest] for key in keys)):
            raise InputError(
                "a donor was withdrawn after the site's backup, from a dataset whose donors the site lacks; repeat "
                "`fedmatch site donors assign` for it with the original --donor-column, or remove that dataset"
            )

    def _write_entry(self, records: Iterable[RowDonors], attributions: Iterable[Attribution] = ()) -> None:
        for record in (*(item.row_donors for item in self._reassignments), *records):
            write_tombstone(self._layout, record)
        if self._reported_ids:
            write_tombstone(self._layout, PersonWithdrawal(self._reported_ids))
        entry = replace(self._entry, attributions=(*self._entry.attributions, *attributions))
        if entry.attributions or entry.new_ids:
            write_tombstone(self._layout, entry)

    def commit_erasures(self, report_note: Callable[[str], None]) -> bool:
        """After a refusal of the new version, commit the reassignments if they give a cell to a withdrawn person.

        Return False if the registry has changed meanwhile, so that the attempt has to be repeated.
        """
        has_erasure = set(self._registry.dataset_withdrawals) - set(self._stored.dataset_withdrawals)
        if self._is_examined and self._entry.attributions and has_erasure:
            with lock_withdrawals(self._layout):
                if not self.is_current():
                    return False
                self._write_entry(())
            for note in dict.fromkeys(note for item in self._reassignments for note in item.notes):
                report_note(note)
        return True

    def commit(self, dataset: PreparedDataset, manifest: Manifest, get_partition_indices: Callable[[], Array]) -> None:
        """Attribute the cells of `dataset`. Call it with `lock_withdrawals` held, before writing its registration."""
        if manifest.donor_column is None:
            self._check_reported_keys(())
            return
        attribution, records = self._create_attribution(dataset), [item.row_donors for item in self._assignments]
        attributions = [item.attribution for item in self._assignments]
        self._check_reported_keys([*attributions, attribution])
        donors, earlier = attribution.donors, self._registry.attributions.get((self._name, dataset.digest))
        has_shared_keys = len({donor.person_key for donor in donors.values()}) < len(donors)
        is_reassigned = bool(earlier and earlier.rows_digest)
        if has_shared_keys or is_reassigned or list_row_records(self._layout, self._name, dataset.digest):
            positions = {value: index for index, value in enumerate(donors)}
            table = np.array([positions[item.donor or ""] for item in manifest.partitions], np.int32)
            attribution, record = attribution.attach_rows(table[get_partition_indices()])
            records += [record] * (attribution != earlier)
        self._write_entry(records, attributions + [attribution] * (attribution != earlier))
