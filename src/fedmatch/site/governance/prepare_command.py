"""The `site prepare` command that repeats a registration. A file that was only an option appears as a placeholder."""

import shlex
from collections.abc import Iterator
from pathlib import Path

from fedmatch.datasets.options import DEFAULT_METACELL_COUNT
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.store.manifest import Origin
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.governance.policy import Policy
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.layout import SiteLayout


def _list_files(origin: Origin) -> list[str]:
    if (path := origin.path) is None:
        return ["synthetic"]
    return [str(Path(path, sample.path)) for sample in origin.options.samples] or [path]


def _list_source_options(options: SourceOptions) -> Iterator[tuple[str, object]]:
    yield "--layer", options.layer
    yield "--compartment", options.compartment
    yield "--decimal-mark", options.decimal_mark
    yield "--id-column", options.id_column
    yield "--min-counts", options.min_counts
    yield "--cell-metadata", options.cell_metadata
    yield from (("--drop-feature", pattern) for pattern in options.drop_features)
    yield from (("--keep-feature", pattern) for pattern in options.keep_features)
    for exclusion in options.exclusions:
        if not exclusion.is_withdrawal:  # Every preparation adds those itself.
            values = ",".join(value.replace(",", r"\,") for value in exclusion.values)
            yield "--exclude", f"{exclusion.column}={values}"
    if options.panel:
        yield "--panel", "PANEL_FILE"
    if any(sample.annotations for sample in options.samples):
        yield "--samples", "SAMPLE_SHEET"


def format_prepare_command(layout: SiteLayout, registration: Registration, policy: Policy) -> str:
    info, options, origin = registration.info, registration.options, registration.list_origins()[0]
    needs_donors = policy.get_rules(info.name).min_metacell_donors > 1
    pairs = [
        ("--directory", layout.directory),
        ("--side", info.side),
        ("--name", info.name),
        ("--donor-column", options.donor_column or ("COLUMN" if needs_donors else None)),
        ("--lineages", "NAME,..." if options.lineages is None else ",".join(options.lineages) or "none"),
        ("--metacells", None if options.metacell_count == DEFAULT_METACELL_COUNT else options.metacell_count),
        ("--value-scale", registration.value_scale if list_withdrawals(layout, info.digest) else options.value_scale),
        ("--links", "LINKS_FILE" if options.extra_genes else None),
        *_list_source_options(origin.options),
    ]
    words = ["fedmatch", "site", "prepare", *_list_files(origin)]
    words += [word for name, value in pairs if value is not None for word in (name, str(value))]
    if options.correct_donors is not None:
        words.append("--correct-donors" if options.correct_donors else "--no-correct-donors")
    hint = " (or with its --name-pattern instead of --samples)" if "--samples" in words else ""
    return f"prepare it again under the same name, with any upper-case placeholder replaced{hint}: {shlex.join(words)}"
