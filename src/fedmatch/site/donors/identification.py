"""Decides who the donors of a source are, from the steward's declaration and exact identities, or else asks.

Every question is an `InputError` that names the options which answer it.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from fedmatch.datasets.donor_ids import normalize_id, normalize_numeric_id
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.errors import InputError
from fedmatch.site.donors.copies import Copy
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.records import DEFAULT_COHORT, Alias, Attribution, DonorId
from fedmatch.site.donors.registry import Registry


class SourceDonors(NamedTuple):
    """What is known of a source before its import."""

    dataset_name: str
    current_digest: str | None
    """The digest of the dataset that has the name so far."""
    values: Sequence[str]
    """The values of the donor column; empty without one."""
    names_digests: Sequence[str]
    """One for each of the first `values`. Any further value is only in excluded rows."""
    copies: Sequence[Copy]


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


def _check_no_respelled_numbers(registry: Registry, ids: Iterable[DonorId], declaration: Declaration) -> None:
    """R writes the number 100000 as 1e+05, which has another normal form and so would become another person."""
    known_ids = [item for item in registry.ids if not declaration.cohort or item.cohort == declaration.cohort]
    numbers = {normalize_numeric_id(item.text): item for item in known_ids}
    mapped_forms = set(map(normalize_id, declaration.donor_map))
    for item in ids:
        known = numbers.get(normalize_numeric_id(item.text), item)
        if item.normal_form != known.normal_form and item.normal_form not in mapped_forms and not registry.has_id(item):
            raise InputError(
                f"the donor id {item.text!r} is the same number as the site's id {known}. If they are one person, "
                f"write it as {known.text!r} in the source, or map it to that id with --donor-map. If they are "
                "different persons, pass --cohort with a new name"
            )


def identify_donors(
    registry: Registry, source: SourceDonors, declaration: Declaration
) -> tuple[str, dict[str, DonorId]]:
    """Return the cohort of the dataset, and the id that each value of the donor column stands for."""
    if declaration.cohort:
        ids = {value: DonorId.create(declaration.cohort, value) for value in source.values}
        _check_no_respelled_numbers(registry, ids.values(), declaration)
        return declaration.cohort, ids
    proven_ids = _find_proven_ids(registry, source) if source.values else {}
    cohorts = [item.cohort for item in _list_own_attributions(registry, source)[-1:]]
    cohort = [*cohorts, *sorted({item.cohort for item in proven_ids.values()}), DEFAULT_COHORT][0]
    ids = {value: proven_ids.get(value) or DonorId.create(cohort, value) for value in source.values}
    mapped_forms = set(map(normalize_id, declaration.donor_map))
    undeclared = (value for value in ids if value not in proven_ids and ids[value].normal_form not in mapped_forms)
    _check_no_known_ids(registry, map(ids.__getitem__, undeclared))
    _check_no_respelled_numbers(registry, ids.values(), declaration)
    return cohort, ids


def identify_excluded_donors(
    registry: Registry, source: SourceDonors, declaration: Declaration, cohort: str
) -> dict[str, DonorId]:
    """Return the ids that only excluded rows have. None of their cells is stored, so they raise no question."""
    values = source.values[len(source.names_digests) :]
    proven_ids = _find_proven_ids(registry, source) if values and not declaration.cohort else {}
    return {value: proven_ids.get(value) or DonorId.create(cohort, value) for value in values}


def create_aliases(
    registry: Registry, cohort: str, ids: dict[str, DonorId], declaration: Declaration
) -> tuple[Alias, ...]:
    """Return what the donor map adds to the registry. Its rows for ids that the source lacks hold for later imports."""
    mapped_ids = {DonorId.create(cohort, value): targets for value, targets in declaration.donor_map.items()}
    if len(mapped_ids) < len(declaration.donor_map):
        raise InputError("the donor map has an id in two spellings; give each id one spelling")
    source_ids = {item.normal_form: item for item in ids.values()}
    if mapped_ids and source_ids.keys().isdisjoint(item.normal_form for item in mapped_ids):
        raise InputError(f"the donor column of the donor map has none of the source's ids, {list_names(ids)}")
    entries = [Alias(source_ids.get(item.normal_form, item), targets) for item, targets in mapped_ids.items()]
    ranks = {item: rank for rank, item in enumerate(ids.values())}
    entries.sort(key=lambda alias: ranks.get(alias.id, len(ranks)))
    entries = [alias for alias in entries if registry.find_persons([alias.id]) != registry.find_persons(alias.targets)]
    targets = {target for alias in entries for target in alias.targets}
    if taken_ids := [alias.id for alias in entries if registry.has_id(alias.id) or alias.id in targets]:
        raise InputError(
            f"the donor map cannot redefine the ids {list_names(item.text for item in taken_ids)}, which already name "
            f"other persons in cohort {taken_ids[0].cohort}. Give the source's ids a new cohort with --cohort. To "
            "state that two known ids are one person, run `fedmatch site donors link`"
        )
    return tuple(entries)
