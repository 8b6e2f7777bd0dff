"""Reads the results of format version 1, which kept the pairs and the embedding in the run's final checkpoint."""

import hashlib
import hmac

import numpy as np

from fedmatch.arrays import Arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.protocol.spec import Spec
from fedmatch.protocol.versions import compute_spec_digest


def merge_final_state(cells: Arrays, final_state: Arrays) -> Arrays:
    """Return the arrays of format version 2, with `pair_slots` in place of `pair_metacells`.

    The slots are resolved when the result is read, so that a migration needs neither the ledger nor the dataset, which
    may be waiting for their own recovery.
    """
    return cells | {
        "pair_slots": final_state["slots"],
        "embedding_mean": final_state["mean"],
        "embedding_loadings": final_state["loadings"] * final_state["weights"],
        "embedding_metacell_weight": np.array([0.5], np.float32),
    }


def resolve_pair_slots(arrays: Arrays, dataset: PreparedDataset, spec: Spec) -> None:
    """Replace `pair_slots`, if `arrays` has it, by `pair_metacells`."""
    if "pair_slots" in arrays:
        key = hmac.digest(dataset.secret, b"slot order " + compute_spec_digest(spec).encode(), "sha256")
        sort_keys = np.frombuffer(hashlib.shake_256(key).digest(8 * dataset.metacell_count), "<u8")
        arrays["pair_metacells"] = np.argsort(sort_keys, kind="stable").astype(np.int32)[arrays.pop("pair_slots")]
