"""The connection between one server and one site. Its messages are events, so they arrive in any order."""

from msgspec.structs import replace

from fedmatch.protocol import messages
from tests.simulator.method import alter_assignment


class Link:
    def __init__(self, server, site):
        self.server, self.site, self.is_closed = server, site, False
        self._simulation = server.simulation
        server.links[site.name] = site.links[server.name] = self

    def close(self):
        """The server notices later, so it still receives the replies that are on their way."""
        self.is_closed = True
        del self.server.links[self.site.name], self.site.links[self.server.name]
        self.site.queue.release_leases(self)
        for attempt in self.server.attempts.values():
            if self in attempt.links.values():
                self._simulation.schedule_event(attempt.end_attempt, f"the link to {self.site} closed")

    def close_run(self, message):
        if not self.is_closed:
            self._simulation.schedule_event(self.site.queue.close_run, self, message)

    def call_site(self, run_id, request, on_reply, *, is_reply_exchangeable=True):
        simulation = self._simulation
        if isinstance(request, messages.Accept) and simulation.consume_fault("altered assignment"):
            request = replace(request, assignment=alter_assignment(request.assignment))
        simulation.sent_requests.append((self.site, run_id, request))
        for _ in range(1 + simulation.consume_fault("repeated request")):
            simulation.schedule_event(self.deliver_request, run_id, request, on_reply, is_reply_exchangeable)

    def deliver_request(self, run_id, request, on_reply=None, is_reply_exchangeable=False):
        simulation = self._simulation
        if not self.site.is_running or self._is_lost("lost request"):
            return
        simulation.log_event("%s -> %s: %s", self.server, self.site, request)
        queue, is_waiting = self.site.queue, False

        def execute_request(is_granted):
            if self.site.is_running and self.site.queue is queue:
                reply = self.site.handle_message(self, request, run_id, is_granted)
                self._send_reply(run_id, reply, on_reply, is_reply_exchangeable)

        def on_decision(is_granted):
            if is_waiting:
                simulation.schedule_event(execute_request, is_granted)
            else:
                execute_request(is_granted)

        queue.admit_message(self, request, on_decision)
        is_waiting = True

    def _send_reply(self, run_id, reply, on_reply, is_reply_exchangeable):
        simulation = self._simulation
        if is_reply_exchangeable:
            reply = simulation.exchange_reply(self.site, run_id, reply)
        if on_reply is not None and not self.is_closed and not self._is_lost("lost reply"):
            simulation.schedule_event(self._deliver_reply, reply, on_reply)

    def _deliver_reply(self, reply, on_reply):
        self._simulation.log_event("%s <- %s: %s", self.server, self.site, reply)
        on_reply(reply)

    def _is_lost(self, fault):
        """TCP loses a message only together with its connection."""
        is_lost = not self.is_closed and self._simulation.consume_fault(fault)
        if is_lost:
            self.close()
        return is_lost

    def exchange_records(self):
        """Start a pull in each direction."""
        for source, target in ((self.site, self.server), (self.server, self.site)):
            records = source.ledger.list_records(self.site.name)
            page = messages.Page((), messages.Cursor(), is_last=True, pulled_peers=source.pull_history.peers)
            if records := [record for record in records if record != target.ledger.read_record(record.run_id)]:
                self._simulation.schedule_event(self._deliver_page, source, target, records, page)
            else:
                target.pull_history.add_pull(source.name, page.pulled_peers)

    def _deliver_page(self, source, target, records, page):
        if target.is_running:
            self._simulation.log_event("%s pulls from %s", target, source)
            target.store_records(records)
            if not self.is_closed:
                target.pull_history.add_pull(source.name, page.pulled_peers)
