"""Computes a site's consensus and embedding of an atlas. That needs all its labels and its alignment."""

import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import anndata
import msgspec

from fedmatch.arrays import Array, decode_arrays
from fedmatch.atlas.agreement import PartnerLabels, compare_partners
from fedmatch.atlas.label_map import map_labels
from fedmatch.atlas.vote_file import VoteFile
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.pki.identity import NAME_PATTERN
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.atlas import (
    AtlasRecord,
    AtlasRun,
    describe_dataset,
    describe_pair,
    get_decisions,
    get_run_progress,
)
from fedmatch.protocol.atlas_state import classify_run, describe_stop
from fedmatch.protocol.releases import ReleaseRequest, decode_release_request
from fedmatch.protocol.spec import PARTNER_SIDES
from fedmatch.protocol.text import escape_text
from fedmatch.releases.interfaces import Imputer
from fedmatch.results.cells import Cells, ResultCells
from fedmatch.results.lookup import POSITIONAL_NAMES_KEY
from fedmatch.results.table import ReportProgress, build_anndata
from fedmatch.site.atlas_embedding import read_alignment, read_embedding
from fedmatch.site.export import export_fields, open_checked_fields
from fedmatch.site.governance.export_gate import CurrentAtlas, ExportGate
from fedmatch.site.storage.atlases import list_atlas_parts
from fedmatch.site.storage.dataset_loss import explain_dataset_loss
from fedmatch.site.storage.layout import SiteLayout, load_readable_layout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.releases import read_releases


def _find_part(layout: SiteLayout, gate: ExportGate, name: str, version: int | None) -> CurrentAtlas:
    if not (match := re.fullmatch(f"(?:({NAME_PATTERN})/)?({NAME_PATTERN})", name)):
        raise InputError(f"an atlas is given as NAME or RESEARCHER/NAME, got {name!r}")
    parts = list_atlas_parts(layout, f"{match[1] or '*'}.{match[2]}.??????.{'?' * 16}")
    if len(names := sorted({f"{part.header.researcher}/{part.header.name}" for part in parts})) > 1:
        raise InputError(f"several researchers have an atlas {name}; choose one of: {', '.join(names)}")
    researcher = parts[0].header.researcher if parts else match[1]
    if researcher and (atlas := gate.read_atlas(researcher, match[2], version)):
        return atlas
    if parts and version is not None and all(part.header.version != version for part in parts):
        versions = ", ".join(str(part.header.version) for part in parts)
        raise NotFoundError(f"this site has no version {version} of atlas {name}; it has: {versions}")
    layout.check_disks_are_readable()
    raise NotFoundError(f"atlas {name} is unknown at this site, or removed; `fedmatch site atlases` lists all")


def _select_dataset(atlas: AtlasRecord, site: str, dataset: str | None) -> str:
    names = sorted(atlas.group_dataset_runs(site))
    if (name := dataset or (names[0] if len(names) == 1 else "")) not in names:
        raise InputError(f"choose one of this site's datasets in the atlas with --dataset: {', '.join(names)}")
    return name


def _check_run_is_complete(layout: SiteLayout, atlas: AtlasRecord, site: str, run: AtlasRun) -> None:
    header, record = atlas.header, read_site_record(layout, run.run_id)
    subject = f"version {header.version} of atlas {header.name} is incomplete at this site: run {run.run_id}"
    subject += f" ({describe_pair(run.request)})"
    remedy = f"researcher {header.researcher} can repeat or drop it with `fedmatch atlas update`"
    if record is not None and (record.tombstone or layout.is_run_removed(run.run_id)):
        raise InputError(f"{subject} has been removed; {remedy}")
    step = classify_run(get_run_progress(run, record, site), describe_stop(atlas))
    if step.state == "done":
        return
    if step.state == "impossible":
        raise InputError(f"{subject} {step.cause}; {remedy}")
    raise UnavailableError(
        f"{subject} has not {'delivered its labels' if record and record.has_result else 'ended'} yet"
    )


def _has_later_labels(layout: SiteLayout, transfer: ReleaseRequest, version: str) -> bool:
    """Return whether the site has received other labels of the same column after those of `transfer`."""
    releases = read_releases(layout, transfer.run_id, version)
    same_column = [
        item for item in releases if (item.request.kind, item.request.names) == (transfer.kind, transfer.names)
    ]
    pinned = next((item for item in same_column if item.request.annotation_digest == transfer.annotation_digest), None)
    return (
        pinned is not None and pinned is not same_column[0] and pinned.read_content() != same_column[0].read_content()
    )


def _group_partners(texts: Mapping[str, str]) -> list[tuple[str, str]]:
    """Return each distinct text once, after the list of the partners that have it."""
    distinct_texts = filter(None, dict.fromkeys(texts.values()))
    return [(", ".join(partner for partner in texts if texts[partner] == text), text) for text in distinct_texts]


class AtlasFields:
    """The fields of docs/atlas.md. It opens one run at a time, and keeps the partners' labels in `votes`."""

    prefix = "atlas"

    def __init__(
        self,
        directory: Path,
        name: str,
        version: int | None,
        dataset: str | None,
        offline: bool,
        votes: VoteFile,
        report_progress: ReportProgress,
    ) -> None:
        layout, site = load_readable_layout(directory), read_identity(directory).name
        atlas, self._has_withdrawal = _find_part(layout, gate := ExportGate(layout, is_offline=offline), name, version)
        header = atlas.header
        runs = atlas.group_dataset_runs(site)[dataset := _select_dataset(atlas, site, dataset)]
        if not (header.settings.has_embedding or any(run.find_incoming_release(site) for run in runs)):
            raise InputError(f"atlas {header.name} has no embedding, and no partner of dataset {dataset} sends labels")
        for run in runs:
            _check_run_is_complete(layout, atlas, site, run)
        alignment = (
            read_alignment(layout, atlas, has_withdrawal=self._has_withdrawal)
            if header.settings.has_embedding
            else None
        )
        gate.check_atlas_runs([run.run_id for run in runs])
        self.imputers: list[Imputer] = []
        self._votes = votes
        self._versions: dict[str, str] = {}
        self._samples: dict[str, PartnerLabels] = {}
        self._corrected_partners: list[str] = []
        self._omitted_labels: dict[str, list[str]] = {}
        self._run_messages: dict[str, dict[str, str]] = {"warning": {}, "notice": {}}
        """The messages by kind and partner."""
        for count, run in enumerate(runs, 1):
            self._add_run(directory, atlas, site, run)
            if count == 1:
                votes.check_space(len(runs) - 1)
            if len(self.cells.rows.blocks) > 1:
                report_progress("Scoring labels", count / len(runs))
        self.columns = self._votes.compute_columns(self.cells)
        self.description = self._describe_atlas(atlas, alignment is not None and alignment.has_inconclusive_run)
        self.embed_cells: Callable[[Cells], Array] | None = None
        if alignment is not None:
            with explain_dataset_loss(layout, self.digest):
                embed_indices = read_embedding(layout, atlas, dataset).create_cell_embedder()
            self.embed_cells = lambda cells: embed_indices(cells.indices)
            self.description["axis_shift"] = float(decode_arrays(alignment.datasets[dataset])["axis_shift"][0])
        self.warning: str | None = self.description.get("warning")

    def _add_run(self, directory: Path, atlas: AtlasRecord, site: str, run: AtlasRun) -> None:
        settings, request = atlas.header.settings, run.request
        partner, partner_side = request.get_partner(site), PARTNER_SIDES[request.get_side(site)]
        partner_dataset = describe_dataset(request, partner_side)
        transfers = list(map(decode_release_request, run.signed_releases))
        with open_checked_fields(directory, run.run_id, accept_lost_releases=True, requests=transfers) as fields:
            if not self._versions:
                self.cells: ResultCells = fields.cells
                self.digest = request.spec.get_dataset(request.get_side(site))
                self._has_positional_names = POSITIONAL_NAMES_KEY in fields.description
            if fields.cells.row_count != self.cells.row_count:
                raise UnavailableError("a donor was withdrawn during the export; repeat it")
            self._versions[partner_dataset] = fields.description["version"]
            for key in self._run_messages.keys() & fields.description.keys():
                self._run_messages[key][partner_dataset] = fields.description[key]
            if not (column := settings.get_label_column(partner, partner_side)):
                return
            if (labels := fields.get_labels(column)) is None:
                raise UnavailableError(
                    f"both copies of the labels of run {run.run_id} are lost or outdated; `fedmatch site serve` "
                    "requests those of an atlas's newest version again when it starts"
                )
            transfer = next(item for item in transfers if item.sender == partner_side)
            if _has_later_labels(load_readable_layout(directory), transfer, fields.description["version"]):
                self._corrected_partners.append(partner_dataset)
            names, self._omitted_labels[partner_dataset] = map_labels(settings.label_map, partner, labels.names)
            self._samples[partner_dataset] = self._votes.add_partner(names, labels, fields.cells)

    def _describe_atlas(self, atlas: AtlasRecord, has_inconclusive_run: bool) -> dict[str, Any]:
        """The description has no run id and no time, so that equal inputs give equal files.

        Tables are JSON, as `spec` is.
        """
        header, settings = atlas.header, atlas.header.settings
        omitted = {partner: labels for partner, labels in self._omitted_labels.items() if labels}
        agreements = dict(zip(self._samples, compare_partners(list(self._samples.values())), strict=True))
        tables = {
            "partners": self._versions,
            "agreement": {partner: agreement.share for partner, agreement in agreements.items()},
            "dropped": settings.dropped_datasets + settings.dropped_pairs,
            "unmapped_labels": omitted,
        }
        description: dict[str, Any] = {"name": header.name, "researcher": header.researcher, "version": header.version}
        if self._has_positional_names:
            description[POSITIONAL_NAMES_KEY] = True
        description |= {key: msgspec.json.encode(table).decode() for key, table in tables.items()}
        messages = {
            key: [f"with {partners}: {text}" for partners, text in _group_partners(texts)]
            for key, texts in self._run_messages.items()
        }
        if "supersede" in get_decisions(atlas).actions:
            messages["notice"].append(f"researcher {header.researcher} has replaced this version of the atlas")
        elif self._corrected_partners:
            partners = ", ".join(self._corrected_partners)
            messages["notice"].append(
                f"this version lacks the corrected labels of {partners}; run `fedmatch atlas update`"
            )
        if has_inconclusive_run and not messages["warning"]:
            messages["warning"].append("the axes were also fitted to a run of other datasets that is inconclusive")
        if self._has_withdrawal:
            messages["notice"].append("a donor has been withdrawn from a dataset that this version of the atlas uses")
        messages["label_warning"] = [
            f"{partner} appears to swap the labels {first!r} and {second!r}, compared with the other partners"
            for partner, agreement in agreements.items()
            for first, second in agreement.swapped_labels
        ]
        if omitted:  # The partners' lists are nearly equal, and `unmapped_labels` has each.
            labels = ", ".join(map(repr, sorted(set().union(*omitted.values()))))
            messages["label_warning"].insert(0, f"the label map omits these labels, which keep their names: {labels}")
        return description | {key: escape_text("; ".join(texts)) for key, texts in messages.items() if texts}


@contextmanager
def open_atlas(
    directory: Path,
    name: str,
    version: int | None,
    dataset: str | None,
    offline: bool,
    temporary_directory: Path | None = None,
    report_progress: ReportProgress = lambda stage, fraction: None,
) -> Iterator[AtlasFields]:
    layout = load_readable_layout(directory)
    with closing(VoteFile(temporary_directory)) as votes:
        fields = AtlasFields(directory, name, version, dataset, offline, votes, report_progress)
    with explain_dataset_loss(layout, fields.digest):
        yield fields


def load_atlas(
    directory: Path, name: str, version: int | None = None, dataset: str | None = None, *, offline: bool = False
) -> anndata.AnnData:
    """Return the consensus of the site in `directory`. `name` may start with RESEARCHER/."""
    with open_atlas(directory, name, version, dataset, offline) as fields:
        return build_anndata(fields)


def export_atlas(
    directory: Path,
    name: str,
    output_path: Path,
    version: int | None = None,
    dataset: str | None = None,
    *,
    offline: bool = False,
    force: bool = False,
    report_progress: ReportProgress = lambda stage, fraction: None,
) -> list[str]:
    """Write the result of `load_atlas` as `export_result` does, and return its warnings."""
    opener = open_atlas(directory, name, version, dataset, offline, output_path.parent, report_progress)
    return export_fields(directory, opener, output_path, force, report_progress)
