"""Federated matching of single cells between a protein site and an RNA site."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from fedmatch.api import annotate, match
    from fedmatch.atlas.fold_changes import compute_fold_changes
    from fedmatch.client import Client

__all__ = ["Client", "annotate", "compute_fold_changes", "match"]


def __getattr__(name: str) -> Any:
    """Import on first use, so that each process loads only what its role needs."""
    if name == "Client":
        from fedmatch.client import Client

        return Client
    if name == "compute_fold_changes":
        from fedmatch.atlas.fold_changes import compute_fold_changes

        return compute_fold_changes
    if name in ("annotate", "match"):
        from fedmatch import api

        return getattr(api, name)
    raise AttributeError(f"module 'fedmatch' has no attribute {name!r}")
