# Two threads that imported the readers at once stopped all repairs

**Found by** the fault check, seed 503: 28 runs did not end in time, because two sites never prepared a lost dataset again.

**Cause.** After the loss of both disks, one thread repairs datasets and another the imported cells, and each imports the readers on
first use. One entered through `anndata`, the other through `anndata.io`. Python takes those two import locks in opposite orders, and
breaks the deadlock by handing out a half-initialised module. Every later import in that process failed, until its restart.

**Fix.** Every import inside a function of the serving site's packages holds one lock. Importing the readers at the start would cost
each site a second and their memory.

**Test.** `test_threads_of_a_serving_site_import_one_at_a_time` checks that rule, not the race.
