# An upgraded dataset got no successor

Found by an independent test of upgrades. 0.3.0 prepared a table that the new readers refused. A withdrawal then left the
dataset without a successor, although its source was unchanged.

**Cause.** The successor's source was classified again, without the stored interpretation.

**Fix.** If the present rules do not give exactly the remaining cells and the features, the successor is prepared with the
interpretation that 0.3.0 stored, restricted to the remaining files. The rules come first, because the steward may have saved the
source in another form while deleting the donor. Cost: such a withdrawal can prepare twice.

A second independent test showed that the first fix looked only in the catalog; 0.3.0 stored the interpretation in the manifest.

**Test.** `tests/site/governance/test_successor_interpretation.py`
