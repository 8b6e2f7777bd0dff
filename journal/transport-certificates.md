# Identity, renewal and revocation

## Problem

Hospitals must keep their private keys, servers change addresses, and a revocation must not need a restart of a
process that holds 40 runs. These choices come from reasoning and tests, not from timing.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What identifies a peer? | The certificate's common name and organizational unit, compared before the first HTTP byte is sent | Host names: a shard's address is not known when it is certified. Checking after the WebSocket upgrade: any member could receive a request meant for another |
| Key type | Ed25519. Its signatures are deterministic, so a repeated submit has the same bytes | ECDSA P-256: `openssl speed` shows the same verification rate (9,900 a second), but its signatures are randomized |
| How does a listener reload? | OpenSSL's server-name callback, which runs for every handshake, selects the newest context | Reopening the socket refuses connections meanwhile. Loading files into the existing context adds revocation lists and never removes one |
| How do open connections end? | Each heartbeat check compares the peer's serial number and expiry with the current list; the files are checked once a second per process | Relying on the handshake: links stay open for weeks |
| Lifetime of a revocation list | That of the CA | A short one: OpenSSL refuses every peer once the list expires, so one forgotten task would stop the consortium. The cost is that a node cannot tell that its list is stale |
| Rollback of a list | Entries are never removed, so the longer list is the newer, and installation refuses a shorter one | Timestamps, which depend on the CA's clock |
| Renewal | The key is kept, so one atomic rename installs the certificate | A new key each time needs two files to change together. A new key is issued after a revocation instead |
| An invalid replacement file | Log it and keep the last valid files | Stopping: a copy in progress would take a server down |

## Limits

- In TLS 1.3 a client's handshake completes before the server has verified its certificate, and asyncio closes the
  socket without sending the alert. A refused client sees only a reset, so its error lists the possible causes.
- Revocation lists are distributed by the operator. Servers could push them, since they are signed.
- A signature has no trusted timestamp. Verifying old records with `require_current=False` therefore also accepts a
  new signature from a revoked key; new requests must use the default.

## Revocation in 0.5.0

`revoke` covers every certificate issued to the name, and their renewals, which share all but the last 64 bits of the
serial number. The list has no expiry of its own.

Nodes pass their lists to their peers: before the first message of each connection, and within about two seconds of a change.
A client gets them before a server's next reply. The receiver verifies the CA's signature and keeps the union, so a restored
node regains its revocations from the first peer that has them. **Install the list yourself** on nodes and clients of 0.3.0 or
earlier, and on any node that may reach only the revoked peer.

| Where the list has arrived | Effect |
|---|---|
| Any node or client | Its connections to the revoked peer end within two seconds |
| A site | It sends nothing more for an unfinished run that the certificate submitted. The run ends as `refused` or `failed`. Succeeded runs are kept, and can be replayed |
| A site | It sends nothing to a revoked partner, and their runs pause. A server of 0.3.0 must have the list too |
| A site | It keeps its result if a server without the list accepts `run remove` after the revocation, by the clocks of that server and the CA. A server of 0.3.0 records no time, which counts as after |

A revocation cannot be undone. `install-crl` refuses a list that lacks one of the node's revocations or comes from another
CA, and an older `crl.pem` that is copied into the directory removes none. After you restore the CA from a backup, give it
the revocations that it has lost:
