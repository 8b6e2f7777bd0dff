# The README's installation made `make test` run a stale copy

Found by a review of the README. After its commands, edits of `src/` no longer reached the tests.

**Cause.** `pip install .` replaced the editable installation that `make demo` had made in `.venv`, and make's stamp file remained.

**Fix.** The README installs with `--editable`, as the Makefile does.

**Test.** None in the suite, because an installation needs the package index and takes minutes. Run the README's two blocks in
either order in a new checkout; `fedmatch.__file__` must then lie in `src/`.
