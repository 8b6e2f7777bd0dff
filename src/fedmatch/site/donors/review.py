"""Asks about the cells that a source and the site give to different persons.

Every question is an `InputError` that names the options which answer it.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.errors import InputError
from fedmatch.site.donors.copies import Copy
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.identification import SourceDonors
from fedmatch.site.donors.records import Attribution, DonorId, describe_persons
from fedmatch.site.donors.registry import Registry

_MAX_LISTED_FINDINGS = 5


class _NameCopy(NamedTuple):
    """A donor of the source with exactly the cell names of a stored donor, but none of their persons."""

    donor_index: int
    dataset_name: str
    digest: str
    stored_donor: str


def _format_findings(findings: Iterable[str]) -> str:
    lines = list(dict.fromkeys(findings))
    omitted = [f"and {len(lines) - _MAX_LISTED_FINDINGS:,} more"] if len(lines) > _MAX_LISTED_FINDINGS else []
    return "".join(f"\n  {line}" for line in (*lines[:_MAX_LISTED_FINDINGS], *omitted)) + "\n"


def _format_unrelated_options(copies: Iterable[Copy | _NameCopy]) -> str:
    return " ".join(dict.fromkeys(f"--unrelated-to {copy.dataset_name}" for copy in copies))


class CopyReview:
    """Compares the persons of each copy. `registry` already has the aliases of the source's `ids`."""

    def __init__(
        self,
        registry: Registry,
        source: SourceDonors,
        ids: dict[str, DonorId],
        unrelated_names: Iterable[str],
        reassigns_donors: bool,
    ) -> None:
        self._registry, self._source, self._ids = registry, source, [ids[value] for value in source.values]
        self._unrelated_names = set(unrelated_names).union(
            item.dataset_name
            for item in registry.attributions.values()
            if source.dataset_name in set(item.unrelated_names) - {item.dataset_name}
        )
        self._unchanged_indices = {
            copy.donor_index for copy in source.copies if self._is_unchanged(copy) and not reassigns_donors
        }
        """Repeating them adds no overlap to those that a site from an earlier release may already have."""
        self._copies = [
            copy
            for copy in source.copies
            if (copy.is_exact or self.is_related(copy.dataset_name))
            and (copy.is_erased or copy.donor_index not in self._unchanged_indices)
        ]

    def is_related(self, dataset_name: str) -> bool:
        """The source's own name can be declared unrelated only in its cell names."""
        return dataset_name == self._source.dataset_name or dataset_name not in self._unrelated_names

    def _is_unchanged(self, copy: Copy) -> bool:
        """Return whether the dataset that has the name has exactly these cells, for the same persons or for none."""
        persons = self._registry.find_persons(self._ids[copy.donor_index : copy.donor_index + 1])
        is_current = (copy.dataset_name, copy.digest) == (self._source.dataset_name, self._source.current_digest)
        return is_current and copy.is_exact and persons == self._get_owners(*copy[1:4])

    def _get_owners(self, dataset_name: str, digest: str, value: str | None) -> frozenset[DonorId]:
        attribution = self._registry.attributions.get((dataset_name, digest))
        donor = attribution.donors.get(value) if attribution and value is not None else None
        return self._registry.find_persons(donor.owner_ids if donor else ())

    def _describe_copy(self, copy: Copy) -> str:
        subject = f"donor {self._ids[copy.donor_index]}" if self._ids else "the source"
        owners = describe_persons(self._get_owners(copy.dataset_name, copy.digest, copy.stored_donor))
        if copy.is_erased:
            origin = f"{owners or 'a donor'} has withdrawn from dataset {copy.dataset_name}"
        else:
            origin = f"dataset {copy.dataset_name} has " + (f"for {owners}" if owners else "without a donor")
        return f"{subject} has {copy.cell_count:,} cells that {origin}"

    def check_anonymous_source(self) -> None:
        if copies := [copy for copy in self._copies if copy.is_erased or copy.stored_donor is not None]:
            raise InputError(
                f"a withdrawal could not find these cells:{_format_findings(map(self._describe_copy, copies))}"
                "Name the source's donor column with --donor-column"
            )

    def check_anonymous_datasets(self, is_assignment: bool) -> None:
        """`is_assignment` says that a version of the source's own name gets its donors.

        Other names then raise no question, because two copies without donors would wait for each other.
        """
        copies = [copy for copy in self._copies if copy.stored_donor is None and not copy.is_erased]
        copies = [copy for copy in copies if copy.dataset_name != self._source.dataset_name]
        if copies and not is_assignment:
            raise InputError(
                f"a withdrawal could not find these cells:{_format_findings(map(self._describe_copy, copies))}"
                f"First run `fedmatch site donors assign {copies[0].dataset_name} --donor-column COLUMN`, or remove "
                "those cells with `fedmatch site remove-dataset`"
            )

    def _is_conflict(self, copy: Copy) -> bool:
        donor_id = self._ids[copy.donor_index]
        if copy.is_erased and self._registry.has_withdrawn_person([donor_id]):
            return False
        owners = self._get_owners(copy.dataset_name, copy.digest, copy.stored_donor)
        has_owner = copy.is_erased or copy.stored_donor is not None
        return has_owner and owners.isdisjoint(self._registry.find_persons([donor_id]))

    def list_conflicts(self) -> list[Copy]:
        return list(filter(self._is_conflict, self._copies))

    def check_persons(self) -> None:
        if not (conflicts := self.list_conflicts()):
            return
        options = _format_unrelated_options(conflicts)
        chance = f". If the cells or their names are equal by chance, pass {options}"
        raise InputError(
            f"the site has these cells for other persons:{_format_findings(map(self._describe_copy, conflicts))}"
            "If they are the same persons, pass their --cohort, or list the source's ids in --donor-map. If the "
            "earlier ids were wrong, pass --reassign-donors: the stored cells then belong to the persons of this "
            f"source, and are erased if those have withdrawn{chance * (not any(copy.is_exact for copy in conflicts))}"
        )

    def _list_name_copies(self, registry: Registry) -> list[_NameCopy]:
        """Names say nothing about a stored donor whose cells have been found in the source."""
        holders, found = defaultdict(list), {copy[1:4] for copy in self._source.copies}
        for key, attribution in registry.attributions.items():
            for value, donor in attribution.donors.items() if key[0] not in self._unrelated_names else ():
                holders[donor.names_digest].append((*key, value, registry.find_persons(donor.owner_ids)))
        copies, identified = [], set(self._unchanged_indices)
        identified.update(
            copy.donor_index
            for copy in self._copies
            if copy.is_erased and copy.is_exact and not self._is_conflict(copy)
        )
        for index, (item, names_digest) in enumerate(zip(self._ids, self._source.names_digests, strict=False)):
            persons, is_withdrawn = registry.find_persons([item]), registry.has_withdrawn_person([item])
            agreeing_names = {name for name, *_, owners in holders[names_digest] if owners & persons}
            copies += [
                _NameCopy(index, name, digest, value)
                for name, digest, value, owners in holders[names_digest]
                if index not in identified and name not in agreeing_names
                if (name, digest, value) not in found and not (is_withdrawn and owners <= registry.withdrawn_persons)
            ]
        return copies

    def check_cell_names(self, registry: Registry) -> None:
        """Cell names survive a change of the values, but unrelated files can also number their cells alike.

        `registry` has the reassignments too.
        """
        if copies := self._list_name_copies(registry):
            findings = (
                f"donor {self._ids[copy.donor_index]} has the cell names that dataset {copy.dataset_name} has for "
                + describe_persons(self._get_owners(*copy[1:]))
                for copy in copies
            )
            raise InputError(
                f"these may be the cells of known persons:{_format_findings(findings)}"
                "If they are, pass their --cohort, or list the source's ids in --donor-map. If that dataset's ids were "
                "wrong, prepare it again with the right ones and --reassign-donors, without --add. If the names are "
                f"equal by chance, as row numbers can be, pass {_format_unrelated_options(copies)}"
            )

    def list_returning_indices(self) -> set[int]:
        """Return the source's donors with cells that were erased from its own dataset, under other ids or not."""
        copies = [copy for copy in self._copies if copy.is_erased and copy.dataset_name == self._source.dataset_name]
        return {copy.donor_index for copy in copies}

    def check_returning_cells(self, stored: Registry, declaration: Declaration, is_addition: bool) -> None:
        """Erased cells return only under an id that the `stored` registry has, or that the donor map lists."""
        indices = {copy.donor_index for copy in self.list_conflicts() if copy.is_erased}
        for copy in self._list_name_copies(self._registry) if declaration.reassigns_donors else ():
            indices.update([copy.donor_index] * self._registry.has_withdrawn_person(self._get_owners(*copy[1:])))
        attributions = stored.list_attributions(self._source.dataset_name) if self._source.current_digest else []
        forms = {
            key.normal_form for item in attributions for key in item.list_ids() if stored.has_withdrawn_person([key])
        }
        indices.update(index for index, item in enumerate(self._ids) if item.normal_form in forms and not is_addition)
        listed_forms = set(map(normalize_id, declaration.donor_map))
        ids = [self._ids[index] for index in sorted(indices) if index < len(self._source.names_digests)]
        ids = [item for item in ids if not (stored.has_id(item) or item.normal_form in listed_forms)]
        if ids := [item for item in ids if not self._registry.has_withdrawn_person([item])]:
            raise InputError(
                f"the source's donors {list_names(item.text for item in ids)} have the cells or the ids of withdrawn "
                f"persons, but would be new persons in cohort {ids[0].cohort}. List each of them in --donor-map: with "
                "the withdrawn person, to keep them out, or with their own id, if they are somebody else"
            )

    def reassign_whole_donors(self, registry: Registry, stored_keys: Collection[tuple[str, str]]) -> list[Attribution]:
        """Return the attributions that change for the donors whose cells cannot be joined one by one.

        Those are erased cells, the cells of removed versions, and those that another dataset has with other values but
        for the same wrong persons. `registry` has the other reassignments, and `stored_keys` are the site's versions.
        """
        conflicts, new_ids = self.list_conflicts(), defaultdict[tuple[str, str, str | None], set[DonorId]](set)
        old_owners = defaultdict[int, set[DonorId]](set)
        for copy in conflicts:
            old_owners[copy.donor_index] |= self._get_owners(*copy[1:4])
            if copy.is_erased:
                new_ids[copy[1:4]].add(self._ids[copy.donor_index])
        for item in self._list_name_copies(registry):
            owners = self._get_owners(*item[1:])
            is_own, is_stored = item.dataset_name == self._source.dataset_name, item[1:3] in stored_keys
            is_corrected = not is_stored if is_own else owners <= old_owners[item.donor_index]
            if is_corrected or registry.has_withdrawn_person(owners):
                new_ids[item[1:]].add(self._ids[item.donor_index])
        attributions: dict[tuple[str, str], Attribution] = {}
        for (name, digest, value), ids in new_ids.items():
            attribution = attributions.get((name, digest)) or registry.attributions.get((name, digest))
            if attribution and value is not None and (donor := attribution.donors.get(value)):
                # An erasure has to stay in force, and the names are only those of the id's first partition.
                if registry.has_withdrawn_person(donor.owner_ids) or len(donor.file_names) > 2:
                    ids = ids.union(donor.owner_ids)
                donor = replace(donor, reassigned_ids=tuple(sorted(ids)))
                attributions[name, digest] = replace(attribution, donors=attribution.donors | {value: donor})
        return list(attributions.values())
