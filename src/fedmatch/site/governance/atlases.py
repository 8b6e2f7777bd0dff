"""What a site's steward sees of the atlases: each one's progress here, and what it needs of the policy."""

from contextlib import closing, suppress

import msgspec

from fedmatch.errors import NotFoundError, PolicyError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.atlas import AtlasRecord, AtlasRun, RunProgress, get_decisions, get_run_progress
from fedmatch.protocol.atlas_state import classify_alignment, classify_run, derive_outcome, describe_stop
from fedmatch.protocol.records import RunRequest
from fedmatch.site.governance.policy import Policy, is_allowed, load_policy
from fedmatch.site.storage.atlases import create_alignment_store, list_atlas_parts
from fedmatch.site.storage.catalog import find_version
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import RecordReader


class AtlasSummary(msgspec.Struct, frozen=True):
    name: str
    researcher: str
    version: int
    state: str
    """The state of this site's runs: complete, pending, failed or cancelled, or superseded by a version without this
    site.
    """
    run_count: int
    complete_run_count: int
    label_columns: dict[str, str]
    """By dataset, the annotation that it sends to its partners and the researcher."""
    missing_columns: list[str]
    """The datasets that do not have that column."""
    missing_policy_entries: dict[str, dict[str, list[str]]]
    """By dataset and key of policy.toml, what the atlas needs and the policy does not allow: names, or `true`."""


def _list_missing_entries(
    policy: Policy, site: str, atlas: AtlasRecord, run: AtlasRun, is_inconclusive: bool
) -> dict[str, list[str]]:
    request = run.request
    dataset = request.get_dataset_name(side := request.get_side(site))
    rules, column = policy.get_rules(dataset), atlas.header.settings.get_label_column(site, side)
    needs = {
        "datasets": (policy.datasets, dataset),
        "researchers": (rules.researchers, request.researcher),
        "partners": (rules.partners, request.get_partner(site)),
        "released_labels": (rules.released_labels, column),
    }
    missing = {key: [name] for key, (allowed, name) in needs.items() if name and not is_allowed(allowed, name)}
    if atlas.header.settings.has_embedding:
        keys = "atlas_embedding", "atlas_populations", *["accept_inconclusive"] * is_inconclusive
        missing |= {key: ["true"] for key in keys if not getattr(rules, key)}
    return missing | {"linkable_features": rules.list_forbidden_features(request, site)}


def _get_state(atlas: AtlasRecord, progress: list[RunProgress], is_aligned: bool) -> str:
    actions, stop = get_decisions(atlas).actions, describe_stop(atlas)
    if "supersede" in actions:
        return "superseded"
    steps = [classify_run(run, stop) for run in progress]
    if (outcome := derive_outcome(steps, classify_alignment(progress, is_aligned, stop))) == "succeeded":
        return "complete"
    if "cancel" in actions:
        return "cancelled"
    return "failed" if outcome or any(step.state == "impossible" for step in steps) else "pending"


def _lacks_column(layout: SiteLayout, request: RunRequest, site: str, column: str) -> bool:
    side = request.get_side(site)
    with suppress(NotFoundError):
        manifest = find_version(layout, request.get_dataset_name(side), request.spec.get_dataset(side)).manifest
        return manifest is not None and all(column not in batch.column_names for batch in manifest.batches)
    return False


def _summarize_part(
    layout: SiteLayout, atlas: AtlasRecord, site: str, policy: Policy, records: RecordReader, is_aligned: bool
) -> AtlasSummary:
    progress, missing = list[RunProgress](), dict[str, dict[str, list[str]]]()
    for run in atlas.runs:
        record = records.read_record(run.run_id)
        progress.append(get_run_progress(run, record))
        if not get_decisions(atlas).is_active:
            continue
        for key, names in _list_missing_entries(
            policy, site, atlas, run, bool(record and record.is_inconclusive)
        ).items():
            if names:
                entries = missing.setdefault(run.request.get_dataset_name(run.request.get_side(site)), {})
                entries[key] = sorted({*entries.get(key, ()), *names})
    header, counts = atlas.header, (len(progress), sum(run.has_labels for run in progress))
    requests = {name: runs[0].request for name, runs in atlas.group_dataset_runs(site).items()}
    columns = {
        name: column
        for name, request in requests.items()
        if (column := header.settings.get_label_column(site, request.get_side(site)))
    }
    absent = [name for name, column in columns.items() if _lacks_column(layout, requests[name], site, column)]
    state = _get_state(atlas, progress, is_aligned)
    return AtlasSummary(header.name, header.researcher, header.version, state, *counts, columns, absent, missing)


def summarize_atlases(layout: SiteLayout) -> list[AtlasSummary]:
    """Return the newest version of each atlas that this site holds."""
    try:
        policy = load_policy(layout.policy_path)
    except PolicyError:  # It then allows nothing.
        policy = Policy()
    newest = {(part.header.researcher, part.header.name): part for part in list_atlas_parts(layout)}
    site, alignments = read_identity(layout.directory).name, create_alignment_store(layout)
    with closing(RecordReader(layout)) as records:
        return [
            _summarize_part(
                layout,
                part,
                site,
                policy,
                records,
                not part.header.settings.has_embedding or alignments.has_file(part.key),
            )
            for part in newest.values()
        ]
