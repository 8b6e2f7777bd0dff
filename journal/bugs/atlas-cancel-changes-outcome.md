# A cancellation changed an atlas's reported outcome

- **Found by** an independent check of recorded requests.
- **Symptom.** One client saw `succeeded`, and every later status was `cancelled`.
- **Cause.** The cancellation checked the state and then wrote unconditionally, and every reader ranked it above the end.
- **Fix.** The end and the cancellation are rivals in one decision, and neither shows before it is decided.
- **Tests.** `test_cancellation_and_end_agree_on_one_outcome` in `tests/simulator/cluster/test_atlas_decisions.py`, and the
  competing clients of the simulator.
- **Cost.** See [the decisions of an atlas](../atlas-decisions.md).
