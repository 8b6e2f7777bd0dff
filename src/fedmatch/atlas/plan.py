"""Turns an atlas's settings and the sites' catalogs into the signed record of a version."""

import secrets
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import cache
from itertools import product

import msgspec

from fedmatch.errors import InputError
from fedmatch.links.resolve import resolve_links
from fedmatch.protocol.atlas import (
    MAX_RUN_COUNT,
    AtlasAction,
    AtlasCommand,
    AtlasHeader,
    AtlasRecord,
    AtlasRun,
    AtlasSettings,
    compute_run_digest,
    describe_dataset,
    describe_pair,
    group_site_runs,
)
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.protocol.records import RunCommand, RunRequest, Signed, compute_run_id
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.protocol.spec import SIDES, Link, Spec

Sign = Callable[[msgspec.Struct], Signed]
Datasets = Mapping[str, DatasetInfo]
"""The datasets by SITE/DATASET."""


def get_site(dataset: str) -> str:
    return dataset.partition("/")[0]


def is_covered(dataset: str, choices: Collection[str]) -> bool:
    """Return whether SITE/DATASET or its site is one of `choices`."""
    return dataset in choices or get_site(dataset) in choices


def check_choices(choices: Iterable[str], datasets: Collection[str], description: str) -> None:
    for choice in choices:
        if not any(is_covered(dataset, [choice]) for dataset in datasets):
            raise InputError(f"{choice!r} is not among {description}: {', '.join(sorted(datasets)) or 'none'}")


def may_select_site(settings: AtlasSettings, added: Iterable[str], dropped: Iterable[str], site: str) -> bool:
    """Return whether a dataset of `site` can belong to the version with `settings` after these changes."""
    is_selected = not settings.selection or site in map(get_site, settings.selection)
    return site in map(get_site, added) or (is_selected and site not in (*settings.dropped_datasets, *dropped))


def select_datasets(settings: AtlasSettings, visible: Datasets, earlier: Iterable[str] = ()) -> Datasets:
    """Return the datasets of a new version. None of the `earlier` version's may vanish without being dropped."""
    for dataset in earlier:
        if dataset not in visible and not is_covered(dataset, settings.dropped_datasets):
            raise InputError(
                f"site {get_site(dataset)} no longer publishes {dataset} to this researcher; wait until its steward "
                f"has prepared it again, or drop it with --drop {dataset}"
            )
    return {
        name: info
        for name, info in sorted(visible.items())
        if (not settings.selection or is_covered(name, settings.selection))
        and not is_covered(name, settings.dropped_datasets)
    }


def plan_requests(researcher: str, settings: AtlasSettings, datasets: Datasets) -> list[RunRequest]:
    """Return a request without a nonce for each pair of a protein dataset and an RNA dataset of different sites."""
    sides = [[name for name, info in datasets.items() if info.side == side] for side in SIDES]
    pairs = [pair for pair in product(*sides) if get_site(pair[0]) != get_site(pair[1])]
    if len(pairs) > MAX_RUN_COUNT:
        raise InputError(f"the atlas would have {len(pairs)} runs, but the limit is {MAX_RUN_COUNT}")

    @cache
    def link_features(
        markers: tuple[str, ...], marker_genes: tuple[tuple[str, tuple[str, ...]], ...], genes: tuple[str, ...]
    ) -> tuple[Link, ...]:
        requested = None if settings.links is None else list(settings.links)
        return resolve_links(
            markers, genes, requested, dict(marker_genes), accept_conflicts=settings.accept_conflicting_links
        ).links

    requests = []
    for protein_name, rna_name in pairs:
        if (pair := f"{protein_name} x {rna_name}") in settings.dropped_pairs:
            continue
        protein, rna = datasets[protein_name], datasets[rna_name]
        try:
            links = link_features(protein.linkable_features, tuple(protein.marker_genes.items()), rna.linkable_features)
        except InputError as error:
            raise InputError(f"{pair}: {error}") from error
        spec = Spec(protein.digest, rna.digest, links, settings.parameters)
        sites = get_site(protein_name), get_site(rna_name)
        requests.append(RunRequest("", researcher, *sites, spec, (protein.name, rna.name)))
    if pairs and not requests:
        raise InputError("every pair of the atlas would be dropped; change its options, or remove it")
    if not requests:
        raise InputError(
            "an atlas needs a run between a protein dataset and an RNA dataset of different sites, but the chosen "
            f"datasets give none: {', '.join(datasets) or 'no dataset is visible to this researcher'}"
        )
    return requests


def _accept_inconclusive(spec: Spec) -> Spec:
    """A run that has passed the quality check is not repeated for this option."""
    return msgspec.structs.replace(spec, parameters=msgspec.structs.replace(spec.parameters, accept_inconclusive=True))


def _create_run(
    request: RunRequest, settings: AtlasSettings, datasets: Datasets, kept_runs: Mapping[str, AtlasRun], sign: Sign
) -> AtlasRun:
    kept = kept_runs.get(describe_pair(request))
    if kept and request.spec in (kept.request.spec, _accept_inconclusive(kept.request.spec)):
        signed_request = kept.signed_request
    else:
        signed_request = sign(msgspec.structs.replace(request, nonce=secrets.token_hex(16)))
    run_id = compute_run_id(signed_request.body)
    columns = {side: settings.get_label_column(request.get_site(side), side) for side in SIDES}
    digests = {side: datasets[describe_dataset(request, side)].annotation_digest or "" for side in SIDES}
    releases = (
        ReleaseRequest(run_id, None, side, "labels", (name,), digests[side]) for side, name in columns.items() if name
    )
    return AtlasRun(signed_request, tuple(map(sign, releases)))


def _check_connected(requests: Sequence[RunRequest]) -> None:
    pairs = [{describe_dataset(request, side) for side in SIDES} for request in requests]
    reached = set(pairs[0])
    while added := set[str]().union(*(pair for pair in pairs if pair & reached)) - reached:
        reached |= added
    if others := set[str]().union(*pairs) - reached:
        raise InputError(
            f"no chain of runs connects {min(reached)} with {min(others)}, so they can have no common axes; drop one "
            "of the two groups, or pass --no-embedding"
        )


def create_version(
    name: str,
    version: int,
    settings: AtlasSettings,
    datasets: Datasets,
    requests: Sequence[RunRequest],
    sign: Sign,
    kept_runs: Iterable[AtlasRun] = (),
    reference_key: str | None = None,
) -> AtlasRecord:
    """Return the record of a version. Each of `kept_runs` replaces a request with the same datasets and spec."""
    kept = {describe_pair(run.request): run for run in kept_runs}
    runs = sorted(
        (_create_run(request, settings, datasets, kept, sign) for request in requests), key=lambda run: run.run_id
    )
    if settings.has_embedding:
        _check_connected(requests)
    elif not any(run.signed_releases for run in runs):
        raise InputError("no site of the atlas would send labels; name a label column for at least one sender")
    names = tuple(sorted({describe_dataset(request, side) for request in requests for side in SIDES}))
    digests = {site: compute_run_digest(site_runs) for site, site_runs in sorted(group_site_runs(runs).items())}
    fields = requests[0].researcher, name, version, time.time(), settings, names, digests, reference_key
    return AtlasRecord(sign(AtlasHeader(*fields, needs_decision=True)), tuple(runs))


def list_transfers(record: AtlasRecord) -> set[bytes]:
    """Return the label transfers without their signatures, which differ after the renewal of a certificate."""
    return {signed.body for run in record.runs for signed in run.signed_releases}


def create_command(
    record: AtlasRecord, action: AtlasAction, run_commands: Iterable[RunCommand], sign: Sign
) -> AtlasRecord:
    """Return the addition to `record` that stops its version."""
    commands = (sign(AtlasCommand(action, record.key)),)
    return AtlasRecord(record.signed_header, (), commands, tuple(map(sign, run_commands)))
