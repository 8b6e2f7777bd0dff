"""Decides who the donors of a source are, from the steward's declaration and exact identities, or else asks.

Every question is an `InputError` that names the options which answer it.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.errors import InputError
from fedmatch.site.donors.copies import Copy
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.records import DEFAULT_COHORT, Alias, Attribution, DonorId, describe_persons
from fedmatch.site.donors.registry import Registry

_MAX_LISTED_FINDINGS = 5


class SourceDonors(NamedTuple):
    """What is known of a source before its import."""

    dataset_name: str
    current_digest: str | None
    """The digest of the dataset that has the name so far."""
    values: Sequence[str]
    """The values of the donor column; empty without one."""
    names_digests: Sequence[str]
    copies: Sequence[Copy]


def _format_findings(findings: Iterable[str]) -> str:
    lines = list(dict.fromkeys(findings))
    omitted = [f"and {len(lines) - _MAX_LISTED_FINDINGS:,} more"] if len(lines) > _MAX_LISTED_FINDINGS else []
    return "".join(f"\n  {line}" for line in (*lines[:_MAX_LISTED_FINDINGS], *omitted)) + "\n"


def _list_own_attributions(registry: Registry, source: SourceDonors) -> list[Attribution]:
    """A removed dataset's name may be reused for other persons, but a killed import must be repeatable."""
    attributions = registry.list_attributions(source.dataset_name, source.current_digest)
    digests = {donor.names_digest for item in attributions[-1:] for donor in item.donors.values()}
    return attributions if source.current_digest or not digests.isdisjoint(source.names_digests) else []


def _find_proven_ids(registry: Registry, source: SourceDonors) -> dict[str, DonorId]:
    """Return the ids that this dataset name has had, or that another one has with exactly the same cells."""
    known_ids = {}
    for copy in source.copies:
        attribution = registry.attributions.get((copy.dataset_name, copy.digest))
        donor = attribution.donors.get(copy.stored_donor or "") if attribution and copy.is_exact else None
        if donor and donor.id == DonorId.create(donor.id.cohort, source.values[copy.donor_index]):
            known_ids[donor.id.normal_form] = donor.id
    for attribution in _list_own_attributions(registry, source):
        for item in attribution.list_ids():
            known_ids[item.normal_form] = item
    forms = {value: normalize_id(value) for value in source.values}
    return {value: DonorId.create(known_ids[form].cohort, value) for value, form in forms.items() if form in known_ids}


def _check_no_known_ids(registry: Registry, ids: Iterable[DonorId]) -> None:
    cohorts = defaultdict(set)
    for item in registry.ids:
        cohorts[item.normal_form].add(item.cohort)
    if known_ids := [item for item in ids if item.normal_form in cohorts]:
        names = sorted({cohort for item in known_ids for cohort in cohorts[item.normal_form]})
        raise InputError(
            f"the site already has the donor ids {list_names(item.text for item in known_ids)}, in cohort "
            f"{' and '.join(names)}. If they are the same persons, pass --cohort {' or --cohort '.join(names)}; a "
            "withdrawal then covers both datasets. If they are other persons, pass --cohort with a new name"
        )


def identify_donors(
    registry: Registry, source: SourceDonors, declaration: Declaration
) -> tuple[str, dict[str, DonorId]]:
    """Return the cohort of the dataset, and the id that each value of the donor column stands for."""
    if declaration.cohort:
        return declaration.cohort, {value: DonorId.create(declaration.cohort, value) for value in source.values}
    proven_ids = _find_proven_ids(registry, source) if source.values else {}
    cohorts = [item.cohort for item in _list_own_attributions(registry, source)[-1:]]
    cohort = [*cohorts, *sorted({item.cohort for item in proven_ids.values()}), DEFAULT_COHORT][0]
    ids = {value: proven_ids.get(value) or DonorId.create(cohort, value) for value in source.values}
    mapped_forms = set(map(normalize_id, declaration.donor_map))
    undeclared = (value for value in ids if value not in proven_ids and ids[value].normal_form not in mapped_forms)
    _check_no_known_ids(registry, map(ids.__getitem__, undeclared))
    return cohort, ids


def create_aliases(registry: Registry, ids: dict[str, DonorId], declaration: Declaration) -> tuple[Alias, ...]:
    """Return what the donor map adds to the registry. It may list further ids than those of the source."""
    donor_map = {normalize_id(value): targets for value, targets in declaration.donor_map.items()}
    if len(donor_map) < len(declaration.donor_map):
        raise InputError("the donor map has an id in two spellings; give each id one spelling")
    entries = [Alias(item, donor_map[item.normal_form]) for item in ids.values() if item.normal_form in donor_map]
    if donor_map and not entries:
        raise InputError(f"the donor column of the donor map has none of the source's ids, {list_names(ids)}")
    entries = [alias for alias in entries if registry.find_persons([alias.id]) != registry.find_persons(alias.targets)]
    targets = {target for alias in entries for target in alias.targets}
    if taken_ids := [alias.id for alias in entries if registry.has_id(alias.id) or alias.id in targets]:
        raise InputError(
            f"the donor map cannot redefine the ids {list_names(item.text for item in taken_ids)}, which already name "
            f"other persons in cohort {taken_ids[0].cohort}. Give the source's ids a new cohort with --cohort. To "
            "state that two known ids are one person, run `fedmatch site donors link`"
        )
    return tuple(entries)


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
            item.dataset_name for item in registry.attributions.values() if source.dataset_name in item.unrelated_names
        )
        self._unchanged_indices = {
            copy.donor_index for copy in source.copies if self._is_unchanged(copy) and not reassigns_donors
        }
        """Repeating them adds no overlap to those that a site from an earlier release may already have."""
        self._copies = [
            copy
            for copy in source.copies
            if (copy.is_exact or copy.dataset_name not in self._unrelated_names)
            and (copy.is_erased or copy.donor_index not in self._unchanged_indices)
        ]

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

    def check_anonymous_datasets(self, assigned_digests: Collection[str]) -> None:
        """`assigned_digests` are the versions of the source's own name that get its donors.

        With one, other names raise no question, because two copies without donors would wait for each other.
        """
        copies = [copy for copy in self._copies if copy.stored_donor is None and not copy.is_erased]
        if assigned_digests:
            name = self._source.dataset_name
            copies = [copy for copy in copies if copy.dataset_name == name and copy.digest not in assigned_digests]
        if copies:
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

    def check_persons(self) -> None:
        if not (conflicts := list(filter(self._is_conflict, self._copies))):
            return
        raise InputError(
            f"the site has these cells for other persons:{_format_findings(map(self._describe_copy, conflicts))}"
            "If they are the same persons, pass their --cohort, or list the source's ids in --donor-map. If the "
            "earlier ids were wrong, pass --reassign-donors: the stored cells then belong to the persons of this "
            "source, and are erased if those have withdrawn"
        )

    def create_reassignments(self) -> tuple[tuple[Attribution, ...], list[str]]:
        """Return the attributions that give each disputed donor's cells to all its copies' persons, and messages."""
        disputed = {copy[1:4] for copy in self._copies if self._is_conflict(copy)}
        owners: dict[tuple[str, str, str | None], set[DonorId]] = defaultdict(set)
        for copy in self._copies:
            if (key := (copy.dataset_name, copy.digest, copy.stored_donor)) in disputed:
                owners[key].add(self._ids[copy.donor_index])
        attributions: dict[tuple[str, str], Attribution] = {}
        notes = []
        for (name, digest, value), ids in owners.items():
            attribution = attributions.get((name, digest)) or self._registry.attributions.get((name, digest))
            if attribution and value is not None and value in attribution.donors:
                donor = replace(attribution.donors[value], reassigned_ids=tuple(sorted(ids)))
                attributions[name, digest] = replace(attribution, donors=attribution.donors | {value: donor})
                notes.append(f"The cells of {value!r} in dataset {name} now belong to {describe_persons(ids)}.")
        return tuple(attributions.values()), list(dict.fromkeys(notes))

    def check_cell_names(self, registry: Registry) -> None:
        """Cell names survive a change of the values, but unrelated files can also number their cells alike.

        `registry` has the reassignments too.
        """
        owners: dict[tuple[str, str], set[DonorId]] = defaultdict(set)
        for attribution in registry.attributions.values():
            for donor in attribution.donors.values() if attribution.dataset_name not in self._unrelated_names else ():
                owners[donor.names_digest, attribution.dataset_name] |= registry.find_persons(donor.owner_ids)
        findings = [
            (name, f"donor {item} has the cell names that dataset {name} has for {describe_persons(persons)}")
            for name in dict.fromkeys(name for _, name in owners)
            for index, (item, digest) in enumerate(zip(self._ids, self._source.names_digests, strict=True))
            if index not in self._unchanged_indices
            if (persons := owners.get((digest, name))) and persons.isdisjoint(registry.find_persons([item]))
            if not (registry.has_withdrawn_person([item]) and persons <= registry.withdrawn_persons)
        ]
        if findings:
            options = " ".join(f"--unrelated-to {name}" for name in dict(findings))
            raise InputError(
                f"these may be the cells of known persons:{_format_findings(text for _, text in findings)}"
                "If they are, pass their --cohort, or list the source's ids in --donor-map. If the names are equal by "
                f"chance, as row numbers can be, pass {options}"
            )
