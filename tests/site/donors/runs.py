"""Succeeded runs of a stopped site, in which every cell is matched, without a partner or a computation."""

from contextlib import closing

import msgspec
import numpy as np

from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.protocol.records import Commit, Outcome, OutcomeStage, RunRecord, RunRequest, Signed
from fedmatch.protocol.spec import Parameters, RoundReport, Spec
from fedmatch.results.encoding import encode_result
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.records import SiteLedger
from fedmatch.site.storage.runs import RunStorage

OPEN_POLICY = """format_version = 2
datasets = ["*"]
researchers = ["*"]
partners = ["*"]
min_metacell_size = 2
min_metacell_donors = 1
"""
_VERSION = "0" * 64


def store_run(layout, name, digest):
    """Store a run of the protein dataset `name` with `digest` at the site "north", and return its id."""
    dataset = open_dataset(layout, digest)
    spec = Spec(digest, "1" * 64, (), Parameters())
    request = RunRequest(name, "ada", "north", "south", spec, dataset_names=(name, "partner"))
    record = RunRecord(
        Signed(msgspec.msgpack.encode(request), b"", b""),
        0.0,
        commits=(Commit(_VERSION, RoundReport(dataset.metacell_count, 0, is_final=True)),),
        outcome=Outcome("succeeded", None, 1.0),
        outcome_stage=OutcomeStage.SETTLED,
    )
    with closing(SiteLedger(layout)) as ledger:
        ledger.store_records([record])
    component_count, metacells = len(dataset.component_scales), np.arange(dataset.metacell_count, dtype=np.int32)
    arrays = {
        "pair": np.repeat(metacells, np.diff(dataset.metacell_offsets)),
        "status": np.ones(dataset.cell_count, np.uint8),
        "score": np.ones(dataset.cell_count, np.float16),
        "pair_metacells": metacells,
        "embedding_mean": np.zeros(component_count, np.float32),
        "embedding_loadings": np.eye(component_count, DIMENSION_COUNT, dtype=np.float32),
        "embedding_metacell_weight": np.ones(1, np.float32),
    }
    RunStorage(layout).write_result(record.run_id, _VERSION, encode_result(arrays))
    return record.run_id


def count_stored_matches(layout, run_id):
    return np.count_nonzero(RunStorage(layout).read_result(run_id, _VERSION)["pair"] >= 0)
