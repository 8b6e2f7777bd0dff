"""A paragraph that describes a run, for the methods of a publication."""

from collections.abc import Mapping
from importlib.metadata import version

from fedmatch.errors import InputError, UnavailableError
from fedmatch.lineages.overlap import read_overlap
from fedmatch.lineages.unmatched import describe_unmatched_populations
from fedmatch.protocol.atlas import describe_dataset
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.protocol.records import RunRecord, RunRequest
from fedmatch.protocol.spec import ALGORITHM_VERSION, SIDES, Side
from fedmatch.protocol.text import escape_text


def _describe_floors(request: RunRequest, side: Side, datasets: Mapping[str, DatasetInfo]) -> str:
    """Only the catalog has the floors, and it lists only a dataset's current version."""
    info = datasets.get(name := describe_dataset(request, side))
    if info is None or info.digest != request.spec.get_dataset(side) or info.floors is None:
        return f"[The floors of {name} are no longer published; ask its steward.]"
    cell_count, donor_count = info.floors
    donors = f"from at least {donor_count} donors" if donor_count > 1 else "without a floor on donors"
    return f"Each meta-cell of {name} pooled at least {cell_count} cells, {donors}."


def describe_methods(record: RunRecord, datasets: Mapping[str, DatasetInfo]) -> str:
    """`datasets` are by SITE/DATASET."""
    if record.outcome is None or not record.is_settled:
        raise UnavailableError(f"run {record.run_id} has not ended yet")
    if record.outcome.state != "succeeded":
        raise InputError(f"run {record.run_id} is {record.outcome.state}, not succeeded")
    request, reports = record.request, [commit.report for commit in record.commits]
    spec, overlap = request.spec, read_overlap(reports[0].metrics)
    release = (
        f"fedmatch {version('fedmatch')}"
        if spec.algorithm_version == ALGORITHM_VERSION
        else "an earlier release of fedmatch"
    )
    links = ", ".join(f"{link.protein}={'+'.join(link.genes)}" for link in spec.links)
    sample = f"at most {size:,} meta-cells" if (size := spec.parameters.sample_size) else "all meta-cells"
    unmatched = [
        *(overlap.describe_exclusions(spec) if overlap else ()),
        *describe_unmatched_populations(spec, reports),
    ]
    protein, rna = (describe_dataset(request, side) for side in SIDES)
    sentences = [
        f"Cells of the protein dataset {protein} were matched with cells of the RNA dataset {rna} by {release} "
        f"(algorithm version {spec.algorithm_version}), which alternates a linear assignment of meta-cells with "
        "federated partial least squares. No single cell's values left its site.",
        *(_describe_floors(request, side, datasets) for side in SIDES),
        f"The first of {len(reports)} rounds used {len(spec.links)} links between markers and genes ({links}).",
        f"Early rounds used {sample} of each site, the seed was {spec.parameters.seed}, and the final round "
        f"paired {reports[-1].pair_count:,} meta-cells.",
        overlap
        and overlap.is_declared
        and f"The run was restricted to the lineages {', '.join(overlap.common_lineages)}.",
        (filters := spec.describe_filters()) and f"The result was filtered by {' and '.join(filters)}.",
        unmatched and f"Left unmatched were: {'; '.join(unmatched)}.",
        record.warning and f"The run was accepted although {record.warning.rstrip('.')}.",
        record.notice_text and f"Afterwards, {record.notice_text}.",
        f"The result has version {record.commits[-1].version}.",
    ]
    return escape_text(" ".join(sentence for sentence in sentences if isinstance(sentence, str) and sentence))
