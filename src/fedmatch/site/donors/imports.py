"""The registry's part in an import: it asks before any cell is stored, and records the answers with the dataset."""

from collections import defaultdict
from collections.abc import Callable, Collection

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.donors import read_donors
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.store.manifest import Batch, Manifest, Partition
from fedmatch.errors import InputError
from fedmatch.site.donors.assignment import assign_rows
from fedmatch.site.donors.columns import check_other_columns
from fedmatch.site.donors.copies import find_copies
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.hashes import compute_names_digests
from fedmatch.site.donors.identification import CopyReview, SourceDonors, create_aliases, identify_donors
from fedmatch.site.donors.records import (
    DEFAULT_COHORT,
    Attribution,
    Donor,
    DonorId,
    PersonWithdrawal,
    RegistryEntry,
    RowDonors,
)
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.donors.tokens import compute_donor_token, select_reported_ids
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.datasets import list_stored_directories, open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import write_tombstone


class DonorAdmission:
    """One attempt to register a version of the dataset `name`, which follows `current`. Only `commit` writes."""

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
        self._assigned_rows: list[RowDonors] = []
        self.notes: list[str] = []

    def _get_current_attribution(self) -> Attribution:
        key = self._name, self._current.info.digest if self._current else ""
        return self._registry.attributions.get(key) or Attribution(*key, DEFAULT_COHORT, {})

    def examine_source(self, source: CellSource, donor_column: str | None, workers: Workers) -> frozenset[str]:
        """Raise `InputError` for an open question. Return the values of `donor_column` whose cells must be omitted."""
        declaration, stored = self._declaration, self._stored
        if donor_column is None and (declaration.cohort or declaration.donor_map or declaration.reassigns_donors):
            raise InputError("--cohort, --donor-map and --reassign-donors require --donor-column")
        if not source.cell_count:
            return frozenset()
        indices, values = (
            read_donors(source, donor_column) if donor_column else (np.zeros(source.cell_count, np.int32), ())
        )
        digests = compute_names_digests(source.iterate_cell_names(), indices, len(values)) if values else []
        copies = find_copies(self._layout, stored, source, indices, workers)
        donors = SourceDonors(self._name, self._current.info.digest if self._current else None, values, digests, copies)
        cohort, ids = identify_donors(stored, donors, declaration)
        self._add_ids(ids)
        unrelated_names = tuple(sorted({*declaration.unrelated_names, *self._attribution.unrelated_names}))
        review = CopyReview(self._registry, donors, ids, unrelated_names, declaration.reassigns_donors)
        if donor_column is None:
            review.check_anonymous_source()
            check_other_columns(self._registry, source, None, indices == 0, unrelated_names)
            return frozenset()
        versions = self._current.list_versions() if self._current else []
        anonymous_versions = (item for item in versions if (self._name, item.info.digest) not in stored.attributions)
        self._assigned_rows = list(assign_rows(self._layout, anonymous_versions, source, indices, values, workers))
        review.check_anonymous_datasets({item.digest for item in self._assigned_rows})
        if declaration.reassigns_donors:
            self._reassign_donors(review)
        else:
            review.check_persons()
        review.check_cell_names(self._registry)
        self._source_donors = {
            value: Donor(ids[value], value, "", digests[index]) for index, value in enumerate(values)
        }
        omitted = {value: item for value, item in ids.items() if self._registry.has_withdrawn_person([item])}
        is_kept = np.array([value not in omitted for value in values])[indices]
        check_other_columns(self._registry, source, donor_column, is_kept, unrelated_names)
        omitted_ids = tuple(dict.fromkeys((*self._attribution.omitted_ids, *omitted.values())))
        self._attribution = replace(
            self._attribution,
            cohort=cohort,
            omitted_ids=omitted_ids,
            unrelated_names=unrelated_names,
            donor_column=donor_column,
        )
        self.notes += [f"Left out the withdrawn donor {value!r}." for value in omitted]
        if declaration.cohort or declaration.donor_map:  # The counts show a misspelled cohort or id.
            persons = self._registry.find_persons(ids.values())
            known_count = sum(map(stored.has_id, persons))
            self.notes.append(f"The source has {known_count:,} known and {len(persons) - known_count:,} new person(s).")
        return frozenset(omitted)

    def _update_entry(self, entry: RegistryEntry) -> None:
        self._entry, self._registry = entry, self._stored.add_entry(entry, PersonWithdrawal(self._reported_ids))

    def _add_ids(self, ids: dict[str, DonorId]) -> None:
        aliases = create_aliases(self._stored, ids, self._declaration)
        declared_ids = dict.fromkeys([*(target for alias in aliases for target in alias.targets), *ids.values()])
        new_ids = tuple(item for item in declared_ids if not self._stored.has_id(item))
        self._reported_ids = tuple(select_reported_ids(self._layout, self._stored.reported_keys, new_ids))
        self._update_entry(RegistryEntry(self._stored.next_serial_number, new_ids, aliases))
        self.notes = []

    def _reassign_donors(self, review: CopyReview) -> None:
        attributions, self.notes = review.create_reassignments()
        if attributions:
            self._update_entry(replace(self._entry, attributions=attributions, generation=self._stored.generation + 1))

    def _collect_donors(self, manifest: Manifest, imported_batches: Collection[Batch]) -> dict[str, Donor]:
        """Return the donors of `manifest` who have not withdrawn. The other batches are those of `current`."""
        earlier, registry, donors = self._get_current_attribution(), self._registry, dict[str, Donor]()
        erased = {
            value for item in registry.dataset_withdrawals if item.digest == earlier.digest for value in item.donors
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
        file_names = defaultdict[str | None, list[str]](list)
        for partition in manifest.partitions:
            file_names[partition.donor] += partition.values_name, partition.annotations_name
        donors = {
            value: replace(donor, person_key=keys[value], file_names=tuple(file_names[value]))
            for value, donor in donors.items()
        }
        self._attribution = replace(self._attribution, donors=donors)
        return manifest

    def is_current(self) -> bool:
        """Return whether the registry is still the one that the decisions rest on. Otherwise, start again."""
        registry = read_registry(self._layout)
        return (registry.entries, registry.withdrawals) == (self._stored.entries, self._stored.withdrawals)

    def _create_attribution(self, dataset: PreparedDataset, donors: dict[str, Donor]) -> Attribution:
        donors = {
            value: replace(donor, token=compute_donor_token(dataset.secret, value)) for value, donor in donors.items()
        }
        return replace(self._attribution, digest=dataset.digest, donors=donors)

    def _create_assignment(self, rows: RowDonors) -> Attribution:
        values = [rows.values[index] for index in np.unique(rows.indices) if index >= 0]
        donors = {value: self._source_donors[value] for value in values}
        return self._create_attribution(open_dataset(self._layout, rows.digest), donors)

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

    def commit(self, dataset: PreparedDataset, manifest: Manifest, get_partition_indices: Callable[[], Array]) -> None:
        """Attribute the cells of `dataset`. Call it with `lock_withdrawals` held, before writing its registration."""
        if manifest.donor_column is None:
            self._check_reported_keys(())
            return
        donors, row_donors = self._attribution.donors, list(self._assigned_rows)
        attributions = [*map(self._create_assignment, row_donors), self._create_attribution(dataset, donors)]
        self._check_reported_keys(attributions)
        if attributions[-1] == self._registry.attributions.get((self._name, dataset.digest)):
            attributions.pop()
        elif len({donor.person_key for donor in donors.values()}) < len(donors):
            values = [item.donor or "" for item in manifest.partitions]
            row_donors.append(RowDonors.create(self._name, dataset.digest, get_partition_indices(), values))
        for record in row_donors:
            write_tombstone(self._layout, record)
        if self._reported_ids:
            write_tombstone(self._layout, PersonWithdrawal(self._reported_ids))
        entry = replace(self._entry, attributions=(*self._entry.attributions, *attributions))
        if entry.attributions or entry.new_ids:
            write_tombstone(self._layout, entry)
