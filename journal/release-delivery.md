# Delivering a release: encryption and speed

## Encryption

The server read every release that it only relayed. Node keys are Ed25519, which cannot encrypt.

| Option | Verdict |
|---|---|
| Convert the Ed25519 key to X25519 | One key for two purposes, no forward secrecy, and no call for it in `cryptography`. Not built |
| A second key in the certificate | Every site would need a new certificate. Not built |
| A signed key for each process, sent with the site's status | Saves a round trip, but a server could replay labels from before a correction. Not built |
| A signed key for each delivery, HPKE, and a signature over the ciphertext | Chosen. It costs one more call for each poll |

HPKE's `info` names the sender, so another node cannot claim a ciphertext by replacing the signature. Keys live in memory;
after a restart the receiver answers `busy`, and the client's next poll gets a new one.

## Speed

Version 1 hashed the whole source for every release, and ran one release at a time: 11 s for labels, 24 s for 100 genes,
and 274 s for a small release behind 20 large ones, with 2 million cells on 4 cores. The figures below are from
`benchmarks.releases` (690 million nonzero values) on 4 cores of a machine that other jobs shared.

| Step | First labels | Repeated labels | 100 genes | One gene behind 20 large releases |
|---|---|---|---|---|
| File fingerprints in place of hashing, frozen columns, a queue for each size | 5.0-5.2 s | 0.8-1.3 s | 9.2-15.1 s | 9.3-12.9 s |
| No plausibility checks on a prepared source, which read every cell name | 2.1-2.6 s | 0.6-0.8 s | 7.5-8.6 s | 5.7-6.8 s |
| The dataset is read while the readers are imported; the machine was less busy | 2.1-2.5 s | 0.6-0.7 s | 5.7-6.3 s | 5.9-7.3 s |

The fingerprint holds the inode, size, modification time and change time; a program can restore the third but not the
fourth. `site prepare` records it, so the first release needs no hash either.

About 1.7 s of a first label transfer is importing numba and the readers, and loading a kernel. A standby worker would
hide that, but would cost every site that much CPU after its runs and keep the readers in memory; it was not built.
For 100 genes, five alternating runs of the pooling alone took 2.7-4.7 s, 3.1-3.8 s with a shorter GIL switch interval,
and 2.6-3.2 s with blocks four times as large. The block size is part of the source's hash, and the differences are
within the noise, so both stayed.
