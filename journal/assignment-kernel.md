# The scan kernel in plain numba

Version 0.3.0 replaced parts of this design; see [a faster lead shard](assignment-speed.md).

**Problem.** A 60,000 x 60,000 solve has to score a large share of 3.6e9 pairs several times. A prototype with
hand-written LLVM IR did that quickly, but the product is plain Python, and numba offers only LLVM's loop vectoriser:
innermost loops, no SLP, no outer-loop vectorisation.

**Conditions.** A shared 32-vCPU Zen 5 machine, numba 0.68, LLVM 22. Other load changed identical runs by up to 60%, so
only figures within one table row or one run compare well. Rates are in 1e9 multiply-adds per second, at 16 dimensions.

## Roofline

Two 512-bit multiplies a cycle at the nominal 2.6 GHz give 166 for int16 (`vpmaddwd`, `vpdpwssd`) and 83 for float32.
One dense scan of 60,000 x 60,000 x 16 is therefore at least 0.35 s. A query tile that is repeated in all lanes needs 40
loads for 32 multiplies; at two loads a cycle that lowers the int16 limit to 133.

## Options

A shape is query rows x target vectors per loop body x axes per pass.

| Kernel | Rate | Remark |
|---|---|---|
| float32, 4 x 1 x 16 | 37-45 | 64 hoisted broadcasts spill |
| float32, 4 x 1 x 8, int16 storage | 75 | 35 with AVX2 |
| float32, 4 x 4 x 8 | 88-90 | 27 with AVX2; three to four times the compile time |
| float32, 4 x 4 x 16 or 4 x 2 x 16 | 5-8 | Past the unroll threshold, the wrong loop is vectorised |
| int16, `total += a0 * b0 + a1 * b1` | 30 | Reassociation separates the two products, so LLVM emits `vpmulld` |
| int16, pair sum times a flag `price < constant` | 84 | `vpdpwssd`, but with a copy and a blend for each |
| **int16, pair sum times a flag `price < variable`** | 98-102 | `vpmaddwd` and a masked add. Similar shapes gave 28-52 with AVX2 |
| The same with 2 target vectors, first slab peeled | 120 | Four times the unrolled code, and close to the unroll cliff |
| The same with a 16-lane inner loop | 41 | A smaller query tile, but alias checks for every 16 lanes |
| Maximum fused into the loop | 87-101 | Against 75-82 unfused, in another run; one more copy of the kernel per mode |
| Axis loop in an inlined helper | 1-2 | The helper is optimised alone first, and its axis loop is vectorised |
| Axis loop unrolled by hand | 2-63 | Unstable: only 24-27 of the 32 multiplies remained vector instructions |

The chosen kernel is all integer, so it needs no exactness argument and no fastmath, and it was the fastest compact one.
With its maximum pass and its targets in L2, `benchmarks.assignment kernel` measured 60-63 at 16 dimensions and 62-76
at 32, with the machine fully loaded. If a later LLVM stops matching the pattern, results stay the same and that figure falls.

## Selecting candidates without bit masks

Plain loops cannot reach `movemask` or `compress`. Each of the 64 lanes instead keeps its three largest keys with five
min/max instructions. A key is the score with a block number in its low bits. The top two keys of each lane may become
candidates and the largest third key bounds everything else. With 32 slots, lists held 24-26 candidates on average, so
they have 24. To make room for the block number, weights are rounded down to a quantum (8 at 60,000 rows, of a tolerance
of 419); prices stay multiples of it, so the auction is exact on the rounded weights. The certificate uses unrounded ones.

Passing the tag as int64 made LLVM widen that loop to 64-bit lanes. Loops with a constant trip count and a small body
risk being unrolled to scalar code before the vectoriser sees them, so those take their count from an array's shape.

## Wrong guesses

- *LLVM will prefer 256-bit vectors.* Not for `znver5`. Intel CPUs were not measured.
- *float32 with FMA is the only practical route.* It is as fast at best, and only in a shape that is slow with AVX2.

Cold compilation of the package takes 15-17 s.
