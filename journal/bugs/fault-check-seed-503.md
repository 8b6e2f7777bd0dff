# The fault check fails with seed 503

- **Found by** `make faults` with seed 503, at a load average near 100 on 32 cores.
- **Symptom.** Of 2,882 runs with 460 faults, 64 statuses had fewer rounds than an earlier one, such as 7 after 8 while a restored
  site had not caught up. One status was `queued` 21 s after its run had ended.
- **Cause.** Not traced. It may be the known loss of a node's disk while a site and another server are absent.
- **Fix.** None was tried, and the seed was not run again.
- **Test.** None besides that command.
- **Since then.** Four schedules that make a status go back were [traced and fixed](../status-quorum.md) in 0.5.0. That they explain all
  violations of this seed is an inference. The seed passed afterwards, but was not run on the release's final code.
