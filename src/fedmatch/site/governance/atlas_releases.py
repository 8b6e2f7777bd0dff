"""What leaves a site for an atlas besides its runs and labels, and the egress function's checks of it."""

from typing import NamedTuple

import msgspec

from fedmatch.arrays import decode_arrays
from fedmatch.atlas import populations
from fedmatch.atlas.alignment.schema import is_valid_summary
from fedmatch.atlas.alignment.site import get_shared_populations
from fedmatch.datasets.prepared import FORMAT_VERSION, PreparedDataset
from fedmatch.errors import PolicyError
from fedmatch.links.resolve import find_markers
from fedmatch.protocol.atlas import MapTable, PopulationRequest
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRequest, Signed
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.site.governance.policy import RunAuthority, is_allowed


class AtlasDataset(NamedTuple):
    """One of the site's datasets in a version of an atlas."""

    atlas_name: str
    name: str
    requests: tuple[RunRequest, ...]
    """The requests of the dataset's runs."""
    label_column: str
    """Empty if the site sends no labels."""
    key: str = ""
    """The version's key. Empty in a dry run."""


class PlainSummary(NamedTuple):
    """Only the egress function makes an `AtlasSummary` of it."""

    dataset: AtlasDataset
    content: ReleaseContent
    alignment_digest: str | None
    has_inconclusive_run: bool = False


class PlainPopulations(NamedTuple):
    """Only the egress function makes `Populations` of it."""

    dataset: AtlasDataset
    content: ReleaseContent
    request: PopulationRequest
    signed_key: Signed
    is_cell_column: bool


class PlainProfiles(PlainPopulations):
    pass


class PlainMetacells(PlainPopulations):
    pass


PLAIN_TABLES: dict[MapTable, type[PlainPopulations]] = {
    "populations": PlainPopulations,
    "profiles": PlainProfiles,
    "metacells": PlainMetacells,
}


def get_table(release: PlainPopulations) -> MapTable:
    return next(table for table, release_type in PLAIN_TABLES.items() if type(release) is release_type)


def _authorize_runs(registry: RunAuthority, dataset: AtlasDataset) -> PreparedDataset:
    """Apply the checks of any release to every run: the parties, the floors and the withdrawals."""
    for request in dataset.requests:
        prepared = registry.authorize_run(request, is_finished=True)
    if prepared.format_version < FORMAT_VERSION or prepared.has_weak_floors:  # An atlas can name an earlier run.
        raise PolicyError(f"dataset {dataset.name} has the weaker floors of a release before 0.4.0; use its successor")
    return prepared


def authorize_summary(registry: RunAuthority, dataset: AtlasDataset) -> PreparedDataset:
    """Raise `PolicyError` or `RejectionError` unless the policy lets the dataset's summary leave."""
    if not registry.get_rules(dataset.requests[0]).atlas_embedding:
        raise PolicyError("the policy lacks atlas_embedding = true")
    return _authorize_runs(registry, dataset)


def authorize_populations(
    registry: RunAuthority, dataset: AtlasDataset, request: PopulationRequest
) -> tuple[PreparedDataset, populations.MapQuery]:
    """Like `authorize_summary`. Labels and means also need what their release to a partner or to the shards needs."""
    rules, table, features = registry.get_rules(dataset.requests[0]), request.table, request.features
    if not rules.atlas_populations:
        raise PolicyError("the policy lacks atlas_populations = true")
    prepared = _authorize_runs(registry, dataset)
    if dataset.label_column:
        rules.check_column(dataset.label_column)
    if prepared.side == "protein":  # Only among the allowed markers, so that a refusal names no other.
        allowed = [name for name in prepared.linkable_features if is_allowed(rules.linkable_features, name)]
        features = tuple(next(iter(find_markers(allowed, name)), name) for name in features)
    for feature in features:
        (rules.check_gene if prepared.side == "rna" else rules.check_marker)(feature)
    if table == "metacells" and not rules.atlas_metacells:
        table = "populations"
    if table == "profiles":
        if not rules.atlas_profiles:
            raise PolicyError("the policy lacks atlas_profiles = true, which all genes or markers at once need")
        if prepared.side == "rna":
            features = rules.select_allowed_names("released_genes", prepared.feature_names)
        else:
            features = rules.select_allowed_names("linkable_features", prepared.linkable_features)
    return prepared, populations.MapQuery(table, features, dataset.label_column)


def _count_populations(dataset: PreparedDataset) -> int:
    return int(get_shared_populations(dataset).max()) + 1


def check_summary(registry: RunAuthority, release: PlainSummary) -> None:
    count = _count_populations(authorize_summary(registry, release.dataset))
    if not is_valid_summary(decode_arrays(release.content.arrays), len(release.dataset.requests), count):
        raise RejectionError("failed", "the summary does not fit its schema")


def check_populations(registry: RunAuthority, release: PlainPopulations) -> None:
    dataset, content, table = release.dataset, release.content, get_table(release)
    prepared, query = authorize_populations(registry, dataset, msgspec.structs.replace(release.request, table=table))
    if query.table != table or not set(content.feature_names).issubset(query.features):
        raise PolicyError(f"the policy no longer allows these {table}; repeat the request")
    if release.is_cell_column and not registry.get_rules(dataset.requests[0]).is_cell_column(dataset.label_column):
        raise PolicyError(f"the policy no longer lists column {dataset.label_column} in cell_columns")
    count = prepared.shared_metacell_count if table == "metacells" else _count_populations(prepared)
    if not populations.is_valid_content(content, table, len(query.features), count):
        raise RejectionError("failed", f"the {table} do not fit their schema")
