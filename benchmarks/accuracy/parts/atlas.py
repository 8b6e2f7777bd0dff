"""The consensus and the embedding of an atlas, on real datasets that are divided among sites."""

from collections.abc import Iterator
from functools import partial
from itertools import combinations, product
from typing import NamedTuple

import numpy as np
import pandas as pd

from benchmarks.accuracy.atlas_embedding import MIN_SWAPPED_SHARE, Site, score_embedding
from benchmarks.accuracy.inputs import Input, InputCache
from benchmarks.accuracy.metrics import UNLABELLED, compute_auroc
from benchmarks.accuracy.parts.base import Check, Part, Settings, Table, Trial, check_maximum, check_minimum
from benchmarks.accuracy.released_labels import release_labels
from benchmarks.accuracy.runs import Run, match_datasets
from benchmarks.accuracy.splits import Split
from fedmatch.arrays import Array, Arrays
from fedmatch.atlas.agreement import PartnerLabels, compare_partners
from fedmatch.atlas.alignment.site import RunAxes, extract_axes
from fedmatch.atlas.consensus import VoteCounter
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError
from fedmatch.links.resolve import resolve_links
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Parameters, Side, Spec
from fedmatch.releases.interfaces import ReleaseError
from fedmatch.releases.label_model import compute_probabilities, fit_label_model
from fedmatch.results.cells import Cells, ResultCells
from fedmatch.results.stored import StoredResult

_DEPTHS = {"protein": (0.9, 0.6, 0.4), "rna": (0.9, 0.7, 0.5, 0.3)}
_SPLIT_SEEDS = 0, 1
_NO_FLOOR, _DEFAULT = "no floor", "default policy"
_TWO_STUDIES = "two breast studies"
_MIN_PARTNER_COUNT = 3
_BREAST_LABELS = {"Epithelial": "Tumour", "Myoepithelial": "Tumour", "Neutrophil": "Neutrophils"}
_BREAST_LABELS |= dict.fromkeys(("CD4 T", "CD8 T", "NK cells"), "T/NK")
"""The label map from `mibi_dcis` to `mibi_breast` (model-labelled)."""


class Transfer(NamedTuple):
    """What one run gives one of its sites. The arrays are by cell, in stored order."""

    site: Input
    true_labels: Array
    partner_labels: frozenset[str]
    labels: Array
    scores: Array
    axes: RunAxes
    cache: InputCache


def _split_input(name: str, side: Side, count: int, column: str | None = None, **options: object) -> list[Input]:
    splits = (Split(index, count, column) for index in range(count))
    return [Input(name, side, declaration="declared", split=split, **options) for split in splits]


def _thin_input(name: str, side: Side, seed: int) -> list[Input]:
    splits = (Split(index, len(_DEPTHS[side]), None, depth, seed) for index, depth in enumerate(_DEPTHS[side]))
    return [Input(name, side, declaration="declared", split=split) for split in splits]


def _mix_input(name: str, side: Side, count: int, seed: int, **options: object) -> list[Input]:
    splits = (Split(index, count, seed=seed) for index in range(count))
    return [Input(name, side, declaration="declared", split=split, **options) for split in splits]


def _list_held_out_consortia() -> list[tuple[str, str, list[Input], list[Input]]]:
    """No setting of the vote or the alignment was chosen on these."""
    floor, no_floor = f"{_DEFAULT}, held out", f"{_NO_FLOOR}, held out"
    dcis = [_split_input("mibi_dcis", "protein", count, "donor", has_donors=True) for count in (3, 5)]
    breast = _split_input("mibi_breast", "protein", 2, "donor", has_donors=True)
    return [
        ("mibi_dcis", floor, dcis[0], _mix_input("mibi_dcis", "rna", 4, 5, has_donors=True)),
        (_TWO_STUDIES, floor, breast + dcis[1][:2], _mix_input("mibi_dcis", "rna", 3, 6, has_donors=True)),
        *((name, no_floor, *(_thin_input(name, side, 2) for side in SIDES)) for name in ("teaseq", "mimitou")),
        ("codex_spleen_stvea", no_floor, *(_mix_input("codex_spleen_stvea", side, 3, 0) for side in SIDES)),
    ]


def _list_test_consortia() -> list[tuple[str, str, list[Input], list[Input]]]:
    """These were defined after the false warnings of the held-out consortia had been inspected."""
    floor, no_floor = f"{_DEFAULT}, test", f"{_NO_FLOOR}, test"
    dcis = {count: _split_input("mibi_dcis", "protein", count, "donor", has_donors=True) for count in (5, 6, 7)}
    breast = _split_input("mibi_breast", "protein", 3, "donor", has_donors=True)
    mix_rna = partial(_mix_input, "mibi_dcis", "rna", has_donors=True)
    return [
        ("mibi_dcis, sixths", floor, dcis[6][:4], mix_rna(4, 11)),
        ("mibi_dcis, sevenths", floor, dcis[7][4:], mix_rna(3, 12)),
        (_TWO_STUDIES, floor, breast[:2] + dcis[5][2:4], mix_rna(4, 13)),
        *((name, no_floor, *(_thin_input(name, side, 3) for side in SIDES)) for name in ("teaseq", "mimitou")),
        ("codex_spleen_stvea", no_floor, *(_mix_input("codex_spleen_stvea", side, 3, 1) for side in SIDES)),
    ]


def list_consortia(settings: Settings) -> Iterator[tuple[str, str, list[Input], list[Input]]]:
    """Yield the name, the case, and the protein and RNA sites. Under a floor, four RNA donors cannot be divided."""
    dcis = [_split_input("mibi_dcis", side, 4, "donor") for side in SIDES]
    protein_floor = _split_input("mibi_dcis", "protein", 4, "donor", has_donors=True)
    breast = _split_input("mibi_breast", "protein", 3, "donor")[:2], _split_input("mibi_breast", "rna", 1)
    consortia = [
        ("mibi_dcis", _NO_FLOOR, *dcis),
        ("mibi_dcis", _DEFAULT, protein_floor, _split_input("mibi_dcis", "rna", 3, has_donors=True)),
        (_TWO_STUDIES, _NO_FLOOR, breast[0] + dcis[0][:2], breast[1] + dcis[1]),
        ("cytof_blood", _NO_FLOOR, _split_input("cytof_blood", "protein", 1), _thin_input("cytof_blood", "rna", 0)),
    ]
    for name, seed in product(("teaseq", "mimitou"), _SPLIT_SEEDS):
        consortia.append((f"{name}, split {seed}", _NO_FLOOR, *(_thin_input(name, side, seed) for side in SIDES)))
    consortia += _list_held_out_consortia() + _list_test_consortia()
    return (item for item in consortia if {site.source for site in item[2] + item[3]} <= set(settings.datasets))


def _list_trials(settings: Settings) -> Iterator[Trial]:
    for name, case, protein_sites, rna_sites in list_consortia(settings):
        yield from (Trial(name, case, Run(*pair)) for pair in product(protein_sites, rna_sites))


def _score_labels(dataset: PreparedDataset, result: Arrays, pair_labels: Array) -> Array:
    """Return the `match_label_score` of each cell, in stored order."""
    cells = ResultCells(StoredResult(None, dataset, result))
    pair_codes = np.append(pd.factorize(pair_labels)[0], -1).astype(np.int32)
    coefficients = fit_label_model(pair_codes, cells)

    def score_chunk(chunk: Cells) -> Array:
        codes = pair_codes[chunk.pairs]
        return np.sqrt(compute_probabilities(coefficients, chunk.embedding, codes) * (codes >= 0) * chunk.scores)

    return np.concatenate(list(cells.map_chunks(score_chunk)))


def _execute_transfers(run: Run, cache: InputCache) -> dict[str, object]:
    try:
        inputs = {side: cache.load_input(run.get_input(side)) for side in SIDES}
        protein, rna = (item.dataset for item in inputs.values())
        requested = inputs["protein"].links if run.protein.source == run.rna.source else None
        links = resolve_links(protein.linkable_features, rna.linkable_features, requested).links
        results = match_datasets(
            {"protein": protein, "rna": rna}, Spec(protein.digest, rna.digest, links, Parameters())
        )
        if isinstance(results, str):
            return {"failed": True, "failure": results}
        record: dict[str, object] = {"failed": False}
        pivot_count = int(results["protein"]["pivot_count"][0])
        for side, result in results.items():
            sender, pair_metacells = inputs[PARTNER_SIDES[side]], results[PARTNER_SIDES[side]]["pair_metacells"]
            labels = release_labels(sender.dataset, pd.Series(sender.labels, name="label"), pair_metacells)
            record[f"_{side}"] = Transfer(
                run.get_input(side),
                inputs[side].labels,
                frozenset(sender.labels),
                labels[result["pair"]],
                _score_labels(inputs[side].dataset, result, labels[:-1]),
                extract_axes(result, pivot_count),
                cache,
            )
    except (InputError, ReleaseError) as error:
        return {"failed": True, "failure": f"refused: {error}"}
    return record


def _count_flagged_swaps(partners: list[PartnerLabels]) -> dict[str, int]:
    counts = {"partners": len(partners), "swaps": 0, "flagged swaps": 0}
    counts["false alarms"] = sum(bool(item.swapped_labels) for item in compare_partners(partners))
    for index, partner in enumerate(partners):
        shares = np.bincount(partner.codes, minlength=len(partner.names)) / len(partner.codes)
        frequent = [
            name for name, share in zip(partner.names, shares, strict=True) if name and share >= MIN_SWAPPED_SHARE
        ]
        for first, second in combinations(sorted(frequent), 2):
            names = [{first: second, second: first}.get(name, name) for name in partner.names]
            changed = [*partners[:index], partner._replace(names=names), *partners[index + 1 :]]
            counts["swaps"] += 1
            counts["flagged swaps"] += (first, second) in compare_partners(changed)[index].swapped_labels
    return counts


def _score_site(transfers: list[Transfer], label_map: dict[str, str]) -> dict[str, float]:
    """Only the cells whose label some partner has are scored. A cell without a label is an error."""

    def map_labels(labels: Array) -> Array:
        return pd.Series(labels).replace(label_map | {UNLABELLED: ""}).to_numpy(str)

    truth, partners = map_labels(transfers[0].true_labels), []
    is_scored = (truth != "") & np.isin(truth, map_labels([name for item in transfers for name in item.partner_labels]))
    counter, accuracies = VoteCounter(len(truth)), []
    for transfer in transfers:
        codes, names = pd.factorize(labels := map_labels(transfer.labels))
        partners.append(PartnerLabels(list(names), codes, transfer.scores))
        counter.add_partner(*partners[-1])
        accuracies.append((labels == truth)[is_scored].mean())
    names, codes, scores = counter.compute_consensus()
    is_correct, is_ranked = np.array([*names, ""])[codes] == truth, is_scored & (codes >= 0)
    return {
        "mean partner": np.mean(accuracies),
        "best partner": max(accuracies),
        "consensus": is_correct[is_scored].mean(),
        "score auroc": compute_auroc(scores[is_ranked], is_correct[is_ranked]),
    } | _count_flagged_swaps(partners)


def _summarize(results: pd.DataFrame) -> Iterator[Table | Check]:
    failures = results[results["failed"]].reindex(columns=["dataset", "case", "failure"])
    yield Table(
        "Runs that failed, and are dropped", failures.assign(failure=[text[:80] for text in failures["failure"]])
    )
    yield from _summarize_consensus(results[~results["failed"]])
    yield from _summarize_embedding(results[~results["failed"]])


def _summarize_embedding(results: pd.DataFrame) -> Iterator[Table | Check]:
    rows = {}
    for (name, case), runs in results.groupby(["dataset", "case"], sort=False):
        names, sites, axes = dict[Input, str](), {}, {}
        for transfers in zip(runs["_protein"], runs["_rna"], strict=True):
            for item in transfers:
                labels = pd.Series(item.true_labels).replace(_BREAST_LABELS if name == _TWO_STUDIES else {})
                site = Site(item.cache.load_input(item.site).dataset, labels.to_numpy(str))
                sites[names.setdefault(item.site, f"{len(names):02}")] = site
            axes[tuple(names[item.site] for item in transfers)] = {names[item.site]: item.axes for item in transfers}
        rows[name, case] = score_embedding(sites, axes)
    figures = pd.DataFrame.from_dict(rows, orient="index")
    yield Table("The embedding of the shared meta-cells, and the report's outliers", figures)
    flagged_share = figures["flagged swaps"].sum() / figures["swaps"].sum()
    yield from check_minimum("share of swaps that the report flags", flagged_share, 0.95)
    if (key := ("mibi_dcis", _NO_FLOOR)) in rows:
        row = figures.loc[key]
        yield from check_maximum("loss of purity in mibi_dcis", row["pairwise purity"] - row["purity"], 0.02)
        yield from check_minimum("modality mixing in mibi_dcis", row["modality mixing"], 0.55)
        yield from check_minimum("label transfer within a modality in mibi_dcis", row["transfer"], 0.9)


def _summarize_consensus(results: pd.DataFrame) -> Iterator[Table | Check]:
    rows = []
    for (name, case), runs in results.groupby(["dataset", "case"], sort=False):
        label_map = _BREAST_LABELS if name == _TWO_STUDIES else {}
        for side in SIDES:
            for site in dict.fromkeys(transfer.site for transfer in runs[f"_{side}"]):
                transfers = [transfer for transfer in runs[f"_{side}"] if transfer.site == site]
                if len(transfers) >= _MIN_PARTNER_COUNT:
                    rows.append({"case": case, "dataset": name, "side": side} | _score_site(transfers, label_map))
    if (sites := pd.DataFrame(rows)).empty:
        return
    figures, counts = (
        ["mean partner", "best partner", "consensus", "score auroc"],
        ["partners", "false alarms", "swaps", "flagged swaps"],
    )
    groups = sites.groupby(["case", "dataset", "side"], sort=False)
    table = pd.concat([groups.size().rename("sites"), groups[figures].mean(), groups[counts].sum()], axis=1)
    yield Table(f"Accuracy of the sites with at least {_MIN_PARTNER_COUNT} partners", table)
    means, totals = sites.groupby("case")[figures].mean(), sites.groupby("case")[counts].sum()
    yield Table("All sites", pd.concat([sites.groupby("case").size().rename("sites"), means, totals], axis=1))
    yield from check_minimum("gain over the mean partner", means["consensus"] - means["mean partner"], 0.05)
    yield from check_minimum("gain over the best partner", means["consensus"] - means["best partner"], 0.0)
    yield from check_minimum("AUROC of atlas_label_score", means["score auroc"], 0.77)
    yield from check_minimum("share of swaps that are flagged", totals["flagged swaps"] / totals["swaps"], 0.95)
    yield from check_maximum(
        "share of partners flagged without a swap", totals["false alarms"] / totals["partners"], 0.05
    )


ATLAS = Part(
    "the consensus and the embedding of real datasets that are divided among sites",
    _list_trials,
    _summarize,
    execute=_execute_transfers,
)
