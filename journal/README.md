# Journal

One file for each design decision: the problem, the options that were tried with their numbers, and the choice. Figures
here date from the decision; the current ones are in [benchmarks](../docs/benchmarks.md) and
[accuracy](../docs/accuracy.md). `experiments/` holds the code of rejected designs.

| Area | Entries |
|---|---|
| Reference | [The baseline commit](baseline.md), [the accuracy measure](synthetic-accuracy-measure.md), [the synthetic generator](synthetic-generator.md), [simulated tissue](synthetic-tissue.md), [the real-data benchmark](accuracy-benchmark.md), [the accuracy of version 3](version-3-accuracy.md), version 1 against its targets: [accuracy](version-1-accuracy.md) and [speed](version-1-speed.md) |
| Input | [Readers](input-readers.md), [built-in links](input-links.md), [classifying columns](input-columns.md), [further misreads](input-misreads.md) |
| Preparation | [Meta-cell purity](prepare-purity.md), [scale](prepare-scale.md), [donors](prepare-donors.md), [contributor floor](prepare-floors.md), [differencing](prepare-differencing.md), [noise and caps](prepare-noise.md), [equal weights for donors](donor-weights.md), [preparing from a sample](prepare-sampling.md), [its speed](prepare-speed.md), [the first compilation](first-compilation.md) |
| Method | [Populations, and the choice of the defaults](method-tuning.md), [support, the verdict and `match_score`](method-support.md) |
| Lineages | [Calls, the restricted run and two filters](method-lineages.md), [declarations, local cells and the simulator's genes](lineages-interface.md) |
| Method, version 1 | [The refinement loop](method-refinement.md), [from pairs to cells](method-finish.md), [confidence](method-confidence.md), [site-only populations](method-site-only.md), [the verdict](method-verdict.md) |
| Assignment | [The auction](assignment-auction.md), [the scan kernel](assignment-kernel.md), [pruning](assignment-pruning.md), [ties](assignment-ties.md), [a faster lead shard](assignment-speed.md), [int8 products and batches](assignment-int8.md), [the kernel cache](kernel-cache.md) |
| Speed | [The roofline](speed-roofline.md), [CPU time and memory at the sites](speed-sites.md), [steps and bytes of the rounds](speed-rounds.md), [the precision of their arrays](wire-precision.md), [the cell-level result](speed-cells.md), [admission and order at a site](site-admission.md), [worker processes](site-workers.md), [32 idle cores](speed-32-cores.md), [scans on several shards](speed-fan-out.md), [queues and flushes](speed-queues.md), [the server's work](speed-relay.md), [shared shards, overload and history](server-load.md), [many machines](scale.md), [version 3 on 50 to 500 machines](scale-machines.md), [the burst on 60 machines](burst-on-machines.md), [version 2 against version 1](speed-version-2.md), [version 3 against version 2](speed-version-3.md), [version 4 against version 3](speed-version-4.md) |
| Protocol | [State machines](protocol-state-machines.md), [who decides the outcome](protocol-outcome.md), [ledger catch-up](ledger-catch-up.md), [one catch-up rule](catch-up-rule.md), [three servers for each run](scale-placement.md), [nodes that hang](protocol-stalls.md) |
| Custody | [One mirrored store](mirrored-store.md), [damaged and lost datasets](dataset-integrity.md), [removal, withdrawal and backup](erasure.md), [verified backups](backup-verification.md), [a check through the documented commands](user-check.md) |
| Privacy | [Measuring disclosure](privacy-measurements.md), [columns that describe donors, edits and masks](release-attributes.md) |
| Transport | [Framing](transport-framing.md), [certificates](transport-certificates.md), [DNS, the pool and other Python builds](transport-environments.md) |
| Fault tests | [The simulator](simulator.md), [the checker](faults-checker.md), [requests, removals and stalls](faults-requests-and-stalls.md), [bugs found](faults-bugs.md), [changes of servers](faults-membership.md) |
| Upgrades | [Stored results and upgrades](upgrades.md) |
| Results | [Pooling](release-pooling.md), [labels](release-labels.md), [delivery](release-delivery.md), [imputation](release-imputation.md), [export](release-export.md), [report and dashboard](pages.md) |

## Release 0.5.0

| Area | Entries |
|---|---|
| Input | [Declared scales](input-declared-scales.md), [declared columns](input-declared-columns.md), [ordinary files](ordinary-files.md), [row numbers as names](positional-cell-names.md), [the size of the readers](input-size.md) |
| Custody | [The cell store](cell-store.md), [the registry of persons](persons-registry.md), [their migration](store-migration.md), [who publishes an erasure](publication.md), [the table of messages](egress-table.md) |
| Matching | [Mixing within a lineage](prepare-lineage-mixing.md), [traces of a lineage](lineage-traces.md), [conflicting links](conflicting-links.md), [types and regions](filter-kinds.md) |
| Results | [The quality of genes](gene-quality.md), [label scores](label-scores.md), [profiles and the kinds of release](release-profiles.md), [level factors](release-levels.md) |
| Replication | [What a status may report](status-quorum.md), [the ledger's total](ledger-total.md) |
| Atlas | [Design](atlas-design.md), [consensus](atlas-consensus.md), [embedding](atlas-embedding.md), [quorums](atlas-quorums.md) |
| Speed | [Where the time goes](where-the-time-goes.md), [the server's event loop](burst-server.md), [a site's log](site-log.md), [round trips and the server](speed-messages.md), [fewer products for each cell](speed-candidates.md) |
| Many machines | [Remote workers](remote-workers.md), [releases beside runs](release-priority.md), [slow servers and many links](slow-servers.md), [40,000 links](many-links.md), [a list while a hospital is offline](partial-lists.md), [what a server keeps](server-disk.md) |
| Large sites | [Commands on 30 million cells](large-results.md), [a site's disk](retention.md) |
| Tests | [Races, and faults outside the model](test-races.md) |

## Bugs

Each file in [`bugs/`](bugs/) has one bug: who found it, how it showed, its cause, the fix or the failed attempts, and its
test. [What a withdrawal covers](withdrawal-coverage.md) records the rule behind several of them, and
[the tests of known issues](known-issue-tests.md) the limits that earlier changes had loosened.
