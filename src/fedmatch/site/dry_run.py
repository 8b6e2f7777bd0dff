"""Shows what a run would send, by running the method and the egress function with nothing connected."""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array, encode_arrays
from fedmatch.atlas.alignment.site import RunAxes, summarize_dataset
from fedmatch.atlas.populations import compute_table
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError, PolicyError
from fedmatch.links.table import index_genes, infer_species, normalize_gene_name
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.model import SiteModel
from fedmatch.method.site.rounds import Message
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.vectors import transform_rows
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import MAX_FEATURE_COUNT, PopulationRequest
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import Commit, RunRecord, RunRequest, Signed
from fedmatch.protocol.releases import ReleaseContent, ReleaseKind, create_release_request
from fedmatch.protocol.spec import MAX_LINK_COUNT, SIDES, Link, Parameters, RoundReport, Side, Spec
from fedmatch.protocol.versions import compute_digest
from fedmatch.releases.kinds import KINDS, validate_request
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.governance.atlas_releases import (
    PLAIN_TABLES,
    AtlasDataset,
    PlainSummary,
    authorize_populations,
    authorize_summary,
)
from fedmatch.site.governance.audit import AuditEntry
from fedmatch.site.governance.egress import Egress
from fedmatch.site.storage.catalog import ReportProgress, find_registration
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.sender import DatasetSender

_SERVER = "the server"
_VERSION = "0" * 64


class _MemoryLog:
    def __init__(self) -> None:
        self.entries: list[AuditEntry] = []

    def append_entry(self, entry: AuditEntry) -> None:
        self.entries.append(entry)


def _wrap_statement(statement: msgspec.Struct) -> Signed:
    return Signed(msgspec.msgpack.encode(statement), certificate=b"", signature=b"")


def _create_links(side: Side, features: Sequence[str]) -> tuple[Link, ...]:
    """Link each feature. The marker of a gene is its symbol, as in a link of the built-in table."""
    genes = index_genes(infer_species(features)) if side == "rna" else {}
    table_genes = (genes.get(normalize_gene_name(name)) for name in features)
    return tuple(Link(gene.symbol if gene else name, (name,)) for name, gene in zip(features, table_genes, strict=True))


def _run_rounds(
    dataset: PreparedDataset, record: RunRecord, send: Callable[[messages.StepOutput], object]
) -> tuple[list[RoundReport], Array]:
    """Match `dataset` with itself, and return the reports and the meta-cell of each pair."""
    spec = record.request.spec
    spec = replace(spec, links=tuple(Link(link.genes[0], link.genes) for link in spec.links))
    models = {side: SiteModel(dataset, side, spec) for side in SIDES}

    def send_message(side: Side, round_index: int, step_index: int, message: Message) -> None:
        if side == dataset.side:
            position = messages.Position(record.run_id, round_index, _VERSION, step_index)
            data = encode_arrays(message.arrays)
            send(messages.StepOutput(position, data, message.is_summary, compute_digest(data)))

    states, reports = run_rounds(models, spec.parameters, send_message)
    if reports[-1].failure:  # A real run may succeed, and then pair any shared meta-cell.
        pair_count = dataset.shared_metacell_count
        return [*reports[:-1], replace(reports[-1], pair_count=pair_count)], np.arange(pair_count)
    return reports, models[dataset.side].get_pair_metacells(states[dataset.side])


def _simulate_atlas(
    egress: Egress,
    registry: DatasetRegistry,
    atlas_dataset: AtlasDataset,
    sender: DatasetSender,
    features: tuple[str, ...],
) -> None:
    """The audit entries hold only shapes and names, so the scores and the positions may be zeros."""
    dataset, rules = authorize_summary(registry, atlas_dataset), registry.get_rules(atlas_dataset.requests[0])
    loadings = np.zeros((dataset.metacell_components.shape[1], DIMENSION_COUNT), np.float32)
    summary = summarize_dataset(dataset, [RunAxes(loadings[:, 0], loadings, np.zeros(1), np.zeros(0, int))], None)
    egress.authorize_message(PlainSummary(atlas_dataset, ReleaseContent(encode_arrays(summary)), None), _SERVER)
    is_requested = {"populations": True, "profiles": rules.atlas_profiles, "metacells": rules.atlas_metacells}
    for table in filter(is_requested.get, PLAIN_TABLES):
        request = PopulationRequest("", atlas_dataset.name, () if table == "profiles" else features, table)
        _, query = authorize_populations(registry, atlas_dataset, request)
        content = compute_table(dataset, sender, lambda rows: transform_rows(rows, loadings), query)
        release = PLAIN_TABLES[table](atlas_dataset, content, request, _wrap_statement(request), False)
        egress.audit_populations(release, _SERVER)


def simulate_run(
    layout: SiteLayout,
    dataset_name: str,
    researcher: str,
    partner: str,
    releases: Sequence[tuple[ReleaseKind, tuple[str, ...]]],
    report_progress: ReportProgress,
    *,
    has_atlas: bool = False,
) -> list[AuditEntry]:
    """Return the audit entries of a run that links every allowed feature, followed by those of `releases`.

    `has_atlas` adds the alignment and each allowed table of an atlas of this one run, with the same labels and genes.
    The dataset also stands in for the partner's. Raises `PolicyError` where the site would refuse.
    """
    site, log = read_identity(layout.directory).name, _MemoryLog()
    registry = DatasetRegistry(layout, site, thread_count=1)
    registry.reload_catalog()
    info = (registration := find_registration(layout, dataset_name)).info
    if partner == site:
        raise PolicyError(f"site {site} cannot be its own partner")
    features = (
        registry.read_policy().get_rules(dataset_name).select_linkable_features(info.side, info.linkable_features)
    )
    links = _create_links(info.side, features)
    spec = Spec(info.digest, info.digest, links[:MAX_LINK_COUNT], Parameters(accept_inconclusive=True))
    sites = (site, partner) if info.side == "protein" else (partner, site)
    run_request = RunRequest("dry run", researcher, *sites, spec, (dataset_name, dataset_name))
    record = RunRecord(_wrap_statement(run_request), submitted_at=0.0)
    requests = [create_release_request(record.run_id, _VERSION, info.side, kind, names) for kind, names in releases]
    try:
        for request in requests:
            validate_request(request)
    except RejectionError as error:
        raise InputError(str(error)) from error
    egress = Egress(layout.directory, site, registry, log)

    def send_output(output: messages.StepOutput) -> None:
        egress.authorize_message(output, _SERVER, record)
        report_progress("Matching", output.position.round_index / (output.position.round_index + 4))

    try:
        dataset = registry.authorize_run(record.request)
        allowed_requests = [egress.authorize_release(request, record) for request in requests]
        egress.authorize_message(registry.get_catalog(), _SERVER)
        reports, pair_metacells = _run_rounds(dataset, record, send_output)
        report_progress("Matching", 1.0)
        finished = replace(record, commits=tuple(Commit(_VERSION, report) for report in reports))
        loadings = np.zeros((dataset.metacell_components.shape[1], DIMENSION_COUNT), np.float32)  # For their shape.
        result = {"pair_metacells": pair_metacells, "embedding_mean": loadings[:, 0], "embedding_loadings": loadings}
        for request, allowed in zip(requests, allowed_requests, strict=True):
            is_cell_column = registry.get_rules(run_request).is_cell_column(KINDS[request.kind].get_column(request))
            sender = DatasetSender(
                layout, registration, dataset, report_progress, is_dry_run=True, is_cell_column=is_cell_column
            )
            content = KINDS[request.kind].compute_release(allowed, sender, dataset, result)
            egress.audit_release(request, content, _SERVER, finished)
        if has_atlas:
            names = dict(releases)
            atlas_dataset = AtlasDataset("dry-run", dataset_name, (run_request,), names.get("labels", ("",))[0])
            is_cell_column = registry.get_rules(run_request).is_cell_column(atlas_dataset.label_column)
            sender = DatasetSender(
                layout, registration, dataset, report_progress, is_dry_run=True, is_cell_column=is_cell_column
            )
            features = names.get("genes", ()) if info.side == "rna" else features[:MAX_FEATURE_COUNT]
            _simulate_atlas(egress, registry, atlas_dataset, sender, features)
    except RejectionError as error:
        raise PolicyError(f"the site would not take part: {error}") from error
    return log.entries
