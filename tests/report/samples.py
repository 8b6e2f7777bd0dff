"""Run records and cells with known numbers."""

import msgspec
import numpy as np
import pandas as pd

from fedmatch.protocol.api import RunStatus
from fedmatch.protocol.records import Commit, Outcome, OutcomeStage, RunRecord, RunRequest, Signed
from fedmatch.protocol.spec import Link, Parameters, RoundReport, Spec
from fedmatch.report.cells import SiteCells

MARKUP = '</style></td><b id="injected">"$\\frac{a$ {{ 7 * 7 }} &amp; T細胞'
"""Text that HTML, CSS, Jinja and mathtext would each interpret."""
LINKS = (Link("CD3", ("CD3D", "CD3E")), Link("CD4", ("CD4",)), Link("CD19", ("CD19",)))


def create_reports(failure=None, p_value=0.0005):
    verdict = {"verdict": (0.81, -0.02, 0.33), "verdict_p_value": (p_value, 0.4)}
    metrics = {"mean_correlation": (0.8,), "canonical_correlations": (0.9, 0.6), "metacell_counts": (2000, 1600)}
    return [
        RoundReport(500, 350, False, metrics=verdict | {"mean_correlation": (0.5,), "mean_link_agreement": (0.3,)}),
        RoundReport(600, 420, False, metrics=metrics),
        RoundReport(1200, 840, True, failure, metrics | {"link_agreement": (0.41, -0.12, 0.73)}),
    ]


def create_record(state, reports, reason=None, links=LINKS, stage=OutcomeStage.SETTLED, **spec_fields):
    """Return a record with the outcome `state`, or with no outcome if it is None."""
    spec = Spec("a" * 64, "b" * 64, links, Parameters(), **spec_fields)
    request = RunRequest("nonce", "researcher", "protein-1", "rna-1", spec)
    return RunRecord(
        Signed(msgspec.msgpack.encode(request), b"", b""),
        submitted_at=1_700_000_000.0,
        commits=tuple(Commit(f"{index:064x}", report) for index, report in enumerate(reports)),
        outcome=state and Outcome(state, reason, 2.5),
        outcome_stage=stage if state else OutcomeStage.NONE,
    )


def create_status(state, index=0, **fields):
    defaults = {"rounds": 2, "version": None, "run_seconds": 3.0, "reason": None, "waiting_for": (), "seed": 0}
    defaults |= {"researcher": "researcher", "protein_site": "protein-1", "rna_site": "rna-1", "server": None}
    defaults |= {"is_cancel_requested": False, "submitted_at": 1_700_000_000.0}
    return RunStatus(run_id=f"{index:024x}", state=state, **defaults | fields)


def create_cells(statuses, scores, transferred_labels=None, source_labels=None, coordinates=None):
    annotations = pd.DataFrame(
        {
            "match_status": pd.Categorical(statuses, ["unmatched", "propagated", "pivot"]),
            "match_score": np.array(scores, np.float32),
        }
    )
    if transferred_labels is not None:
        annotations["match_label"] = pd.Categorical(transferred_labels)
    embedding = np.random.default_rng(0).standard_normal((len(annotations), 4), np.float32)
    if source_labels is not None:
        source_labels = pd.Series(pd.Categorical(source_labels), name="cell_type")
    return SiteCells("protein-1", annotations, embedding, coordinates, source_labels)


def read_rows(locator):
    """Return the texts of the cells of each table row below `locator`, without empty cells."""
    script = "rows => rows.map(row => [...row.cells].map(cell => cell.textContent.trim()).filter(Boolean))"
    return locator.locator("tbody tr").evaluate_all(script)


def list_clipped_elements(page):
    """Return the start of the text of each element that needs horizontal scrolling."""
    script = (
        "items => items.filter(item => item.scrollWidth > item.clientWidth).map(item => item.innerText.slice(0, 60))"
    )
    return page.locator("html, section, .scroll").evaluate_all(script)
