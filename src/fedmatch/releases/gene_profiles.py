"""All genes that the policy allows, for the protein site's cells. `profiles` describes the arrays."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError
from fedmatch.links.resolve import GeneIndex
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.releases import profiles
from fedmatch.releases.expansion import add_columns
from fedmatch.releases.interfaces import Permissions, ReceivedRelease, ReceiverCells, ReleasedFields

POLICY_KEYS: tuple[str, ...] = ("released_gene_profiles", "accept_inconclusive")
IS_ORDERED = False
compute_release, is_valid_content = profiles.compute_release, profiles.is_valid_content


class Request(msgspec.Struct, forbid_unknown_fields=True):
    sender: Literal["rna"]
    names: tuple[()]


def get_column(request: ReleaseRequest) -> None:
    return None


def authorize_release(request: ReleaseRequest, permissions: Permissions, dataset: PreparedDataset) -> ReleaseRequest:
    return profiles.authorize_features(request, permissions, dataset, POLICY_KEYS[0])


def is_large(request: ReleaseRequest) -> bool:
    return True


def apply_releases(releases: Sequence[ReceivedRelease], cells: ReceiverCells, fields: ReleasedFields) -> None:
    genes, _, gene_sets = fields.selection
    if releases:
        content = releases[0].read_content()
        add_columns(content, GeneIndex(content.feature_names).find_genes, genes, gene_sets, fields)
    elif genes or gene_sets:
        raise InputError(
            "this site has received no gene profiles in the run; its researcher sends them to the protein site with "
            "`fedmatch run impute-genes --all`"
        )
