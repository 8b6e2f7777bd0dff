"""The site's policy. It fails closed: what the file does not list is forbidden."""

import math
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal, Protocol

import msgspec

from fedmatch.errors import FedmatchError, InputError, PolicyError
from fedmatch.links.resolve import resolve_links, select_linkable_genes
from fedmatch.protocol.records import Name, RunRequest
from fedmatch.protocol.spec import Link, Side
from fedmatch.site.state import kinds
from fedmatch.site.storage.catalog import create_catalog_store, list_removed_names
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.files import read_small_file, write_file

if TYPE_CHECKING:
    from fedmatch.datasets.prepared import PreparedDataset

WILDCARD = "*"
BUILT_IN_LINKS = "built-in"
"""In `linkable_features`, allows each gene of the built-in table in the link to its own marker."""
DEFAULT_MIN_DONOR_COUNT = 3

POLICY_TEMPLATE = """\
# What this site allows. Whatever is not listed is forbidden, and so is everything if this file is invalid.
# An edit takes effect at once. In any list, "*" allows every name.
format_version = 3

# Prepared datasets to publish.
datasets = []
# Researchers who may see the datasets and their runs, start runs and request releases, by certificate name.
researchers = []
# Sites that this site may be matched with.
partners = []
# Markers or genes that a run may link. Their pooled meta-cell averages go to the shards. Of the genes, "*" allows only
# those in released_genes. "built-in" allows each gene of the built-in table in the link to its own marker.
linkable_features = []
# Whether latent scores may leave in a run with --accept-inconclusive whose round 0 has not passed its quality check.
accept_inconclusive = false

# Annotation columns whose meta-cell labels may be released to the partner of a succeeded run, or filter a run.
released_labels = []
# Those of released_labels that describe cells although their values differ between donors, such as a clustering of
# tumour cells. Others are refused if the donor predicts their values. The floors still apply to each label, but the
# labels of a listed column can show which donors a meta-cell has. Never list a diagnosis or another fact about donors.
cell_columns = []
# Those of released_labels that a run may use as a region. Each value must denote a part of the tissue or of the cohort
# with all its cells. Never list a column that depends on a cell's type: the partner's cells of an omitted type would be
# matched to other types.
region_columns = []
# Genes whose pooled means may be released to the partner of a succeeded run.
released_genes = []
# Genes, and markers, that the partner of a succeeded run may get all at once, as their means in up to 64 populations.
# Whoever knows a patient's profile can tell from thousands of genes that the patient is in the dataset.
released_gene_profiles = []
released_marker_profiles = []

# Whether an atlas may align this site with all its others, also those that are no partners. The mean latent scores of
# up to 64 populations go to the shards, and every site of the atlas gets 32 averages of all sites' populations.
atlas_embedding = false
# Whether an atlas's researcher may get those populations: each one's position and share, its label in a column of
# released_labels, and its means of released_genes and linkable markers.
atlas_populations = false
# Whether that researcher may also get the means of all of those genes and markers at once.
atlas_profiles = false
# Whether that researcher may get every shared meta-cell instead, as a partner does: its position, label and means.
atlas_metacells = false

# The fewest cells, and the fewest donors, of a meta-cell that leaves. `site prepare` applies both, so a dataset has to
# be prepared again after one is raised. A donor floor above 1 needs `site prepare --donor-column`.
min_metacell_size = 10
min_metacell_donors = 3
# Whether `site prepare` may mix the cells of a lineage that differ between donors, such as their tumours. The mean
# profile of three or more patients' tumours then leaves, under the floors above, and whoever knows all but one of them
# can estimate the last. With false, such a lineage stays local, and the partner's cells of it stay unmatched.
mix_lineages = true

# The days after a run's end or its last release at which the serving site removes it for good, like `site remove-run`.
# With inf it keeps every run. A run that an atlas uses always stays.
retention_days = inf

# A table replaces any of these keys, except datasets, for one dataset, which is prepared or named in datasets:
# [dataset.tumours]
# researchers = ["ada"]
# min_metacell_donors = 5
"""


class Rules(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the policy allows for one dataset. Each list holds names, or `WILDCARD` to allow all."""

    researchers: tuple[str, ...] = ()
    """Who may see the dataset's catalog entry and the reports of its runs, start runs and request releases."""
    partners: tuple[str, ...] = ()
    linkable_features: tuple[str, ...] = ()
    released_labels: tuple[str, ...] = ()
    """The annotation columns that a label transfer may release and that a run may filter on."""
    cell_columns: tuple[str, ...] = ()
    """The columns that describe cells by the steward's declaration, so they are not tested for describing donors."""
    region_columns: tuple[str, ...] = ()
    """The columns whose values omit no cell type by the steward's declaration, so a filter may denote a region."""
    released_genes: tuple[str, ...] = ()
    released_gene_profiles: tuple[str, ...] = ()
    released_marker_profiles: tuple[str, ...] = ()
    atlas_embedding: bool = False
    atlas_populations: bool = False
    atlas_profiles: bool = False
    atlas_metacells: bool = False
    min_metacell_size: Annotated[int, msgspec.Meta(ge=2)] = 10
    min_metacell_donors: Annotated[int, msgspec.Meta(ge=1)] = DEFAULT_MIN_DONOR_COUNT
    accept_inconclusive: bool = False
    mix_lineages: bool = True
    """False if a file of format version 1 or 2 omits it, because its steward has not consented."""
    retention_days: Annotated[float, msgspec.Meta(ge=1)] = math.inf

    def check_spec(self, request: RunRequest, site: str) -> None:
        """Raise `PolicyError` unless the run may use its links and its filter at `site`."""
        side = request.get_side(site)
        if cell_filter := request.spec.get_filter(side):
            check_allowed(self.released_labels, cell_filter.column, "a filter on column")
            if cell_filter.is_region and not is_allowed(self.region_columns, cell_filter.column):
                raise PolicyError(
                    f"the policy does not list column {cell_filter.column} in region_columns, so its values may denote "
                    f"cell types; filter with --{side}-where, or ask the steward to declare it"
                )
        for link in request.spec.links:
            for feature in link.get_features(side):
                if not self._is_freely_linkable(side, feature):
                    self._check_built_in_link(side, request.spec.links, link, feature)

    def list_forbidden_features(self, request: RunRequest, site: str) -> list[str]:
        """Return the features of `site` that the run links and that `check_spec` refuses."""
        side, features = request.get_side(site), []
        for link in request.spec.links:
            for feature in link.get_features(side):
                try:
                    if not self._is_freely_linkable(side, feature):
                        self._check_built_in_link(side, request.spec.links, link, feature)
                except PolicyError:
                    features.append(feature)
        return features

    def check_column(self, column: str) -> None:
        check_allowed(self.released_labels, column, "the release of column")

    def is_cell_column(self, column: str | None) -> bool:
        return column is not None and is_allowed(self.cell_columns, column)

    def check_gene(self, gene: str) -> None:
        check_allowed(self.released_genes, gene, "the release of gene")

    def select_allowed_names(self, key: str, names: Sequence[str]) -> tuple[str, ...]:
        """Return the distinct `names` that the list `key` allows, or raise `PolicyError` if there are none."""
        allowed = set(getattr(self, key))
        if selected := tuple(name for name in dict.fromkeys(names) if WILDCARD in allowed or name in allowed):
            return selected
        raise PolicyError(f"the policy lists none of the dataset's features in {key}")

    def check_marker(self, marker: str) -> None:
        check_allowed(self.linkable_features, marker, "the release of marker")

    def _is_freely_linkable(self, side: Side, feature: str) -> bool:
        """A linked gene leaves as a released one does, so the wildcard covers only the genes that may be released."""
        is_covered = side == "protein" or is_allowed(self.released_genes, feature)
        return feature in self.linkable_features or (WILDCARD in self.linkable_features and is_covered)

    def _check_built_in_link(self, side: Side, links: tuple[Link, ...], link: Link, feature: str) -> None:
        if side == "protein" or BUILT_IN_LINKS not in self.linkable_features:
            raise PolicyError(f"the policy does not allow linkable feature {feature}")
        if feature not in _find_built_in_genes(links).get(link.protein, ()):
            raise PolicyError(
                f"the policy does not allow linkable feature {feature}: it is not listed, and the built-in table does "
                f"not link it to marker {link.protein}"
            )

    def select_linkable_features(self, side: Side, features: Iterable[str]) -> tuple[str, ...]:
        """Return those of `features` that some link may use."""
        features = tuple(features)
        has_built_in_links = side == "rna" and BUILT_IN_LINKS in self.linkable_features
        built_in_genes = _select_built_in_genes(features) if has_built_in_links else ()
        return tuple(name for name in features if name in built_in_genes or self._is_freely_linkable(side, name))

    def check_donor_column(self, donor_column: str | None) -> None:
        """Raise `InputError` if a dataset that is prepared with `donor_column` cannot meet the donor floor."""
        if donor_column is None and self.min_metacell_donors > 1:
            raise InputError(
                f"--donor-column is required, because the policy has min_metacell_donors = {self.min_metacell_donors}. "
                "If values of a single donor may leave this site, set min_metacell_donors = 1 in policy.toml"
            )

    def check_floors(self, min_metacell_size: int, min_metacell_donors: int) -> None:
        """Raise `PolicyError` unless a dataset prepared with these floors meets them. A donor count of 0 is unknown."""
        if min_metacell_size < self.min_metacell_size:
            raise PolicyError(f"the policy requires meta-cells of at least {self.min_metacell_size} cells")
        if max(min_metacell_donors, 1) < self.min_metacell_donors:
            raise PolicyError(f"the policy requires meta-cells of at least {self.min_metacell_donors} donors")

    def check_dataset(self, dataset: "PreparedDataset") -> None:
        """Raise `PolicyError` if `dataset` has to be prepared again. The message may leave, so it names no lineage."""
        self.check_floors(dataset.floors.min_cell_count, dataset.floors.min_donor_count)
        if dataset.mixed_lineages and not self.mix_lineages:
            raise PolicyError("the policy requires meta-cells that mix no lineage (mix_lineages = false)")
        if dataset.misrepresented_lineages:
            raise PolicyError(
                "an earlier release prepared it, and its donor floor shares too little of a lineage to represent it"
            )


class Policy(Rules, frozen=True, forbid_unknown_fields=True):
    """The content of policy.toml. Its own rules are the defaults; `get_rules` returns those of a dataset."""

    datasets: tuple[str, ...] = ()
    """The published datasets."""
    format_version: Literal[1, 2, 3] = 3
    dataset: dict[Name, dict[str, Any]] = {}
    """For each dataset name, the fields of `Rules` that replace the defaults."""

    def __post_init__(self) -> None:
        for dataset_name in self.dataset:
            try:
                self.get_rules(dataset_name)
            except msgspec.ValidationError as error:
                raise ValueError(f"in [dataset.{dataset_name}]: {error}") from error

    def is_published(self, dataset_name: str) -> bool:
        return is_allowed(self.datasets, dataset_name)

    def check_parties(self, request: RunRequest, site: str, dataset_name: str) -> None:
        """Raise `PolicyError` unless `site` may share its dataset `dataset_name` with the run's other parties."""
        rules = self.get_rules(dataset_name)
        check_allowed(self.datasets, dataset_name, "dataset")
        check_allowed(rules.researchers, request.researcher, "researcher")
        check_allowed(rules.partners, request.get_partner(site), "partner")

    def check_run(self, request: RunRequest, site: str, dataset_name: str) -> None:
        """Raise `PolicyError` unless `site` may compute the rounds of the run with its dataset `dataset_name`."""
        self.check_parties(request, site, dataset_name)
        self.get_rules(dataset_name).check_spec(request, site)

    def get_rules(self, dataset_name: str) -> Rules:
        defaults = {name: getattr(self, name) for name in Rules.__struct_fields__}
        rules = msgspec.convert(defaults | self.dataset.get(dataset_name, {}), Rules)
        # In version 1 the wildcard covered every gene. The built-in links are the part that its runs depend on.
        if self.format_version == 1 and WILDCARD in rules.linkable_features:
            return msgspec.structs.replace(rules, linkable_features=(*rules.linkable_features, BUILT_IN_LINKS))
        return rules

    def list_notices(self, dataset_sides: Mapping[str, Side]) -> list[str]:
        """Return what the steward of the prepared datasets `dataset_sides` has to review in the file."""
        notices = [f"[dataset.{name}] names no prepared dataset" for name in self.dataset if name not in dataset_sides]
        gene_rules = [self.get_rules(name) for name, side in dataset_sides.items() if side == "rna"]
        has_narrowed_wildcard = any(
            WILDCARD in rules.linkable_features and WILDCARD not in rules.released_genes for rules in gene_rules
        )
        if self.format_version == 1 and has_narrowed_wildcard:
            notices.append(
                'the policy has version 1, and its "*" in linkable_features now allows only released genes and '
                f'built-in links; list "{BUILT_IN_LINKS}" and any other gene to link, and set format_version = 2'
            )
        if self.format_version == 1 and self.min_metacell_donors < DEFAULT_MIN_DONOR_COUNT:
            notices.append(
                f"the policy has version 1 and min_metacell_donors = {self.min_metacell_donors}, below today's default "
                f"of {DEFAULT_MIN_DONOR_COUNT}; raise it and prepare the datasets again with --donor-column, or keep "
                "it, and set format_version = 2"
            )
        return notices


class RunAuthority(Protocol):
    """Applies the current policy, and the withdrawals, to the dataset that a run uses at this site."""

    def authorize_run(self, request: RunRequest, *, is_finished: bool = False) -> "PreparedDataset": ...

    def get_rules(self, request: RunRequest) -> Rules: ...


@lru_cache(maxsize=256)
def _find_built_in_genes(links: tuple[Link, ...]) -> dict[str, tuple[str, ...]]:
    """Return, for each marker of `links`, those of their genes that the built-in table links to it."""
    genes = select_linkable_genes(sorted({gene for link in links for gene in link.genes}), ())
    return {link.protein: link.genes for link in resolve_links([link.protein for link in links], genes, None).links}


@lru_cache(maxsize=64)
def _select_built_in_genes(genes: tuple[str, ...]) -> frozenset[str]:
    return frozenset(select_linkable_genes(genes, ()))


def is_allowed(allowed: tuple[str, ...], name: str) -> bool:
    return WILDCARD in allowed or name in allowed


def check_allowed(allowed: tuple[str, ...], name: str, kind: str) -> None:
    if not is_allowed(allowed, name):
        raise PolicyError(f"the policy does not allow {kind} {name}")


@lru_cache(maxsize=4)
def _decode_policy(data: bytes) -> Policy:
    fields = {"format_version": 1} | msgspec.toml.decode(data.decode("utf-8-sig"))
    return msgspec.convert({"mix_lineages": fields["format_version"] not in (1, 2)} | fields, Policy)


def _is_restricted(policy: Policy, dataset_name: str) -> bool:
    """Return whether the table of `dataset_name` forbids anything that the defaults allow, or keeps runs longer."""
    defaults, rules = policy.get_rules(""), policy.get_rules(dataset_name)

    def is_stricter(key: str) -> bool:
        default, value = getattr(defaults, key), getattr(rules, key)
        if isinstance(default, tuple):
            missing_names = set(default) - set(value)
            if key == "linkable_features":  # Its wildcard covers only the released genes.
                return bool(missing_names)
            return not all(is_allowed(value, name) for name in missing_names)
        if key == "retention_days":
            return bool(value != default)
        return bool(value > default if key.startswith("min_") else value < default)

    return any(map(is_stricter, policy.dataset[dataset_name]))


def _check_table_names(policy: Policy, directory: Path, new_dataset_name: str | None) -> None:
    """A restriction under a misspelt name would not apply. The table of a removed dataset is harmless."""
    for name in policy.dataset.keys() - {*policy.datasets, new_dataset_name}:
        if not (directory / kinds.CATALOG.name / f"{name}.json").exists() and _is_restricted(policy, name):
            with suppress(FedmatchError):  # Without the mirror or the tombstones, the name stays unknown.
                layout = load_layout(directory)
                if create_catalog_store(layout).has_file(f"{name}.json") or name in list_removed_names(layout):
                    continue
            raise ValueError(
                f"[dataset.{name}] names no prepared dataset; correct the name, delete the table, or list the name in "
                "datasets until it is prepared"
            )


def load_policy(path: Path, new_dataset_name: str | None = None) -> Policy:
    """Read the policy. It is read for every decision, so an edit takes effect at once.

    `new_dataset_name` is about to be prepared, so it may have a table.
    The error's message may leave the site; its cause, which may quote the file, does not.
    """
    try:
        _check_table_names(policy := _decode_policy(read_small_file(path)), path.parent, new_dataset_name)
        return policy
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise PolicyError("the policy file is missing or invalid") from error


def write_policy(path: Path, policy: Policy) -> None:
    write_file(path, msgspec.toml.encode(policy))
