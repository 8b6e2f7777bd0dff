"""The registry's part in an import: it asks before any cell is stored, and records the answers with the dataset."""

from collections.abc import Callable
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.donors import read_donors
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.store.manifest import Manifest, Partition
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.site.donors.copies import find_copies
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.hashes import compute_names_digests, hash_cells
from fedmatch.site.donors.identification import CopyReview, SourceDonors, create_aliases, identify_donors
from fedmatch.site.donors.person_keys import compute_person_keys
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
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import write_tombstone


class DonorAdmission:
    """One attempt to register the dataset `name`. Only `commit` writes.

    `base` is the version whose donors the dataset keeps, as a successor or an addition does.
    """

    def __init__(
        self, layout: SiteLayout, name: str, declaration: Declaration | None = None, base: Registration | None = None
    ) -> None:
        self._layout, self._name, self._declaration = layout, name, declaration or Declaration()
        self._stored = self._registry = read_registry(layout)
        self._entry = RegistryEntry(self._stored.next_serial_number)
        empty = Attribution(name, "", DEFAULT_COHORT, {})
        self._attribution = self._stored.attributions.get((name, base.info.digest), empty) if base else empty
        """That of the new dataset, without its digest and tokens."""
        self._reported_ids: tuple[DonorId, ...] = ()
        self._source_donors: dict[str, Donor] = {}
        self._assigned_rows: list[RowDonors] = []
        self.added_person_count = 0
        """Of the source's persons, those that the floors count in addition to the ones of `base`."""
        self.notes: list[str] = []

    def examine_source(self, source: CellSource, donor_column: str | None, workers: Workers) -> frozenset[str]:
        """Raise `InputError` for an open question. Return the values of `donor_column` whose cells must be omitted."""
        declaration = self._declaration
        if donor_column is None and (declaration.cohort or declaration.donor_map or declaration.reassigns_donors):
            raise InputError("--cohort, --donor-map and --reassign-donors require --donor-column")
        indices, values = read_donors(source, donor_column) if donor_column else (np.zeros(source.cell_count, int), ())
        digests = compute_names_digests(source.read_cell_names(), indices, len(values)) if values else []
        versions = [item for item in list_all_registrations(self._layout) if item.info.name == self._name]
        copies = find_copies(self._layout, self._stored, source, indices, workers) if source.cell_count else []
        donors = SourceDonors(self._name, bool(versions), values, digests, copies)
        cohort, ids = identify_donors(self._stored, donors, declaration)
        self._add_ids(ids)
        own_attributions = self._stored.list_attributions(self._name)[-1:] if versions else []
        unrelated_names = set(declaration.unrelated_names).union(*(item.unrelated_names for item in own_attributions))
        review = CopyReview(self._registry, donors, ids, unrelated_names)
        if donor_column is None:
            review.check_anonymous_source()
            return frozenset()
        self._assign_versions(versions, source, indices, values, workers)
        review.check_anonymous_datasets(item.digest for item in self._assigned_rows)
        if declaration.reassigns_donors:
            self._reassign_donors(review)
        else:
            review.check_persons()
        review.check_cell_names(self._entry.attributions)
        self._attribution = replace(self._attribution, cohort=cohort, unrelated_names=tuple(sorted(unrelated_names)))
        return self._add_donors(
            {value: Donor(ids[value], "", "", digests[index]) for index, value in enumerate(values)}
        )

    def _add_ids(self, ids: dict[str, DonorId]) -> None:
        aliases = create_aliases(self._stored, ids, self._declaration)
        declared_ids = dict.fromkeys([*(target for alias in aliases for target in alias.targets), *ids.values()])
        new_ids = tuple(item for item in declared_ids if not self._stored.has_id(item))
        self._entry = replace(self._entry, new_ids=new_ids, aliases=aliases)
        self._reported_ids = tuple(select_reported_ids(self._layout, self._stored.reported_keys, new_ids))
        self._registry = self._stored.add_entry(self._entry, PersonWithdrawal(self._reported_ids))

    def _reassign_donors(self, review: CopyReview) -> None:
        attributions, notes = review.create_reassignments()
        if attributions:
            self._entry = replace(self._entry, attributions=attributions, generation=self._stored.generation + 1)
        self.notes += notes

    def _assign_versions(
        self,
        versions: list[Registration],
        source: CellSource,
        indices: Array,
        values: tuple[str, ...],
        workers: Workers,
    ) -> None:
        """Give the source's donors to the `versions` without donors that have exactly its cells in its order."""
        for digest in (item.info.digest for item in versions):
            with suppress(DamagedDatasetError):
                if (self._name, digest) in self._stored.attributions:
                    continue
                dataset = open_dataset(self._layout, digest)
                if dataset.cell_hashes is not None and dataset.cell_count == source.cell_count:
                    hashes = hash_cells(source, dataset.feature_names, workers).hashes
                    stored_hashes = dataset.restore_input_order(dataset.cell_hashes)
                    if np.array_equal(hashes, stored_hashes):
                        self._assigned_rows.append(RowDonors.create(self._name, digest, indices, values))

    def _add_donors(self, donors: dict[str, Donor]) -> frozenset[str]:
        self._source_donors, registry, earlier = donors, self._registry, self._attribution.donors
        omitted = {value: donor.id for value, donor in donors.items() if registry.has_withdrawn_person([donor.id])}
        kept = {value: donor for value, donor in donors.items() if value not in omitted}
        for value in kept.keys() & earlier.keys():
            if registry.find_persons(earlier[value].owner_ids) != registry.find_persons([kept[value].id]):
                raise InputError(
                    f"dataset {self._name} has the id {value!r} for another person; give this one a new id"
                )
        omitted_ids = tuple(dict.fromkeys((*self._attribution.omitted_ids, *omitted.values())))
        self._attribution = replace(self._attribution, donors=kept | earlier, omitted_ids=omitted_ids)
        keys = compute_person_keys(registry, self._attribution.donors)
        self.added_person_count = len({keys[value] for value in kept} - {keys[value] for value in earlier})
        self.notes += [f"Left out the withdrawn donor {value!r}." for value in omitted]
        return frozenset(omitted)

    def label_partitions(self, manifest: Manifest) -> Manifest:
        """Return the new dataset's `manifest` with the `person_key` of each partition."""
        values = [item.donor for item in manifest.partitions if item.donor is not None]
        keys = compute_person_keys(self._registry, {value: self._attribution.donors[value] for value in values})

        def label_partition(partition: Partition) -> Partition:
            key = keys.get(partition.donor or "")
            return replace(partition, person_key=None if key == partition.donor else key)

        return manifest.map_partitions(label_partition)

    def is_current(self) -> bool:
        """Return whether the registry is still the one that the decisions rest on. Otherwise, start again."""
        registry = read_registry(self._layout)
        return (registry.entries, registry.withdrawals) == (self._stored.entries, self._stored.withdrawals)

    def _create_attribution(self, dataset: PreparedDataset, donors: dict[str, Donor]) -> Attribution:
        donors = {
            value: replace(donor, token=compute_donor_token(dataset.secret, value)) for value, donor in donors.items()
        }
        return replace(self._attribution, digest=dataset.digest, donors=donors)

    def commit(self, dataset: PreparedDataset, manifest: Manifest, get_partition_indices: Callable[[], Array]) -> None:
        """Attribute the cells of `dataset`. Call it with `lock_withdrawals` held, before writing its registration."""
        if manifest.donor_column is None:
            return
        keys = {item.donor or "": item.person_key or item.donor or "" for item in manifest.partitions}
        donors = {value: replace(self._attribution.donors[value], person_key=key) for value, key in keys.items()}
        attributions = [
            self._create_attribution(open_dataset(self._layout, item.digest), self._source_donors)
            for item in self._assigned_rows
        ]
        attributions.append(self._create_attribution(dataset, donors))
        attributions = [
            item for item in attributions if item != self._stored.attributions.get((self._name, item.digest))
        ]
        row_donors = list(self._assigned_rows)
        if attributions and len(set(keys.values())) < len(keys):
            values = [item.donor or "" for item in manifest.partitions]
            row_donors.append(RowDonors.create(self._name, dataset.digest, get_partition_indices(), values))
        for record in row_donors:
            write_tombstone(self._layout, record)
        if self._reported_ids:
            write_tombstone(self._layout, PersonWithdrawal(self._reported_ids))
        entry = replace(self._entry, attributions=(*self._entry.attributions, *attributions))
        if entry.attributions or entry.new_ids:
            write_tombstone(self._layout, entry)
