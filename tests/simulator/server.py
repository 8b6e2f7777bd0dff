"""A simulated server: the production driver, ownership and quorums, with the scheduler's and the API's decisions."""

from functools import partial

from msgspec.structs import replace

from fedmatch.protocol import instructions, messages
from fedmatch.protocol.driver import create_close_message, drive_run
from fedmatch.protocol.ownership import select_owner
from fedmatch.protocol.records import settle_cancellation
from fedmatch.protocol.spec import SIDES
from fedmatch.replication.ledger import LedgerError
from fedmatch.replication.quorum import is_read_quorum
from tests.simulator.method import solve_round
from tests.simulator.node import Node


class Attempt:
    """One execution of `drive_run`, as in `DriverHost`. It ends when one of its links does."""

    def __init__(self, server, record):
        self.server, self.record, self.is_ended = server, record, False
        self.links = {side: server.links[record.request.get_site(side)] for side in SIDES}
        self.error, self._close = None, messages.Close(record.run_id)
        self._simulation = server.simulation
        self._procedure = drive_run(record, is_blocking=record.run_id in server.blocking_run_ids)
        self._has_computed = False

    def resume_driver(self, result):
        if self.is_ended:
            return
        try:
            instruction = self._procedure.send(result)
        except StopIteration:
            self.end_attempt("done")
        except instructions.RejectionError as error:
            self.error = error
            self._close = create_close_message(self.record, error)
            if error.kind == "busy":
                self.server.blocking_run_ids.add(self.record.run_id)
            elif error.kind != "out_of_sync":
                self.server.paused_run_ids.add(self.record.run_id)
            self.end_attempt(f"{error.kind}: {error}")
        else:
            self._execute_instruction(instruction)

    def _execute_instruction(self, instruction):
        match instruction:
            case instructions.CallSites(requests):
                replies = dict.fromkeys(requests)
                for side, request in requests.items():
                    self._check_first_step(request)
                    self.links[side].call_site(self.record.run_id, request, partial(self._add_reply, replies, side))
            case instructions.CallShard(message):
                self._simulation.schedule_event(self._call_shard, message)
            case instructions.StartStore(record):
                self._simulation.schedule_event(self._store_started_record, record)
                self.resume_driver(None)
            case instructions.StoreRecord(record):
                self._simulation.schedule_event(self._store_record, record)
            case instructions.ReadClock():
                self.resume_driver(float(self._simulation.step_count))
            case _:
                raise TypeError(f"the simulator cannot execute {type(instruction).__name__}")

    def _check_first_step(self, request):
        if not self._has_computed and isinstance(request, messages.Step):
            self._has_computed = True
            self._simulation.checkers[self.record.run_id].check_resumption(self.record, request.position)

    def _add_reply(self, replies, side, reply):
        is_repeated, replies[side] = replies[side] is not None, replies[side] or reply
        if not is_repeated and None not in replies.values():
            self.resume_driver(replies)

    def _call_shard(self, message):
        simulation, error = self._simulation, 0
        checker = simulation.checkers[self.record.run_id]
        if simulation.consume_fault("faulty shard"):
            checker.has_faulty_output, error = True, simulation.random.getrandbits(32) + 1
        simulation.log_event("%s -> shard: %s", self.server, message)
        reply = simulation.exchange_reply("shard", self.record.run_id, solve_round(message, error))
        if simulation.consume_fault("lost shard"):
            self.end_attempt("unavailable: the solves failed")
        else:
            self.resume_driver(reply)

    def _store_started_record(self, record):
        if self.server.is_running:
            self.server.store_records([record])

    def _store_record(self, record):
        """A write that has started completes even if the attempt has been cancelled."""
        if self.server.is_running:
            try:
                merged = self.server.store_records([record])[0]
            except LedgerError as error:
                self.end_attempt(str(error))
            else:
                self.resume_driver(merged)

    def end_attempt(self, reason):
        if not self.is_ended:
            self._simulation.log_event("%s ends its attempt at run %.6s: %s", self.server, self.record.run_id, reason)
            self.is_ended = True
            del self.server.attempts[self.record.run_id]
            for link in self.links.values():
                link.close_run(self._close)


class Server(Node):
    def __init__(self, simulation, name):
        super().__init__(simulation, name)
        self.attempts = {}
        self.paused_run_ids = set()
        """These runs skip one pass, which stands for the scheduler's backoff."""
        self.blocking_run_ids = set()

    def stop_process(self):
        super().stop_process()
        self.blocking_run_ids.clear()
        for attempt in list(self.attempts.values()):
            attempt.end_attempt("the process stopped")

    def store_records(self, records):
        return [merged for _, merged in self.ledger.store_records(records)]

    def schedule_runs(self, *, ignore_ownership=False):
        """One pass of `Scheduler`. `ignore_ownership` stands for any outdated view of who reaches whom."""
        for run_id, record in list(self.ledger.records.items()):
            is_owner = self._is_needed(record) and (ignore_ownership or self._select_owner(record) == self.name)
            if attempt := self.attempts.get(run_id):
                if not is_owner or (record.is_stopped and not attempt.record.is_stopped):
                    attempt.end_attempt("cancelled by the scheduler")
            elif run_id in self.paused_run_ids:
                self.paused_run_ids.remove(run_id)
            elif is_owner and self._has_read_quorum(record):
                self.start_attempt(run_id)

    def start_attempt(self, run_id):
        self.simulation.log_event("%s drives %s", self, self.ledger.records[run_id])
        attempt = self.attempts[run_id] = Attempt(self, self.ledger.records[run_id])
        attempt.resume_driver(None)
        return attempt

    def _list_sites(self, record):
        return [self.links[site].site for site in record.request.sites if site in self.links]

    def _has_read_quorum(self, record):
        sites, servers = record.request.sites, [server.name for server in self.simulation.servers]
        levels = {site.name: site.pull_history.get_level(servers, sites) for site in self._list_sites(record)}
        return is_read_quorum(levels | {self.name: self.pull_history.get_level(sites, servers)}, sites, servers)

    def _is_needed(self, record):
        links = [self.links.get(site) for site in record.request.sites]
        if None in links or not record.is_settled:
            return None not in links
        return record.has_result and any(record.run_id in link.site.list_missing_results() for link in links)

    def _select_owner(self, record):
        views = (self.links[site].site.links for site in record.request.sites)
        readiness = ({name: not view[name].server.is_disk_full for name in view} for view in views)
        return select_owner(record.run_id, frozenset(server.name for server in self.simulation.servers), *readiness)

    def cancel_without_sites(self, checker, confirming_servers):
        """Handle `CancelWithoutSites` as `RunWriter` does, and start the client's second phase."""
        record, servers = self.ledger.read_record(checker.record.run_id), self.simulation.servers
        if not self.is_running or not record or record.is_settled or not (sites := self._list_sites(record)):
            return
        # The client has a read quorum if all servers are at level 1, or one of them has it with its sites.
        if not (self.pull_history.peers.issuperset(record.request.sites) or self._has_read_quorum(record)):
            return
        checker.note_request("cancellation")
        (record,) = self.store_records([replace(record, cancellation=record.signed_request)])
        for site in sites:
            site.store_records([record])
            (record,) = self.store_records([site.ledger.read_record(record.run_id)])
        if len(confirming_servers) == len(servers):
            self.simulation.log_event("%s settles the cancellation of run %.6s", self, record.run_id)
            checker.is_cancelled_without_sites = True
            self.store_records([settle_cancellation(record, float(self.simulation.step_count))])
        elif record.is_success_excluded:
            confirming_servers.add(self)
            for server in servers if len(confirming_servers) == len(servers) else ():
                self.simulation.schedule_event(server.cancel_without_sites, checker, confirming_servers)

    def handle_request(self, checker, field):
        """Submit, cancel or remove a run as `RunWriter` does; `field` is the record's field that gets a value."""
        if field == "signed_request":
            record = replace(checker.record, submitted_at=float(self.simulation.step_count))
        else:
            record = self.ledger.read_record(checker.record.run_id)
            if record is None or record.is_settled != (field == "tombstone"):
                return
            record = replace(record, **{field: record.signed_request})
        if links := [self.links[site] for site in record.request.sites if site in self.links]:
            self.simulation.log_event("the researcher sends the %s of run %.6s to %s", field, record.run_id, self)
            confirm = checker.note_request(field)
            (record,) = self.store_records([record])
            for link in links:
                link.call_site(record.run_id, messages.Merge(record), confirm, is_reply_exchangeable=False)
