# A reinstalled site used a withdrawn donor, under a second secret

- **Found by** an independent test of operations.
- **Symptom.** A site that had lost everything and had no backup imported a withdrawn donor, and released the same cells under new
  noise.
- **Cause.** It took the servers' keys as applied although it had no secret to resolve them, and looked only at its own records
  before creating one.
- **Fix.** No secret is created while the servers know of a dataset that the site lacks. Without the secret, `site prepare`
  refuses while a person's key is unresolved, until the steward confirms. A site that reaches no server before its first
  preparation cannot tell.
- **Tests.** `test_reinstalled_site_creates_no_second_secret_and_imports_no_withdrawn_donor` in
  `tests/site/storage/test_secret.py`.
- **Cost.** A site without any backup needs a new name to use a donor floor again.
