"""Whether a site may compute for a run, and on which cells. The methods block, and raise `RejectionError` to refuse."""

from dataclasses import dataclass
from typing import NamedTuple

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.method.site.dataset import Selection
from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.daemon.origins import OriginChecks
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.selection import SelectionResolver
from fedmatch.site.daemon.site_state import SiteState


class RunInputs(NamedTuple):
    dataset: PreparedDataset
    selection: Selection | None
    needs_admission_mark: bool
    """Whether the run has just passed the checks that apply only to a new one."""


@dataclass(frozen=True)
class RunChecks:
    site: str
    state: SiteState
    registry: DatasetRegistry
    verifier: RecordVerifier
    origins: OriginChecks
    selections: SelectionResolver | None

    def check_request(self, record: RunRecord) -> RunInputs:
        algorithm_version = record.request.spec.algorithm_version
        if algorithm_version < ALGORITHM_VERSION:
            raise RejectionError("failed", messages.describe_outdated_run(algorithm_version))
        if algorithm_version > ALGORITHM_VERSION:
            raise RejectionError("unavailable", messages.describe_upgrade(f"site {self.site}"))
        if record.notice_text:
            raise RejectionError("failed", record.notice_text)
        self.origins.check_parties(record)
        dataset = self.registry.authorize_run(record.request)
        is_new = record.is_new and not self.state.is_admitted(record.run_id)
        if is_new:
            self._admit_run(record)
        return RunInputs(dataset, self.get_selection(record), is_new)

    def check_partner(self, serial_number: str) -> None:
        if self.verifier.is_revoked(int(serial_number, 16)):
            raise RejectionError("unavailable", "the certificate of its partner is revoked")

    def check_inconclusive_run(self, record: RunRecord, rejection_kind: messages.RejectionKind) -> None:
        if not self.registry.accepts_inconclusive_run(record.request):
            raise RejectionError(
                rejection_kind,
                "the quality check of round 0 is inconclusive, and the policy lacks accept_inconclusive = true. "
                "Without --accept-inconclusive, the run reports the cause",
            )

    def is_removal_refused(self, record: RunRecord) -> bool:
        return self.verifier.has_revoked_tombstone(record) and self.state.files.has_result(record.run_id)

    def _admit_run(self, record: RunRecord) -> None:
        """Check a new run once. After this site has computed for it, a refusal could no longer end it."""
        self.registry.check_not_superseded(request := record.request)
        if cell_filter := request.spec.get_filter(request.get_side(self.site)):
            assert self.selections is not None
            is_cell_column = self.registry.get_rules(request).is_cell_column(cell_filter.column)
            mask = self.selections.check_filter(self.registry.find_registration(request), cell_filter, is_cell_column)
            with self.state.disk_timer.track_operation():
                self.state.files.write_metacell_mask(record.run_id, mask)
                self.state.discard_files_of_ended_run(record.run_id)

    def get_selection(self, record: RunRecord) -> Selection | None:
        if (cell_filter := record.request.spec.get_filter(record.request.get_side(self.site))) is None:
            return None
        assert self.selections is not None
        is_cell_column = self.registry.get_rules(record.request).is_cell_column(cell_filter.column)
        cells, first_metacells = self.selections.resolve_filter(
            self.registry.find_registration(record.request), cell_filter, is_cell_column
        )
        metacells = self.state.files.read_metacell_mask(record.run_id)
        return Selection(cells, first_metacells if metacells is None else metacells)
