"""What the steward states about the persons of a source."""

import re
from pathlib import Path

import msgspec

from fedmatch.delimited import read_records
from fedmatch.errors import InputError
from fedmatch.pki.identity import NAME_PATTERN
from fedmatch.site.donors.records import DonorId

_COLUMNS = ("donor", "cohort", "person")


class Declaration(msgspec.Struct, frozen=True):
    cohort: str | None = None
    """The namespace of the source's ids. None asks if one of them is known from another dataset."""
    donor_map: dict[str, tuple[DonorId, ...]] = {}
    """The persons of the ids that are pseudonyms or pools."""
    reassigns_donors: bool = False
    """Whether stored cells that the source gives to other persons become theirs."""
    unrelated_names: tuple[str, ...] = ()
    """Datasets that only happen to have some of the source's cell names or values."""

    def __post_init__(self) -> None:
        if self.cohort is not None:
            check_cohort_name(self.cohort)


def check_cohort_name(cohort: str, context: str = "") -> None:
    if not re.fullmatch(NAME_PATTERN, cohort):
        raise InputError(f"{context}the cohort {cohort!r} must consist of lower-case letters, digits and hyphens")


def read_donor_map(path: Path) -> dict[str, tuple[DonorId, ...]]:
    """Read a table with the columns `donor`, `cohort` and `person`. A pool has a row for each of its members."""
    persons: dict[str, dict[DonorId, None]] = {}
    for line_number, fields in read_records(path, _COLUMNS):
        record = {name.lower(): field for name, field in fields.items()}
        if empty_columns := [name for name in _COLUMNS if not record.get(name)]:
            raise InputError(f"{path}, line {line_number}: the {empty_columns[0]} field is empty")
        check_cohort_name(record["cohort"], f"{path}, line {line_number}: ")
        persons.setdefault(record["donor"], {})[DonorId.create(record["cohort"], record["person"])] = None
    if not persons:
        raise InputError(f"{path} has no rows below its header")
    return {donor: tuple(ids) for donor, ids in persons.items()}
