# A site on a slow link never caught up

- **Found by** an independent test of the limits.
- **Symptom.** Behind 1.5 Mbit/s, each of a site's three links timed out within its first page of records, and got the
  same page again.
- **Cause.** Only a complete frame of up to 256 KiB counted as a sign of life.
- **Fix.** Every read from the transport counts, unless the handlers are at their limit. The unit is now a TLS record of
  16 KiB. Smaller frames were rejected, because their size is part of the wire format.
- **Tests.** `test_frame_that_takes_longer_than_the_timeout_arrives` in `tests/transport/test_liveness.py`.
- **Cost.** One more Python call for each read.
