# The first `match` after installing

**Problem.** It took 73 s. A hook on numba's compile event showed why: the command compiled 54
kernels of the preparation (27 core-s), while the shard and both sites each compiled the same 110 kernels of the method (45 core-s each).
That is 175 core-s for 66 core-s of distinct work. No kernel dominates: the largest takes 5 s.

| Option | Result |
|---|---|
| A lock for each kernel in the cache | Removes the repeated work, but not the 45 s: the processes need the same kernels in the same order |
| One small workload for each core | The steps of a run need each other's output, so they cannot start side by side |
| Interpret the kernels on tiny data to learn their types | The eigensolver alone takes longer than compiling it. Not built |
| Ship machine code | It depends on the CPU and on numba's version, and needs a build for each |
| **A list of kernels with their argument types** | Needs no data, so any number of processes can share it |

**Choice.** `make kernels` runs a `match` on an empty cache and writes `deploy/kernels.json` from the cache's files. Before it starts a
node, `match` compiles that list in up to 8 processes, which claim one module at a time, largest first. A stamp file in the cache makes
later calls skip this. An outdated entry is skipped, and a missing kernel compiles at its first call, so a stale list costs only time.

**Result.** On four cores of a machine with a load of 57, the first call took 37 and 39 s and 107 core-s, of which the compilation took 21 s;
a later call took 15 s there. With an outdated list, on four cores that three other jobs shared, it took 39 to 44 s. The list was outdated within half an hour, when a tuple gained a field, and numba then raised `IndexError`.

**On four idle cores** it took 36 s and 120 to 126 core-s, three times, and a later call 8 s, so the target of 25 s is missed. The 145 kernels had grown to 117
core-s. The solver's `_scan_batches` takes 14 of them with its callees, the link test 13, and the label checks and votes 13.

| Change | Gain, core-s |
|---|---|
| `argsort`, `sum(axis=1)` and array expressions in numpy, instead of inside `_has_complementary_rows` | 6.5 |
| No C wrapper for any kernel, which only first-class function values need | 6 |
| Omitting the labels' kernels from a `match` without labels | About 7; not built, because it needs a second list |

The call was not timed again. The target needs another 20 core-s, from kernels whose shape decides their speed.

## Under 25 s

| Change | Gain |
|---|---|
| No garbage collection in the workers, and no interpreter shutdown | 12.8 of 100 core-s were collections |
| The list in the order of need, beside the command: the preparation starts when its kernels are ready, and those of releases compile during the run | The command's first 7 s overlap, and a `match` without labels does not wait for 8 core-s. It needs no second list |
| Rarer collections in every command, and none at its exit | A later call takes 6.9 to 8.2 instead of 8.1 to 10.6 s |
| No machine code for numba's own helpers and inlined functions, by patching its code library | None: 84 against 81 core-s. Dropped |

`fedmatch match` on `teaseq` with an empty `NUMBA_CACHE_DIR`, on four cores at a load of 25 to 50 on 32, alternately: **25.2, 25.1, 24.4 and 24.3 s** and about 91 core-s, against 32.5, 37.5, 35.7 and 32.4 s at 43c599e4.
That is at the target, without a margin; it was not measured on an idle machine, or with labels. All four cores are busy for nine tenths of the time, so a further gain needs less compilation.
The link test has 13 core-s, because each of its five levels of calls optimises the lower ones again.
