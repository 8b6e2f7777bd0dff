# A long queue blocked a server's event loop

- **Found by** an independent test of the limits.
- **Symptom.** With 8,800 queued runs of 512 links, no run ended and the links timed out.
- **Cause.** A scheduling pass reads every run's request several times, through a cache of 4,096 decoded requests. Above
  that, each read missed. The cache of the runs' servers had the same size, and a server started a driver for every
  stopped run at once, each at a cost that grew with their number.
- **Fix.** A signed request keeps its decoded form, and equal lists of links share one object. The other caches by run id
  hold 32,768 entries. At most 256 stopped runs of a pair, and about 1,024 in all, have a driver.
- **Tests.** The last two tests of `tests/server/test_admission.py` count the decodings and the drivers.
- **Cost.** 10,000 queued runs with 512 links each, no two lists equal, hold about 1 GB.
