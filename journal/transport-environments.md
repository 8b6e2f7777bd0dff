# DNS, the HTTPS pool and other Python builds

## Slow DNS

The 3 s dial timeout included the lookup, so with a dead first name server (5 s) no dial could succeed.

| Option | Result |
|---|---|
| A longer dial timeout | A shard would wait that long for each dead server before it tries the next. Rejected |
| aiohttp's DNS cache | It belongs to a connector, and each dial has its own. Lookups also share uvloop's four threads. Rejected |
| **Resolve first, with its own 15 s timeout, and keep the last answer** | Chosen. Only the first dial waits. A stale address is safe, because the certificate identifies the peer |

A proxy resolves the name itself, inside `CONNECT`. The client extends only that exchange by 15 s. aiohttp has no public
hook between `CONNECT` and the handshake, so a node's dial through a proxy gets the 15 s as a whole.

## The client's pool

urllib3 replaced the hand-written pool. Importing `fedmatch.client` took 117 to 148 ms before and 162 to 219 ms after, in
three alternating runs on a busy machine. aiohttp was ruled out earlier for its import time. Three things still need a
subclass: verifying the identity before the first request, dropping connections after 20 s of idleness, and the
`CONNECT` timeout.

## Lower bounds and conda-forge

`make portability` installs the lowest allowed direct dependencies, and conda-forge's newest Python. Its first runs found:

| Finding | Change |
|---|---|
| conda-forge's Python 3.13 and 3.15 lack `socket.TCP_NOTSENT_LOWAT` | The constant is spelled out |
| typer 0.15 crashes on `Literal` options | typer 0.19 |
| aiohttp 3.12.0 to 3.13.3 log an unretrieved exception when a full socket is aborted | aiohttp 3.14 |
| numpy 2.1.0 gave equal dataset digests but another run version than 2.4.6 and 2.5.5 | The method's reductions |
| numpy 2.1.0 then gave another protein dataset, but only in `fedmatch match`, which prepares on a worker thread. The first guesses were a reduction and a race. In 2.1.0 and 2.1.1 other threads than the main one use numpy 1's type promotion: `float32` array / `np.float64` stays `float32` | numpy 2.1.2 |
| h5py has no wheel for Python 3.15, on PyPI or conda-forge | It is built against conda-forge's HDF5, with `-O0`; the default flags took 2.5 minutes |

## A server that ignored SIGTERM

A deployment test once waited five minutes for a server to exit. Its scheduler task was still running in the state
`cancelling`: Python 3.11's `asyncio.wait_for` returns the result, and drops the cancellation, if both arrive in one
iteration of the loop. All four uses now go through `transport/events.py`, which uses `asyncio.timeout`.
