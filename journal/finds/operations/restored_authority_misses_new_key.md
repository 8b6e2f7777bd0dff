# A restored CA reports a revocation that revokes nothing

**LEAK. An ordinary fault:** the CA is restored from a backup that precedes the replacement of a node's key.

**Promise.** "A revocation covers every certificate of the name" (docs/certificates.md). For a restored CA, the manual asks
only for `certs install-crl --authority`.

**Steps.** A researcher's key is replaced. The CA is restored, and gets the server's list. `certs revoke` for that researcher
prints "Revoked 0 certificate(s)" with the usual instructions and exits with 0, and `certs show` lists the name only as
revoked. After `install-crl`, the researcher still lists datasets, completes a run and has labels transferred.

**Cause.** `revoke_node` (`pki/authority.py`) revokes only the serial prefixes in `issued/NAME/`, and a new key has a new prefix.
[The journal](../../bugs/list-of-restored-authority.md) names a workaround, which neither the manual nor the command mentions.

**Control.** With a backup from after the replacement, the researcher is refused.

**Fix.** Let `certs revoke` fail if it adds nothing while the name may have an unknown certificate, and accept a certificate
file. Document that a restored CA needs the certificates that followed its backup.
