"""The promises, checked for one run at every reply, ledger write, restart and export.

The fault model, beyond which two checks are suspended:

- A confirmed submit, cancellation or removal survives the loss of any one ledger.
- The outcome is unique unless, at some time, no ledger has a copy of it. Even then, all nodes agree in the end.
"""

from functools import partial

import msgspec
from msgspec.structs import replace

from fedmatch.arrays import decode_arrays
from fedmatch.protocol import messages
from fedmatch.protocol.records import OutcomeStage
from fedmatch.protocol.versions import compute_digest
from tests.simulator.method import PRIVATE_BYTES, State, compute_reference, require, unpack_values
from tests.simulator.server import Server
from tests.simulator.site import FORBIDDEN_RESEARCHER


def _get_outcome(record):
    """Return the outcome and the version of a success. Several nodes may decide a cancellation, each by its clock."""
    outcome = replace(record.outcome, run_seconds=0.0) if record.outcome.state == "cancelled" else record.outcome
    return outcome, record.commits[-1].version if outcome.state == "succeeded" else None


class RunChecker:
    def __init__(self, record, sites, nodes):
        self.record, self.sites, self._nodes = record, sites, nodes
        self.reference = compute_reference(record.request.spec.parameters.seed)
        self.has_refusal = self.has_faulty_output = self.has_stale_reply = self.has_file_loss = False
        self.has_second_outcome = self.has_notice = self.is_cancelled_without_sites = False
        self.commits = {}
        """Every commit that a ledger has held, by version."""
        self.outcome = None
        """The first outcome that reached the stage COPIED, and its final version if it is `succeeded`."""
        self.confirmed_requests = {}
        """For each confirmed field of the record, the number of ledger losses before it was requested."""
        self.durable_results = {}
        self._result_directories = {site: set() for site in sites}
        self._durable_checkpoints = {site: {} for site in sites}
        """For each acknowledged version, the directories that hold an undamaged copy."""
        self._acknowledged_states = {site: {} for site in sites}
        self._finished_versions = {site: set() for site in sites}
        self._requested_fields = set()
        self._copied_outcomes = set()
        """Each outcome that a ledger has stored at the stage COPIED or later, and whether it was settled."""
        self._lost_outcomes = set()
        """The members of `_copied_outcomes` of which, at some time, no ledger had a copy."""
        self._ledger_loss_count = 0
        self._sites_with_lost_outcome = set()
        self._held_outcomes = {site: set() for site in sites}
        self._retained_versions = {}
        """For each site that has been allowed to discard files, the only version that it must keep."""
        self._is_cancelled_in_time = False

    def note_request(self, field):
        """Return the callback for a site's reply to the request that sets `field`."""
        self._requested_fields.add(field)
        return partial(self._confirm_request, field, self._ledger_loss_count)

    def _confirm_request(self, field, loss_count, reply):
        if isinstance(reply, messages.Merged):
            self.confirmed_requests[field] = max(loss_count, self.confirmed_requests.get(field, 0))
            if field == "cancellation" and not any(self._finished_versions.values()):
                self._is_cancelled_in_time = loss_count == self._ledger_loss_count

    def note_ledger_loss(self, node, lost, restored):
        self._ledger_loss_count += 1
        self._is_cancelled_in_time = False
        if node in self.sites and lost.outcome and (restored is None or restored.outcome != lost.outcome):
            self._sites_with_lost_outcome.add(node)
        records = (restored if other is node else other.ledger.read_record(lost.run_id) for other in self._nodes)
        held = {_get_outcome(record) for record in records if record and record.outcome_stage >= OutcomeStage.COPIED}
        self._lost_outcomes |= {outcome for outcome, _ in self._copied_outcomes} - held

    def note_file_loss(self, site, directory):
        if site in self.sites:
            self.has_file_loss = True
            for directories in self._durable_checkpoints[site].values():
                directories.discard(directory)
            self._result_directories[site].discard(directory)
            if not self._result_directories[site]:
                self.durable_results.pop(site, None)

    def note_checkpoint_loss(self, site, versions):
        """Both copies of the log of `site`, which has the checkpoints of `versions`, are damaged."""
        if site in self.sites:
            self.has_file_loss = True
            for version in versions:
                self._durable_checkpoints[site].pop(version, None)

    def check_confirmed_requests(self):
        for field, loss_count in self.confirmed_requests.items():
            missing_count = 2 - (self._ledger_loss_count - loss_count)
            for node in self._nodes:
                missing_count -= getattr(node.ledger.records.get(self.record.run_id), field, None) is not None
            require(missing_count <= 0, "too few ledgers hold the confirmed %s", field)

    def check_reply(self, site, reply):
        require(PRIVATE_BYTES not in msgspec.msgpack.encode(reply), "promise 5: %s sent a private value", site)
        output = reply.next_output if isinstance(reply, messages.Opened | messages.Accepted) else reply
        if isinstance(output, messages.StepOutput):
            is_allowed = site.rejection_kind is None and self.record.request.researcher != FORBIDDEN_RESEARCHER
            require(is_allowed, "promise 5: %s sent arrays against its policy", site)
            require(site.is_audited(compute_digest(output.arrays)), "promise 5: %s sent unaudited arrays", site)
        if isinstance(reply, messages.Accepted):
            checkpoint = site.read_checkpoint(self.record.run_id, reply.version)
            if checkpoint is None:
                require(site in self._retained_versions, "promise 1: %s acknowledged without a checkpoint", site)
                self._acknowledged_states[site].setdefault(reply.version, None)
                return
            state = State(*unpack_values(decode_arrays(checkpoint.state)))
            previous = self._acknowledged_states[site].get(reply.version)
            require(previous in (None, state), "promise 3: %s has two states for one version", site)
            self._acknowledged_states[site][reply.version] = state
            self._durable_checkpoints[site][reply.version] = {"data", "mirror"} if checkpoint.is_final else {"data"}
        elif isinstance(reply, messages.Finished):
            self._finished_versions[site].add(reply.version)
            if site not in self.durable_results:
                self._result_directories[site] = {"data", "mirror"}
            self.durable_results[site] = reply.version

    def check_durability(self, site):
        """After a restart, `site` holds everything that it has acknowledged, unless a fault damaged that file."""
        if site not in self.sites:
            return
        storage, run_id = site.host.storage, self.record.run_id
        for version, directories in self._durable_checkpoints[site].items():
            if directories and self._retained_versions.get(site, version) == version:
                require(site.read_checkpoint(run_id, version), "promise 3: %s lost an acknowledged checkpoint", site)
        if (version := self.durable_results.get(site)) and self._retained_versions.get(site, version) == version:
            is_stored = self.has_faulty_output or storage.read_result(run_id, version)
            require(is_stored, "promise 3: %s lost an acknowledged result", site)

    def check_resumption(self, record, position):
        """`position` is the first step of an attempt that started from `record`."""
        if not (self.has_file_loss or self.has_stale_reply or self.has_faulty_output or self.outcome):
            is_resumed = position.round_index >= len(record.commits)
            require(is_resumed, "promise 3: round %d was repeated after its commit", position.round_index)

    def check_ledger_write(self, node, stored, record):
        require(self.has_faulty_output or not record.has_conflict, "promise 3: a round has two committed versions")
        if stored is not None:
            is_extension = record.has_conflict or record.commits[: len(stored.commits)] == stored.commits
            require(is_extension and record.outcome_stage >= stored.outcome_stage, "the record at %s shrank", node)
            if record.outcome_stage == stored.outcome_stage and not record.is_settled:
                require(record.outcome == stored.outcome, "%s replaced its first outcome within a stage", node)
        for round_index, commit in enumerate(record.commits):
            if commit.version not in self.commits:
                self._check_commit(node, round_index, commit)
        if record.outcome is not None:
            self._check_outcome(node, record)

    def _check_commit(self, node, round_index, commit):
        require(isinstance(node, Server), "promise 1: %s holds a commit that no server has stored", node)
        for site, states in self._acknowledged_states.items():
            require(commit.version in states, "promise 1: %s did not acknowledge committed round %d", site, round_index)
        states = {states[commit.version][:2] for states in self._acknowledged_states.values() if states[commit.version]}
        require(len(states) <= 1, "promise 1: the sites hold different pivots in committed round %d", round_index)
        is_reference = self.reference[round_index : round_index + 1] == (commit,)
        require(
            is_reference or self.has_faulty_output, "promise 3: round %d differs from the reference run's", round_index
        )
        self.commits[commit.version] = commit

    def _check_outcome(self, node, record):
        state = record.outcome.state
        _, version = outcome = _get_outcome(record)
        if state == "succeeded":
            is_finished = all(version in versions for versions in self._finished_versions.values())
            require(is_finished, "promise 4: the run succeeded before both sites had stored their results")
            require(not self._is_cancelled_in_time, "the run succeeded although it was cancelled before its finish")
        elif state == "failed":
            is_explained = self.has_faulty_output or self.has_notice or self.reference[-1].report.failure
            require(is_explained, "the run failed: %s", record.outcome.reason)
        elif state == "refused":
            require(self.has_refusal, "the run was refused, but no site refused it")
            is_allowed = not self.commits or self.has_file_loss or self._ledger_loss_count
            require(is_allowed, "the run was refused although round 0 was committed")
        else:
            require("cancellation" in self._requested_fields, "the run was cancelled without a request")
        if node in self.sites:
            self._held_outcomes[node].add(outcome)
        if record.outcome_stage >= OutcomeStage.COPIED:
            self._check_uniqueness(outcome, record.is_settled)
            if node in self.sites:
                is_retained = record.has_result and self._retained_versions.get(node, version) == version
                self._retained_versions[node] = version if is_retained else None
        if record.is_settled and not (state == "cancelled" and self.is_cancelled_without_sites):
            require(all(outcome in held for held in self._held_outcomes.values()), "a site never held the outcome")

    def _check_uniqueness(self, outcome, is_settled):
        may_be_copied_again = self.is_cancelled_without_sites or self.sites[1] in self._sites_with_lost_outcome
        for earlier, was_settled in self._copied_outcomes:
            states = {earlier[0].state, outcome[0].state}
            # Until it is settled, and so reported, an outcome without a result may give way to a cancellation.
            is_replaceable = "cancelled" in states and "succeeded" not in states and not (is_settled and was_settled)
            if earlier != outcome and not (is_replaceable and may_be_copied_again):
                is_beyond_model = self._lost_outcomes & {earlier, outcome} and len(self._sites_with_lost_outcome) == 2
                require(is_beyond_model, "the outcome changed from %s", earlier)
                self.has_second_outcome = True
        self._copied_outcomes.add((outcome, is_settled))
        self.outcome = self.outcome or outcome

    def check_result_source(self, site, state):
        """`site` is about to compute its cell-level result from `state`."""
        states = self._acknowledged_states[site]
        reports = [commit.report for version, commit in self.commits.items() if states[version] in (state, None)]
        is_final = any(report.is_final and report.failure is None for report in reports)
        require(is_final, "promise 1: %s computed its result from a round that is not the final commit", site)

    def check_export(self, site, record, state):
        is_final = record.is_complete and self._acknowledged_states[site][record.commits[-1].version] == state
        require(is_final, "promise 1: %s exported a round that is not the final commit", site)

    def find_pending_work(self):
        """Return what the system still has to do for this run once the faults have stopped, or None."""
        run_id = self.record.run_id
        records = [node.ledger.read_record(run_id) for node in self._nodes if isinstance(node, Server)]
        records += [site.ledger.read_record(run_id) for site in self.sites]
        if not all(record is not None and record.is_settled for record in records):
            return "the outcome is not settled on every node"
        if (
            len({(record.outcome, record.cancellation, record.tombstone, record.signed_notices) for record in records})
            > 1
        ):
            return "the nodes hold different records"
        for site in self.sites:
            if not records[0].has_result:
                if paths := [path for path in site.list_run_files() if run_id in path and "replay" not in path]:
                    return f"{site} keeps a file of a run without a result: {paths[0].partition(run_id)[0]}"
            # A version that a faulty node produced cannot be replayed, and a run with a notice must not be.
            elif (records[0].commits == self.reference and not records[0].signed_notices) and not (
                site.export_result(run_id) and site.host.storage.has_result(run_id)
            ):
                return f"{site} has not restored its result"
        return None
