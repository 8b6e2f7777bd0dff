# An upgrade step named a command that is always refused

- **Found by** an independent test of the upgrade steps.
- **Symptom.** To bring back a person whom a successor of 0.3.0 had omitted, the changelog said to prepare a copy of the source
  under the dataset's name. That exits with 2 and asks for another name.
- **Cause.** The document. A name cannot take other cells while its dataset is current.
- **Fix.** The step uses a new name, which the policy must list.
- **Test.** The same independent test ran the corrected step on real processes. The product did not change.
