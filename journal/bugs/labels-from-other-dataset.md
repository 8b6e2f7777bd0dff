# A transfer sent the labels of another dataset

**Found by** independent tests of the clients and of governance. Two files had one matrix and different labels. A run on
the published one delivered the labels of the private one.

**Cause.** The digest covers no annotation, so both had one digest, and the source was looked up by digest: the newest
registration won.

**Fix.** `find_run_registration` matches the request's name and digest. The registration owns the source, the options
and the interpretation; releases, filters, reports and the dry run receive it. Refusing a second name for a digest was
rejected, because existing sites have such names, and extending the digest would rename every dataset.

**Test.** `test_release_and_report_read_the_source_of_the_requested_name` in
`tests/site/daemon/test_dataset_identity.py`.

**Cost.** A run whose name has been removed releases nothing more, even if another name has its digest.
