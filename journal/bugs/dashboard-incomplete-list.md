# The dashboard hid the known runs in a partial outage

Found by an independent test of the pages in a browser. With two of three servers and a site down, it showed "No server
answers" above "Servers online 1 of 3", and a frozen list.

**Cause.** It dropped the statuses of `IncompleteListError`, and had one text for both of its queries.

**Fix.** It shows those statuses with the warning, and says that no server answers only if the query of the nodes fails.

**Test.** `test_incomplete_list_shows_the_known_runs_with_a_warning`.
