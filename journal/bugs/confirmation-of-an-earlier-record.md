# A paused server confirmed a cancellation that no site held

- **Found by** `make faults` with seed 503 on busy cores: one violation in 2,260 runs and 460 faults. Release 0.4.0 has the same code.
- **Symptom.** The server stored the cancellation, sent both sites the record without it, and counted their replies as
  acknowledgements. The client's next status spread the cancellation, so that run did end as cancelled.
- **Cause.** The server had been stopped for 1.3 s. The poll's timeout and the write's completion then fell into one iteration of the
  event loop. `asyncio.wait` reported the write as done before the callback had run that updates the record in memory, and the
  exchange read that record.
- **Options.** Merging the caller's record into the exchange would fix this request only. Any caller may read after a write.
- **Fix.** `wait_for_result` returns only after the write's callbacks. That takes no further iteration without a timeout.
- **Test.** `tests/server/test_ledger_worker.py`.

An earlier run of that seed, before the cell store, had 1,680 violations: a withdrawal from a lost dataset blocked another dataset
of the busiest site, whose runs and replays then waited. The registry of persons removed that search. Not each of those violations
was traced to it.
