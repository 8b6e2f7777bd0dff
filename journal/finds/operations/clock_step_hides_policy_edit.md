# After a clock steps back, the audit log omits a policy edit

**PROMISE. An ordinary fault:** a site's wall clock steps back, here by two minutes.

**Promises.** The audit log records policy edits (docs/governance.md). "Clocks only order lists".

**Steps.** After the step, the steward forbids the labels, and allows them again five seconds later. The labels then leave.
The log has no entry for the second edit. That needs a step which is longer than the time since the previous edit, or an
earlier edit under a clock that was ahead.

**Cause.** `audit_policy` (`site/governance/policy_edits.py`) compares the policy with the entry whose file name, a time, sorts
last. That is still the entry from before the step, and its settings are equal.

**Control.** With a steady clock, the log has all three entries.

**Fix.** Name each entry after the later of the clock and the previous name, as the write-ahead log does.
