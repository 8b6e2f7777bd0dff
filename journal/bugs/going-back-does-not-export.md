# After the documented way back, a site exported nothing

- **Found by** an independent test of upgrades.
- **Symptom.** With a withdrawal since the upgrade, the restored earlier release exited with 3 at every export.
- **Cause.** The servers held keys that it could not resolve, and a confirmation in a stopped site accepts none.
- **Fix.** The manual has the second confirmation, in the serving site. The earlier release itself cannot be changed.
- **Tests.** `journal/finds/operations/going_back_with_withdrawal.py` follows the steps with real processes.
- **Cost.** None.
