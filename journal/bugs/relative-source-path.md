# A source given with `..` counted as deleted once the working directory was renamed

- **Found by** an independent test of daily use.
- **Symptom.** A corrected label was then ignored. A mirror given in this way was created again.
- **Cause.** `Path.absolute` keeps the working directory in the path.
- **Fix.** `make_absolute` resolves a path up to its last `..`, for sources, sample sheets, metadata and the mirror.
- **Tests.** `tests/site/storage/test_unreachable_sources.py`.
- **Cost.** None. A path that 0.5.0 has stored changes at the next `site prepare`.
