# Damaged and lost datasets

**Problem.** Release 0.1.0 verified a dataset once, at the start of the site, and then mapped its files. On a local
cluster with 6,000 cells a site:

| Fault while the site serves | Result with 0.1.0 |
|---|---|
| 4 bytes of `linkable_values.npy` zeroed | The run succeeds with another version |
| `cell_components.npy` truncated | The site dies of SIGBUS |
| Many datasets | Each map keeps a descriptor, 11 or 12 a dataset, so a limit of 1,024 ends at the 84th |

A lost dataset was prepared again from its source, which works only while the installed code and links table give the
same bytes.

## Reading

| Design | Verdict |
|---|---|
| Hash the files before each run | Not built. 0.18 s for 200 MB, and damage between the check and the use still counts |
| Hash them again before each acknowledgement | Not built. A truncation or a wrong index kills the process before that, and damage that is undone in between is missed |
| Load everything into memory at the start | Not built. Memory would grow by about 300 MB with each dataset, used or not |
| **Read into private memory, and verify there** | Chosen. The bytes that were checked are the bytes that are used |

CPU seconds for one pass over 200 MB in slices of 80,000 cells, from the page cache. Each cell is the range of three
medians of 7, and the worst pass; `python journal/experiments/dataset_reads.py`, AMD EPYC at a load average of 29.

| Read | Seconds | Worst |
|---|---|---|
| Memory map, unverified | 0.010-0.011 | 0.012 |
| `readinto`, unverified | 0.018-0.027 | 0.052 |
| **With XXH3 for each 256 KiB** | 0.022-0.034 | 0.036 |
| With zlib's CRC-32 | 0.105-0.136 | 0.173 |
| With SHA-256 | 0.201-0.222 | 0.237 |

The floor is the copy out of the page cache; XXH3 adds under 0.01 s to it. CRC-32 needs no new dependency, but two passes
would add a fifth to a run's core-second. The checksum guards against accidents: whoever can write the files can also
rewrite the policy.

In a whole run the difference is below the noise. A one-thread site with 2,000,000 cells (176 MB of components) took
3.56-4.81 CPU seconds a run with memory maps (median 3.89) and 3.57-4.30 with verified reads (median 3.75): nine runs
each, in three alternating starts, at a load average of 45. An idle site uses under 0.01 core and 18 descriptors.

The chunk checksums are not stored. The first use of a file (0.18 s for 200 MB) computes them in the same pass as the
SHA-256 that the digest covers, so datasets of format version 1 need no migration and there is no second file that can
be damaged. A file is opened for each read and closed after it. An earlier entry (`speed-sites.md`) rejected reading by
path because the file might no longer be the verified one; with a checksum for each read that reason is gone.

Arrays that a run uses whole are read once, shared by the open runs through a weak reference, and freed with the last.

## Restoring

| Design | Verdict |
|---|---|
| Mirror only what the installed version cannot recompute | Rejected. Which datasets those are is known only after the upgrade, and a disk that fails between the installation and the first start loses them. It also needs the source to stay unchanged, which a withdrawal ends |
| **Mirror every dataset at preparation** | Chosen. It costs the dataset's size a second time, and a repair is a copy instead of a preparation |

With two copies, a read that fails its checksum continues in the other one, so damage to one copy does not even pause a
run. A copy that no run reads would decay unnoticed; the site therefore verifies both whenever a file's size, inode or
change time differs, and once a day. Preparing from the source remains as the third resort.
