# One WebSocket for arrays, control messages and heartbeats

## Problem

A site opens no port and may sit behind a proxy, so everything between it and a server shares one outgoing
connection. Messages range from a few bytes to 64 MB, and a peer counts as lost after 3 s of silence. At 100 Mbit/s
a 64 MB message takes 5 s, so sending messages whole would make a busy site look dead. The budget for a server is
about 1 GB and 20,000 messages in 10 s on one core, and about 500 idle connections.

## Measurements

`python -m journal.experiments.transport_link SCENARIO [VARIANT]` runs two processes on loopback. All figures are from
three alternating runs on a shared 32-core AMD EPYC virtual machine with a load average of 11 to 21, so CPU times
vary by a third between runs.

- `relay`: the listener receives 20,000 messages (1.0 GB) and sends each back.
- `overtake`: the round trip of an empty call while 20 MB go out and back through a 100 Mbit/s tunnel.

| Variant (one change each) | `relay`, listener CPU s | `overtake`, median ms |
|---|---|---|
| **Chosen: 256 KiB chunks, `TCP_NOTSENT_LOWAT`, uvloop** | 3.1, 3.4, 4.3 | 119, 124, 125 |
| No chunks | not run | 1,728, 1,729, 1,734 (maximum 3,322) |
| 1 MiB chunks | 3.1, 3.7, 4.0 | 169, 169, 169 |
| 64 KiB chunks | 4.0, 4.0, 4.5 | 104, 107, 120 |
| No `TCP_NOTSENT_LOWAT` | 3.8, 3.8, 3.9 | 335, 336, 337 |
| TLS write buffer limited to 64 KiB | 3.8, 4.0, 4.1 | 83, 83, 84 |
| asyncio's own event loop | 3.4, 3.7, 4.3 | not run |

With 50,000 calls of 200 bytes (`small`), the listener took 1.8 to 2.0 CPU s on uvloop, about 38 µs for a call and
its reply, and 2.5 to 2.9 s on asyncio's loop.

**Roofline.** `openssl speed` gives 2.7 GB/s for AES-256-GCM, so 2 GB cost 0.7 s. At 38 µs, 20,000 calls cost 0.8 s.
The remaining 2 s or so were not profiled; by elimination they are the kernel's loopback path and the copies in TLS,
WebSocket parsing, reassembly, decoding, encoding and framing. The total is a third of the budget.

## Decisions

- **Chunks are not enough by themselves.** The kernel accepts megabytes, and a small message cannot overtake bytes
  that are already there. `TCP_NOTSENT_LOWAT` keeps the backlog in our queue, and cut the latency from 336 to 124 ms.
- **The smaller TLS buffer was not adopted.** It saves another 40 ms, but its median CPU time was higher and the
  noise does not show whether that is real. A server's CPU limits the cluster; 40 ms behind a 20 MB message does not.
  Release 0.3.0 [adopted it](speed-relay.md#order-on-a-link).
- **Large messages are sent one at a time.** Interleaving them would delay all but the last, and the receiver would
  need a reassembly buffer for each. With one at a time, reassembly is bounded by `max_message_bytes` without
  accounting. The cost is that a 300 KB message waits behind a 64 MB one.
- **Small messages have priority for one chunk's worth of bytes.** Strict priority would let a stream of 256,000-byte
  score blocks starve a large summary.
- **Handler limits are backpressure.** At the limit the reader stops. Handlers that wait for replies on the same
  connection could then deadlock, but no frame is read either, so the silence timeout closes the connection.
- **`close` aborts.** A WebSocket or TLS closing handshake waits for a peer that may be stopped. The protocol has to
  tolerate lost messages anyway.
- **Silence excludes the process's own delays.** The time by which the check timer is overdue is subtracted, so a
  process that resumes after SIGSTOP reads its socket before it judges the peer.

## Idle connections

The first version gave each connection its own timer phase. 500 idle connections cost the listener 1.36, 1.47 and
1.60 CPU s in 10 s (`idle`). Aligning all timers to multiples of the interval gave 0.77, 0.79 and 0.86 s, with 32 MB
of memory. The benchmark's diallers are in one process and so are aligned too; heartbeats from 500 machines arrive
spread out, so the real cost will lie between the two.

## Mistakes

- Aborting the transport did not release aiohttp's response, and every closed dial logged "Unclosed connection". All
  tests passed; a script that dialled in a loop showed it. The tests now fail on any report to the loop's exception
  handler.
- Handshakes were expected to cost about 1 ms, as an Ed25519 verification takes 0.1 ms. A complete dial costs about
  16 ms of CPU for both ends together, of which a profile puts about 10 ms inside OpenSSL 3.0's handshake. The cause
  was not found. 500 reconnecting sites therefore cost a server about 4 CPU s, and a client that polls pays for a
  handshake on each request.
