"""The site's policy. It fails closed: what the file does not list is forbidden."""

from functools import lru_cache
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedmatch.errors import PolicyError
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.storage.files import write_file

WILDCARD = "*"
POLICY_TEMPLATE = """\
# What this site allows. Whatever is not listed is forbidden, and so is everything if this file is invalid.
# An edit takes effect at once. In any list, "*" allows every name.

# Researchers who may start runs and request releases, by certificate name.
researchers = []
# Sites that this site may be matched with.
partners = []
# Prepared datasets to publish. Every researcher sees their names, sizes and allowed linkable features.
datasets = []
# Markers or genes that a run may link. Their smoothed meta-cell averages go to the shards.
linkable_features = []

# Annotation columns whose pooled labels may be released to the partner of a succeeded run.
released_labels = []
# Genes whose pooled means may be released to the partner of a succeeded run.
released_genes = []

# The fewest cells, and the fewest donors, behind any value that leaves. `site prepare` applies both, so a dataset
# has to be prepared again after one is raised. A donor floor above 1 needs `site prepare --donor-column`.
min_metacell_size = 10
min_metacell_donors = 1

format_version = 1
"""


class Policy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of policy.toml. Each list holds names, or `WILDCARD` to allow all."""

    researchers: tuple[str, ...] = ()
    partners: tuple[str, ...] = ()
    datasets: tuple[str, ...] = ()
    """The published datasets."""
    linkable_features: tuple[str, ...] = ()
    released_labels: tuple[str, ...] = ()
    """The annotation columns that label transfer may release."""
    released_genes: tuple[str, ...] = ()
    min_metacell_size: Annotated[int, msgspec.Meta(ge=2)] = 10
    min_metacell_donors: Annotated[int, msgspec.Meta(ge=1)] = 1
    format_version: Literal[1] = 1

    def check_run(self, request: RunRequest, site: str, dataset_name: str) -> None:
        """Raise `PolicyError` unless `site` may take part in the run with its dataset `dataset_name`."""
        check_allowed(self.researchers, request.researcher, "researcher")
        check_allowed(self.partners, request.get_partner(site), "partner")
        check_allowed(self.datasets, dataset_name, "dataset")
        side = request.get_side(site)
        for link in request.spec.links:
            for feature in link.get_features(side):
                check_allowed(self.linkable_features, feature, "linkable feature")

    def check_release(self, request: ReleaseRequest) -> None:
        for name in request.names:
            if request.kind == "labels":
                check_allowed(self.released_labels, name, "the release of column")
            else:
                check_allowed(self.released_genes, name, "the release of gene")

    def check_floors(self, min_metacell_size: int, min_metacell_donors: int) -> None:
        """Raise `PolicyError` unless a dataset with these minima meets the floors. A donor count of 0 is unknown."""
        if min_metacell_size < self.min_metacell_size:
            raise PolicyError(f"the policy requires meta-cells of at least {self.min_metacell_size} cells")
        if max(min_metacell_donors, 1) < self.min_metacell_donors:
            raise PolicyError(f"the policy requires meta-cells of at least {self.min_metacell_donors} donors")


def is_allowed(allowed: tuple[str, ...], name: str) -> bool:
    return WILDCARD in allowed or name in allowed


def check_allowed(allowed: tuple[str, ...], name: str, kind: str) -> None:
    if not is_allowed(allowed, name):
        raise PolicyError(f"the policy does not allow {kind} {name}")


@lru_cache(maxsize=4)
def _decode_policy(data: bytes) -> Policy:
    return msgspec.toml.decode(data.decode("utf-8-sig"), type=Policy)


def load_policy(path: Path) -> Policy:
    """Read the policy. It is read for every decision, so an edit takes effect at once.

    The error's message may leave the site; its cause, which may quote the file, does not.
    """
    try:
        return _decode_policy(path.read_bytes())
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise PolicyError("the policy file is missing or invalid") from error


def write_policy(path: Path, policy: Policy) -> None:
    write_file(path, msgspec.toml.encode(policy))
