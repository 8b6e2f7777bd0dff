"""Runs the method on a prepared case and scores it; also computes the ceiling of a case."""

import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import asdict, replace
from pathlib import Path
from statistics import fmean

import numpy as np
import pyarrow.compute as pc

from benchmarks.accuracy_cases import Case, shuffle_links
from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.prepared import PreparedDataset, load_dataset
from fedmatch.links.resolve import read_links, resolve_links
from fedmatch.protocol.spec import SIDES, Parameters, Spec
from fedmatch.synthetic.scoring import compute_accuracy, score_cells
from tests.method.harness import run_in_process

Metrics = dict[str, float | None]

_FOSCTTM_SAMPLE_SIZE = 3000
_CALIBRATION_BIN_COUNT = 10
_CEILING_COMPONENT_COUNT = 32
_CEILING_SAMPLE_SIZE = 100_000


def average_metrics(all_metrics: Iterable[Metrics]) -> Metrics:
    values = defaultdict(list)
    for metrics in all_metrics:
        for name, value in metrics.items():
            if value is not None:
                values[name].append(value)
    return {name: fmean(entries) for name, entries in values.items()}


def evaluate_case(case: Case, directory: Path, run_count: int) -> Metrics:
    """Return the mean over `run_count` run seeds; `failed` is 1 if any run fails. A negative control runs once."""
    if case.is_negative_control:
        return _evaluate_run(case, directory)
    runs = [_evaluate_run(replace(case, run_seed=seed), directory) for seed in range(run_count)]
    return average_metrics(runs) | {
        "failed": max(run["failed"] for run in runs),
        "accuracy_range": float(np.ptp([run["accuracy"] for run in runs])) if run_count > 1 else None,
    }


def _evaluate_run(case: Case, directory: Path) -> Metrics:
    """Match the datasets in `directory` at the defaults. Negative controls are not scored."""
    datasets, truth = _load_case(directory)
    protein, rna = datasets["protein"], datasets["rna"]
    requested = read_links(directory / "links.csv")
    if case.variant == "shuffled-links":
        requested = shuffle_links(requested, case.run_seed)
    links = resolve_links(protein.linkable_features, rna.linkable_features, requested).links
    start_seconds = time.process_time()
    run = run_in_process(protein, rna, Spec(protein.digest, rna.digest, links, Parameters(seed=case.run_seed)))
    metrics: Metrics = {"failed": float(run.reports[-1].failure is not None), "rounds": len(run.reports)}
    if case.is_negative_control:
        return metrics
    if metrics["failed"]:  # A failed run exports no matching, so every cell is an error.
        return metrics | dict.fromkeys(("accuracy", "macro_recall", "rare_recall", "coverage"), 0.0)

    cells = {side: run.models[side].match_cells(run.states[side]) for side in SIDES}
    metrics["cpu_seconds"] = time.process_time() - start_seconds
    pairs = {side: _restore_input_order(datasets[side], cells[side]["pair"]) for side in SIDES}
    embeddings = {
        side: _restore_input_order(datasets[side], run.models[side].embed_cells(run.states[side])) for side in SIDES
    }
    pair_metacells = run.models["rna"].get_pair_metacells(run.states["rna"])
    matching = truth["protein_labels"], pairs["protein"], truth["rna_labels"], _get_metacells(rna), pair_metacells
    metrics |= asdict(compute_accuracy(*matching)) | {"foscttm": compute_foscttm(embeddings, truth)}

    is_site_only = {
        side: ~np.isin(truth[f"{side}_labels"], truth[f"{other}_labels"])
        for side, other in zip(SIDES, SIDES[::-1], strict=True)
    }
    for side in SIDES:
        if is_site_only[side].any():
            metrics[f"{side}_site_only_unmatched"] = float((pairs[side][is_site_only[side]] < 0).mean())
        metrics[f"{side}_other_unmatched"] = float((pairs[side][~is_site_only[side]] < 0).mean())

    confidences = _restore_input_order(protein, cells["protein"]["score"]).astype(np.float64)
    is_matched = pairs["protein"] >= 0
    cell_scores = score_cells(*matching)
    is_counted = is_matched | ~is_site_only["protein"]
    metrics["confident_error_ratio"] = compute_error_ratio(confidences[is_counted], cell_scores[is_counted])
    metrics["calibration_error"] = compute_calibration_error(confidences[is_matched], cell_scores[is_matched])
    return metrics


def compute_error_ratio(confidences: Array, cell_scores: Array) -> float:
    """Return the error rate of the most confident half of the cells divided by that of all cells."""
    errors = 1 - cell_scores[np.argsort(-confidences, kind="stable")]
    return float(errors[: len(errors) // 2].mean() / errors.mean()) if errors.any() else 0.0


def compute_calibration_error(confidences: Array, cell_scores: Array) -> float | None:
    """Return the mean absolute difference between confidence and accuracy over the deciles of confidence."""
    if len(confidences) < _CALIBRATION_BIN_COUNT:
        return None
    bins = np.array_split(np.argsort(confidences, kind="stable"), _CALIBRATION_BIN_COUNT)
    return float(np.mean([abs(confidences[rows].mean() - cell_scores[rows].mean()) for rows in bins]))


def compute_foscttm(embeddings: Arrays, truth: Arrays) -> float | None:
    """Return the fraction of cells at least as close, by cosine, as the true partner; None without partners."""
    sample = np.random.default_rng(0).permutation(len(truth["rna_partner_rows"]))[:_FOSCTTM_SAMPLE_SIZE]
    if len(sample) < 2:
        return None
    protein, rna = (_normalize_rows(embeddings[side][truth[f"{side}_partner_rows"][sample]]) for side in SIDES)
    similarities = protein @ rna.T
    diagonal = similarities.diagonal()
    return float(((similarities >= diagonal[:, None]).mean() + (similarities >= diagonal).mean()) / 2 - 1 / len(sample))


def compute_ceiling(directory: Path, paired_directory: Path) -> Metrics:
    """Score a CCA fitted on the true partners: each protein cell takes the nearest of all RNA meta-cells.

    The CCA is fitted on the case in `paired_directory`, which must contain every cell of the case in `directory`.
    """
    paired_datasets, paired_truth = _load_case(paired_directory)
    components = {
        side: _restore_input_order(dataset, dataset.cell_components) * dataset.component_scales
        for side, dataset in paired_datasets.items()
    }
    blocks = {side: components[side][paired_truth[f"{side}_partner_rows"][:_CEILING_SAMPLE_SIZE]] for side in SIDES}
    loadings = _fit_cca(blocks)
    datasets, truth = _load_case(directory)
    embeddings = {}
    for side in SIDES:
        rows = pc.index_in(datasets[side].read_cell_names(), paired_datasets[side].read_cell_names()).to_numpy()
        embeddings[side] = (components[side][rows] - blocks[side].mean(axis=0)) @ loadings[side]
    sums = np.add.reduceat(embeddings["rna"][datasets["rna"].cell_order], datasets["rna"].metacell_offsets[:-1])
    centroids = _normalize_rows(sums).astype(np.float32)

    sample = np.random.default_rng(0).permutation(datasets["protein"].cell_count)[:_CEILING_SAMPLE_SIZE]
    chunks = np.array_split(embeddings["protein"][sample], len(sample) // 64 + 1)
    nearest = np.concatenate([(chunk @ centroids.T).argmax(axis=1) for chunk in chunks])
    scores = compute_accuracy(
        truth["protein_labels"][sample],
        nearest,
        truth["rna_labels"],
        _get_metacells(datasets["rna"]),
        np.arange(len(centroids)),
    )
    return asdict(scores) | {"foscttm": compute_foscttm(embeddings, truth)}


def _fit_cca(blocks: Arrays) -> Arrays:
    """Return each side's canonical loadings, weighted by the signal-to-noise ratio of their correlation."""
    bases, whiteners = {}, {}
    for side, block in blocks.items():
        basis, singular_values, directions = np.linalg.svd(block - block.mean(axis=0, dtype=float), full_matrices=False)
        rank = int((singular_values > 1e-3 * singular_values[0]).sum())
        bases[side], whiteners[side] = basis[:, :rank], directions[:rank].T / singular_values[:rank]
    left, correlations, right = np.linalg.svd(bases["protein"].T @ bases["rna"], full_matrices=False)
    weights = np.sqrt(correlations / (1.02 - correlations))
    return {
        side: (whiteners[side] @ rotation * weights)[:, :_CEILING_COMPONENT_COUNT].astype(np.float32)
        for side, rotation in zip(SIDES, (left, right.T), strict=True)
    }


def _load_case(directory: Path) -> tuple[dict[str, PreparedDataset], Arrays]:
    with np.load(directory / "truth.npz") as truth:
        return {side: load_dataset(directory / side) for side in SIDES}, dict(truth)


def _restore_input_order(dataset: PreparedDataset, values: Array) -> Array:
    result = np.empty_like(values)
    result[dataset.cell_order] = values
    return result


def _get_metacells(dataset: PreparedDataset) -> Array:
    sizes = np.diff(dataset.metacell_offsets)
    return _restore_input_order(dataset, np.repeat(np.arange(len(sizes)), sizes))


def _normalize_rows(values: Array) -> Array:
    values = values.astype(np.float64)
    return values / (np.linalg.norm(values, axis=1, keepdims=True) + 1e-12)
