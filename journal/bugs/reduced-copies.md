# A withdrawn person's cells were imported again without one feature

- **Found by** a review of the known limits.
- **Symptom.** A copy with other ids and cell names that lacked a marker raised no question. Release 0.4.0 had refused
  it.
- **Cause.** Only a hash over all features remains of an erased cell.
- **Fix.** Two exact tests. A hash is a sum of invertible terms, so the difference of two hashes shows whether they
  differ in one value of a missing feature; 16 cells of each donor are tested, also against earlier withdrawals. And a
  withdrawal stores a 16-bit checksum of each of up to 128 features over each partition, which recognises the whole
  partition with any 5 of them. Reading the original source, as 0.4.0 did, fails once the steward has deleted the person
  from it. Hashes of a few features of each cell could be inverted.
- **Tests.** `tests/site/donors/test_copies.py`.
- **Cost.** The withdrawal reads the person's cells once, and its tombstone grows by up to 3 kB for each partition. A
  copy that lacks both cells and several features is still not recognised.
