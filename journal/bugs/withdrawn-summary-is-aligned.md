# A server aligned a summary after a withdrawal, an edit or a revocation

- **Found by** an independent test of atlases.
- **Symptom.** While an atlas was paused, its server kept the summaries. Over a minute after one site's withdrawal,
  every site got axes that were fitted to that dataset.
- **Cause.** The server asked only for the summaries that it lacked, and served a result for as long as any site polled.
- **Fix.** Each attempt asks every site to confirm its summary, which passes the egress checks without a further
  release. A summary without a confirmation is discarded. A result leaves only after an attempt that follows the
  request.
- **Tests.** `test_held_summary_is_aligned_only_while_its_site_confirms_it` and
  `test_cached_alignment_does_not_leave_after_a_refusal` in `tests/simulator/cluster/test_atlas_gates.py`.
- **Cost.** One more round trip to all sites. A site gets its alignment only while all others are connected.
