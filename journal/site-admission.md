# Admission and order at a site

**Problem.** A one-core site opened 6 runs. Behind 40 ms and 100 Mbit/s, a run mostly waits for the link or a shard, so the
CPU idled while other runs were rejected. Servers retried those every 0.1 s: 40 runs caused 3,507 `Open` requests.

## Each change alone

18 runs between two sites of about 650,000 cells and 60,000 meta-cells, each pinned to one core, with the limit for one pair
lifted, 6 shards and 26 steps a run. The machine's 32 cores had a load average of 28 to 52, so differences below 10% are
not established. Repeats alternated.

| Variant, behind 40 ms and 100 Mbit/s | p95, s | Site, MiB |
|---|---|---|
| 32 open runs, oldest first, results at niceness 10 | 11.0, 11.1, 11.3 | 467-501 |
| With 6 open runs | 17.4, 17.4, 17.4 | 364-377 |
| With steps in order of arrival | 10.6, 11.0, 11.5 | 487-506 |
| With results at niceness 0 | 10.7, 11.0, 10.8 | 448-486 |

**Only the number of open runs shows a gain here.** We had expected one from the order, which gave a prototype 23% with 14
sites and 6 open runs. This test has one pair of sites, so every order has the same total work on the same two cores.

With each flush delayed by 10 ms and no limit on the link, 16 runs had a p95 of 8.7 and 8.9 s with 2 threads for steps, and
6.6 and 7.2 s with 5. Only two of them compute at once, which bounds the scratch memory.

## Waiting without a deadlock

| Option | Assessment |
|---|---|
| Wait at both sites at once | Two full sites can each hold what the other's runs wait for |
| Wait at one site, try the other, and on failure release and swap | When a run ends, both sites admit different runs, which fail and swap: a livelock |
| Always wait in the order of the sites' names | Correct, but every run pays a round trip |
| **Try both at once; after `busy`, wait in that order** | Chosen. Full sites cost a run 4 `Open` requests |

Only the last was built. A run that waits at its second site holds capacity at the first, but no arrays. The limit of two
thirds for one pair keeps that from blocking other partners.

## Memory

Traced allocations at 60,000 meta-cells and 30 links, in MiB:

| Run | Between steps | Peak in a step |
|---|---|---|
| Default | 3-6 | 27 |
| Samples of 20,000 | 7-14 | 36 |
| The dataset's arrays, shared by its runs | 24 | |

A run that left out lineages first copied the dataset's arrays and held 37 MiB. A site learns that only from the partner's
first message, so for a while such a run was admitted again with its real size; 32 of them then took 981 MiB. Removing the
copies made that mechanism unnecessary.
