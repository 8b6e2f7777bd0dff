# `fedmatch.match` failed after it had annotated the protein object

- **Found by** an independent test of the clients.
- **Symptom.** With a view of a backed object as `rna`, or an integer index, only `protein` had the new result. A
  `pandas.Index` in `uns`, and the categories 1 and "1", raised errors of other libraries.
- **Cause.** The two objects are annotated in turn, and these conditions were not checked first.
- **Fix.** A backed view is refused before any work, also by `annotate`. Cell names are joined as text, and the other
  two inputs are converted.
- **Test.** The last two tests of `tests/test_api.py`.
