# Journal

One file for each design decision: the problem, the options that were tried with their numbers, and the choice. Figures
here date from the decision; the current ones are in [benchmarks](../docs/benchmarks.md) and
[accuracy](../docs/accuracy.md). Within a subject, a later entry can replace a part of an earlier one.
[`experiments/`](experiments/) holds the code of rejected designs.

## Baselines and simulated data

- [The baseline commit](baseline.md)
- [The accuracy measure](synthetic-accuracy-measure.md)
- [The synthetic generator](synthetic-generator.md)
- [Simulated tissue](synthetic-tissue.md)
- [The real-data benchmark](accuracy-benchmark.md)
- [Version 1 against its accuracy targets](version-1-accuracy.md)
- [Accuracy of version 3](version-3-accuracy.md)

## Input and links

- [Input readers](input-readers.md)
- [Classifying columns](input-columns.md)
- [Misreads that survived the column classification](input-misreads.md)
- [Proving or declaring the value scale](input-declared-scales.md)
- [Columns without evidence need the panel file](input-declared-columns.md)
- [Ordinary files: metadata first, and a question where there is none](ordinary-files.md)
- [Cell names that are positions](positional-cell-names.md)
- [How small the readers can be](input-size.md)
- [Built-in links](input-links.md)
- [Links must not contradict the built-in table](conflicting-links.md)
- [Joins and proofs concern the very cells and matrix](input-joins-and-proofs.md)

## Preparation

- [The preparation's steps and constants](prepare-steps.md)
- [Meta-cell purity](prepare-purity.md)
- [Preparation at scale](prepare-scale.md)
- [Preparing from a sample](prepare-sampling.md)
- [The preparation's CPU time](prepare-speed.md)

## Floors, noise and disclosure

- [Donor floor and donor correction](prepare-donors.md)
- [The contributor floor](prepare-floors.md)
- [Differencing between preparations](prepare-differencing.md)
- [Donor-keyed noise and caps](prepare-noise.md)
- [Equal weights for donors](donor-weights.md)
- [Noise that changes with the set of donors](cohort-noise.md)
- [Disclosure in detail](privacy-details.md)
- [Mixed and local lineages](prepare-lineage-mixing.md)
- [Measuring disclosure](privacy-measurements.md)
- [Columns that describe donors, edits, and a filter's mask](release-attributes.md)
- [Hiding one donor in tables of population means](release-levels.md)
- [One table of the messages that a site sends and answers](egress-table.md)
- [Means that the floors distort](released-means.md)

## The method

- [The second method: calibrated links, low capacity cost and a lineage vote](method-tuning.md), [the exact rules of version 5](method-version-5.md)
- [Support and the verdict of the second method](method-support.md)
- [Lineage calls](method-lineages.md)
- [Declarations, local cells and the simulator's genes](lineages-interface.md)
- [Traces of a lineage, unchecked runs and unknown meta-cells](lineage-traces.md)
- [A filter states whether it selects types or a region](filter-kinds.md)
- [Types that only one site has](site-only-types.md)

## The method of 0.1.0, since replaced

- [The refinement loop](method-refinement.md)
- [From meta-cell pairs to cells](method-finish.md)
- [match_score](method-confidence.md)
- [Site-only populations](method-site-only.md)
- [The verdict](method-verdict.md)

## Assignment

- [The auction, its certificate and its scan pool](assignment-auction.md)
- [The scan kernel in plain numba](assignment-kernel.md)
- [Pruning scans by block or by single target](assignment-pruning.md)
- [Identical vectors in the auction](assignment-ties.md)
- [A faster lead shard](assignment-speed.md)
- [Cheaper solves: int8 products, batches, and one shard for each solve](assignment-int8.md)

## Releases, results and reports

- [Releases: pooling and transport](release-pooling.md)
- [Labels that reveal no cell](release-labels.md)
- [The score of a transferred label](label-scores.md)
- [Imputing genes from pooled values](release-imputation.md)
- [Telling the receiver which imputed genes to use](gene-quality.md)
- [Profiles of all genes and markers](release-profiles.md)
- [Delivering a release: encryption and speed](release-delivery.md)
- [Export of 3 million cells](release-export.md)
- [Commands on 30 million cells](large-results.md)
- [The run report and the dashboard](pages.md)

## Atlas

- [The atlas: record, driver and releases](atlas-design.md)
- [The atlas's consensus, and the warning of swapped labels](atlas-consensus.md)
- [One embedding for all sites of an atlas](atlas-embedding.md)
- [The catch-up rule for atlases](atlas-quorums.md)
- [The decisions of an atlas](atlas-decisions.md)
- [One gate for what leaves a site, and one for exports](gates.md)

## A site's storage

- [One mirrored store](mirrored-store.md)
- [Damaged and lost datasets](dataset-integrity.md)
- [One write-ahead log for a site](site-log.md)
- [The cell store](cell-store.md)
- [A site's disk](retention.md)
- [Backups that are verified](backup-verification.md)

## Persons and erasure

- [Removal, withdrawal and backup](erasure.md)
- [What a withdrawal covers](withdrawal-coverage.md)
- [Persons are declared, not inferred](persons-registry.md)
- [Only the serving process publishes, and names have generations](publication.md)
- [Rules for imports and corrections](persons-corrections.md)

## Upgrades

- [Stored results and upgrades](upgrades.md)
- [Migrating old sites into the store and the registry](store-migration.md)

## Protocol and replication

- [The shape of the round protocol](protocol-state-machines.md)
- [Who decides a run's outcome](protocol-outcome.md)
- [Catching up between ledgers](ledger-catch-up.md)
- [A total of the ledger's checksums, and typed records](ledger-total.md)
- [One catch-up rule](catch-up-rule.md)
- [Two levels of catch-up, held in memory](catch-up-levels.md)
- [One rule for what a status may show](status-quorum.md)
- [A list while a hospital is offline](partial-lists.md)
- [Three servers for each run](scale-placement.md)
- [What a server keeps of a finished run](server-disk.md)
- [The special cases of replication in 0.5.0](replication-rules.md)

## Transport

- [One WebSocket for arrays, control messages and heartbeats](transport-framing.md)
- [Identity, renewal and revocation](transport-certificates.md)
- [DNS, the HTTPS pool and other Python builds](transport-environments.md)

## Scheduling and workers

- [Nodes that hang instead of failing](protocol-stalls.md)
- [Admission and order at a site](site-admission.md)
- [Fair queues and fewer sequential flushes](speed-queues.md)
- [Shared shards, overload and a long history](server-load.md)
- [Slow servers, many links, and restarts while a server is down](slow-servers.md)
- [Worker processes](site-workers.md)
- [Remote workers](remote-workers.md)
- [Releases beside runs](release-priority.md)
- [The limits and timeouts of 0.5.0](scheduling-rules.md)

## Speed of a run

- [The roofline of a run and of a burst](speed-roofline.md)
- [Where the burst's time goes](where-the-time-goes.md)
- [CPU time and memory at the sites](speed-sites.md)
- [Fewer steps, bytes and cycles in the rounds](speed-rounds.md)
- [How many bits the rounds' arrays need](wire-precision.md)
- [The cell-level result](speed-cells.md)
- [Fewer products for each cell](speed-candidates.md)
- [One solve per shard, or scans on several shards](speed-fan-out.md)
- [The server's work for a run](speed-relay.md)
- [Fewer round trips, and the server's work again](speed-messages.md)
- [The burst's critical path: the server's event loop](burst-server.md)
- [The start and the end of a burst](burst-idle-cores.md)
- [The burst and a single run on 32 cores](speed-32-cores.md)
- [The kernel cache](kernel-cache.md)
- [The first `match` after installing](first-compilation.md)

## Speed of each release

- [Version 1 against its speed targets](version-1-speed.md)
- [The burst of version 2 against version 1](speed-version-2.md)
- [The burst of version 3 against version 2](speed-version-3.md)
- [What the fixes of 0.4.0 cost in the burst](speed-version-4.md)
- [The burst of 0.5.0 against 0.4.0, and its roofline](speed-version-5.md)
- [Timings of single operations](single-operations.md)

## Many machines

- [From one machine to 1,000](scale.md)
- [Version 3 on 50 to 500 machines](scale-machines.md)
- [The burst on 60 one-core machines](burst-on-machines.md)
- [400 sites and 100 servers, before their one test on 1,000 machines](many-links.md)
- [0.5.0 on 500 machines](scale-500-machines.md)

## Tests

- [The mechanism and the checks of each promise](promise-checks.md)
- [The protocol simulator](simulator.md)
- [The fault experiment and its checker](faults-checker.md)
- [The faults and checks of release 0.5.0](faults-catalogue.md)
- [The promises of release 0.5.0, and what checks each](promises.md)
- [The independent check of release 0.5.0](release-check.md)
- [Extending the fault check to requests, removals and stalls](faults-requests-and-stalls.md)
- [The fault check with changes of servers](faults-membership.md)
- [Bugs that the fault tests found](faults-bugs.md)
- [A check through the documented commands](user-check.md)
- [Tests that raced a real run, and faults outside the model](test-races.md)
- [Tests of open bugs and loosened limits](known-issue-tests.md)
- [The verdicts on the checks that 0.5.0 loosened](loosened-checks.md)

## Bugs

[The index of bugs](bugs/README.md) lists one file for each: how it was found, its cause, the fix or the failed attempts, and its test.
[`finds/`](finds/) holds the scripts of independent tests, which exit with 1 if they show their bug. Each area's `LEADS.md` says what
held and what is untried. [Open leads](open-leads.md) lists what the fixes of 0.6.0 left unmeasured or untested.
