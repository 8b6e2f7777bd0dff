# A release reported a lost result as a changed source file

- **Found by** a review of error messages.
- **Symptom.** The researcher read "the source file is unreadable or differs from the prepared one", although it was intact.
- **Cause.** The release worker replaces every `InputError` by that text, so that no path leaves the site.
- **Fix.** A result that cannot be replayed, or whose run was removed while the job waited, has its own message.
- **Test.** `tests/site/daemon/test_lost_result.py`.
