# The option to compensate could do nothing

**Found by** an independent test of inputs.

**Symptom.** With the matrix only in FCS 3.0's `$COMP`, or in `SPILL` beside an identity `$SPILLOVER`, the values stayed
uncompensated without a message.

**Cause.** Only the first of two keywords was read.

**Fix.** The first keyword with any spillover applies. `$COMP` names no parameters, and programs disagree on its meaning, so
a file with spillover only there is refused unless `--no-compensate` is stated. `--compensate` on a file without spillover
causes a warning.

**Tests.** The last two tests of `tests/datasets/sources/test_fcs.py`.

**Cost.** Files with `$COMP` need the option.
