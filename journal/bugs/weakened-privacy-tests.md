# Three privacy tests had been weakened

**Found by** a review of the tests' history. The strict forms are back in `tests/privacy/test_disclosure.py`, beside the weaker
ones. The system does not meet them, so they are expected failures.

| Strict form | Result | Cause |
|---|---|---|
| Two releases give an added donor's profile no better than a mean of three donors (r = 0.52) | 0.61, and up to 0.71 over 16 site secrets | The noise is random. [More of it](../prepare-noise.md) costs accuracy and changes every stored dataset |
| None of 29 edits of one cell changes its meta-cell's label | 22 to 25 do | [No function of the column can meet it](threshold-limits.md#edited-labels) |
| A column in which one whole donor is infected is released like a healthy cohort's | It was refused | [Since fixed](refusal-reveals-one-donor.md) |
