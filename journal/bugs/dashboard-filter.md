# The dashboard's filter kept the wrong rows

Found by an independent test of the pages in a browser. `seed 1` kept all runs, a row's own text none, and `cancel` also
the paused ones.

**Cause.** It searched single words in a row's values, which include the buttons and lack the punctuation.

**Fix.** It searches the rendered row without its buttons, and `seed N` is one term.

**Test.** `test_filter_matches_the_text_that_a_row_shows`.
