# A reinstalled site uses a withdrawn donor, under a second secret

**LEAK. An ordinary fault:** a site loses its machine and has no backup. With `cluster deploy`, the mirror is on the same disk
by default, and the operator copies the site's generated directory to a new host.

**Promises.** A confirmed withdrawal survives while one of its confirming copies does, and those include the servers'
(docs/guarantees.md). After the loss of all copies of the secret, `site prepare` refuses a donor floor (docs/governance.md).

**Steps.**

1. A researcher removes a run, and a donor withdraws. The command exits with 0, and three servers hold the withdrawal.
2. The site loses its directories, and is installed again with its key and `node.toml`.
3. `site prepare` exits with 3: "it lacks a withdrawal; run `fedmatch site serve`, then repeat this". The steward does so.
4. It now imports all eight donors without a warning. A new run and its gene release use 642 cells of the withdrawn donor.
   `check` exits with 0, and `site confirm-withdrawals` says that the site "knows of 0 withdrawal(s)".

With `--variant secret`, nobody withdraws and the earlier run stays. `site prepare`, in the manual's order before the first
start, creates a second secret, and the same cells leave under a second draw of the noise.

**Cause.** `repeat_withdrawals` (`site/governance/withdrawal.py`) records the servers' keys as applied although the site has no
secret with which to resolve them. `load_site_secret` (`site/storage/secret.py`) then creates one, because
`_check_no_earlier_secret` looks only at the local records of runs that are not removed. A person key or a generation at the
servers, which shows that a secret has existed, is ignored, and under the new secret no key matches any id.

**Control.** A site that is restored from a backup omits the donor.

**Fix.** Create no secret while the servers hold a person key, or while the site has not pulled runs that they hold.
Import no donor until the steward has repeated or confirmed each withdrawal that the site cannot resolve.
