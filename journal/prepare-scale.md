# Preparation at scale

## Problem and roofline

3 million cells x 5,000 genes (1.3 billion values, 6.6 GB) must become 60,000 meta-cells within 3 GiB, in 5 minutes on
one core and 1 minute on 8, with the same bytes on every CPU. The unavoidable work is small: hashing 10 GB at about
2 GB/s takes 5 s, and the projection reads one 256-byte row of loadings per value, 330 GB from L2 or L3, about 7 s. With
three reads of the file, that is about 25 s on one core. The rest of the budget can buy accuracy.

## Design

- **Three passes** (scan, project, average), so that only 100 bytes of components per cell stay in memory. Spilling the
  linkable genes in the second pass would save the third, 12 to 19 s on one core, at the price of a temporary format.
- **Canonical CSR blocks**, whose boundaries depend only on the matrix shape. Dense, sparse and tabular files then run
  through the same arithmetic, and threads return their results in block order.
- **Subspace iteration on a sample**, with fixed-order sparse products, instead of LAPACK. The logarithm is a
  polynomial in float32, because libm and numpy choose their implementation by CPU.
- **Neighbours by BLAS on integers** of norm at most 2,040, which float32 multiplies exactly.

Without denoising, this took 92 CPU-seconds: 42 s on 8 threads, in 1.65 GiB.

## Denoising millions of cells

Denoising needs a neighbour graph over cells. Purity (protein / RNA) of 600,000 simulated cells at 40 a meta-cell; a tile
holds about 256 similar cells:

| Graph | Purity |
|---|---|
| No smoothing | 0.889 / 0.926 |
| Whole site, 32 nearest tiles | 0.905 / 0.939 |
| Shards of 65,536 cells, 16 tiles | 0.908 / 0.938 |
| Shards of 32,768 cells, 8 / 16 / 32 tiles | 0.899 / 0.934, 0.913 / 0.940, 0.921 / 0.943 |
| Shards of 16,384 cells, 16 tiles | 0.918 / 0.942 |
| Shards of 8,192 cells, exact | 0.919 / 0.941 |

I first built the whole-site graph, expecting more cells to give better neighbours. It is the worst: what matters is the
share of the tiles that a search covers. A cell in the wrong tile needs to see its own type, and in a large site all near
tiles hold one type. Exact search within blocks of similar cells failed for the same reason (0.904 against 0.921 for an
exact graph, on 150,000 protein cells). Shards that each sample the whole site are better, cheaper and parallel. They hold up
to 20,480 cells and search at least 16 tiles. Refining the tiles by swaps gained nothing and was dropped.

## Speed and memory

| Change | Gain |
|---|---|
| Loop bounds from the array shape, not the constant 48 | A dot product fell from 21 ns to 5.6 ns. My guess was the opposite: LLVM unrolls a short constant loop completely and then does not vectorise it. The constant 64 of the sparse product does vectorise, and beats the shape (5.6 against 7.5 ns) |
| Four values at a time in the sparse product, and a kernel for each direction | 24 s to 17 s |
| 2,048 candidates per product instead of 512 | Denoising 655,000 cells on 8 threads: 4.5-5.0 s to 3.0 s, from less contention for the GIL |
| Float32 vectors kept between tiles | None; reverted |
| At most 8 threads, and row selection by mask | A dense 5,000-feature file: 3.0 to 1.8 GiB |
| Releasing Arrow's freed pages after reading the names | 5 million cells: 3.8 to 2.7 GiB |

## Measurements

`benchmarks/prepare.py` on a 32-core AMD EPYC virtual machine with other jobs running (load average 10 to 40), source in
the page cache. One run each unless several times are given. The 3-million-cell runs precede the last change above.

| Input | Threads | Seconds | Peak RSS, GiB |
|---|---|---|---|
| 3 million x 5,000 genes to 60,000 | 1 | 142 | 2.05 |
| The same | 8 | 51, 55, 76 | 1.7 to 2.1 |
| 3 million x 46 markers to 60,000 | 8 | 33, 41 | 1.3 |
| 5 million x 5,000 genes to 500,000 | 1 | 281 | 2.3 |
| 100,000 x 35,000 genes, 2,900 values a cell | 4 | 11 | 1.3 |
| `teaseq` RNA; protein (6,310 cells) | 1 | 1.3; 0.3 | 0.3 |

The 8-thread target of 60 s is missed when the machine is fully loaded (76 s at a load average of 32). On one core, the
neighbour searches take 35% of the time and the sparse products 11%. On 8, reading and checking the cell names and h5py's
global lock are serial. Compiling the kernels takes about 7 s, once.

## Landmarks

At 2 million cells, smoothing every shard took 50 of each side's 94 and 133 CPU-seconds, and the exact meta-cell graph 12 more. Now
81,920 cells are smoothed and grouped into landmarks, and every cell moves towards its nearest ones. A landmark averages 40 cells, so
it is also a better estimate than a neighbour. Protein purity (and its mean over types) at 400,000 cells, 25 a meta-cell:

| Denoising | `shifted` | `imaging` |
|---|---|---|
| Shards, 25 tiles searched | 0.938 (0.917) | 0.691 (0.675) |
| 1,024 landmarks, 4 nearest | 0.945 (0.932) | 0.721 (0.718) |
| The same, searched by their smoothed positions | 0.946 (0.932) | 0.720 (0.710) |
| 1,024 refined by swaps, 8 nearest | 0.945 (0.929) | 0.721 (0.711) |
| 2,048 landmarks, 6 nearest (chosen) | 0.945 (0.934) | 0.722 (0.724) |

RNA purity changed by at most 0.002, and accuracy stayed within its noise of 0.02. Denoising fell to 27 CPU-seconds. Searching 64 tiles
of meta-cells instead of all 235 finds 99% of the neighbours in 4 CPU-seconds. In total, protein fell from 94 to 57 CPU-seconds and RNA
from 133 to 98, on 4 threads of a fully loaded machine, one run each. The remaining profile is flat.

`fedmatch match` on those two files, on 4 cores of a shared machine, took 79 and 84 s. Preparing both sides at once and reading only the
first cell names for the orientation check gave 71 s at a load average of 10 to 20, and 93 s at 42. It uses about 190 CPU-seconds, so the
target of 60 s needs idle cores and was not shown. Smaller products (32 x 512) make the neighbour search's BLAS calls 1.4 times faster, but
they multiply the calls from Python by 32; I did not adopt them.
