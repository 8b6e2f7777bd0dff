# The atlas: record, driver and releases

## Problem

With three protein and three RNA sites, nine runs give each cell three labels, which agree for 38% to 63% of the cells.
Each run has its own axes, and a researcher without data sees no result. An atlas has to proceed without its client, give
the same bytes after any crash, and leave the cost of a run unchanged. The servers have no consensus protocol.

[The manual](../docs/atlas.md) says what exists.

## The record

An atlas is named by its researcher and a name. Each **version** is one immutable, signed plan, and one typed record.

| Field | Content | Held by |
|---|---|---|
| Header | Signed: the name, the version number, the options, the drops, and a digest of each site's runs | The servers, every site |
| Runs | The signed request of an ordinary run, and its signed label transfers | The servers, the run's two sites |
| Commands | The signed cancellation or removal of the version, and of each of its runs | The same |

The merge is a union. A site stores its **part** of the record in its mirrored store, so it gets no
request of a pair that it is not in, and the sites together restore a record that every server has lost. All atlases of a
researcher have the same three servers, so a list is one quorum read.

| Option | Why not |
|---|---|
| The client submits the runs and then a list of their ids | A pair of two absent sites cannot be submitted, and with 100 sites there usually is one |
| The servers derive and sign the runs | A server could then start runs in a researcher's name. Sites verify only the researcher's signature |
| Every site holds the whole plan | It shows each site the markers of sites that its policy does not list as partners |
| The run's request lists its releases | Another label column would repeat every run |

The price is size: about 3 KB for each run, or 6.4 MB for 2,500.

A label transfer names the run's final version, which is unknown at the submit. Its request therefore has no version, and
each site inserts that of its own record. The encryption covers the completed request, so the two must agree.

## Who drives it

Nobody is elected. Every step is idempotent, and its result depends only on the signed plan.

1. Each of the three servers keeps each site's part equal to its own. A digest in the site's status says when to compare.
2. A site writes the requests of its part into its own ledger. From there they replicate, queue and run as any run does;
   no code of a run knows of the atlas.
3. When a run has succeeded, the receiver of its labels asks one of the run's servers to relay them, as a client would. A
   refusal pauses the atlas, and is retried, so a steward can still edit the policy.
4. For a status, a server asks the sites for the outcomes, deliveries and notices in their run records. Those only grow, so
   any reports merge.

The first draft had the atlas's servers poll the sites and relay the labels. But with more than three servers they do not
hold the runs, so they lack the read quorum that a release needs, and all transfers would pass through them. The receiver
also knows what it has lost, and requests it again without further code.

**A site's part is complete** when each run that the header lists for it has a result and its labels. The site decides that
alone, at the export, and computes the consensus then. A failed run leaves the part incomplete until the researcher signs a
version that drops it, and the export records that.

**An update** plans the same selection against today's catalogs, and keeps each run whose datasets, links and parameters
are unchanged and which has neither failed nor a notice. **A withdrawal** adds a notice to the dataset's runs, as today. The
atlas's status and exports show it, and the update replaces those runs.

**Release 0.4.0.** A server sends atlas messages only to sites of protocol 5, and names an older site as the cause of a
pause. An older server does not know the endpoint and counts as absent.

## The embedding and the map

[The alignment](atlas-embedding.md) takes one exchange. A site whose runs have succeeded asks one of the atlas's servers for
it. That server collects every dataset's summary and calls a shard, and keeps both only in memory. Each site stores its
result with the digest of all sites' results. A repetition with another digest is refused, and a status with two digests is a failure,
so two sites never silently have different axes.

The map is pulled: the client signs a fresh X25519 key, a server relays the request, and each site encrypts to that key.
Servers store nothing. Its groups belong to the dataset and not to the version, so two versions cannot be subtracted.

## What the fault checks found

The first tests killed chosen nodes at held messages. Random faults and a review of the quorum then showed three gaps.

| Gap | Options | Choice |
|---|---|---|
| A server with an old disk, and one that had missed a write, were a majority that hid a confirmed cancellation | Two servers that have heard from every site, or all three: that covered only one loss | [The catch-up rule](atlas-quorums.md) |
| A site that lost both disks after an update paused the atlas for good. Its summary had its positions in the superseded version, which nobody recomputes | Align superseded versions again: their datasets may be withdrawn. Put the positions into the header: the researcher may not have them | Every site stores the rotation, and a repetition takes it from any of them |
| A server that had regained only some parts aligned without the other runs | | It waits for all parts |

## Scale

A first atlas of 100 sites of 5,000 cells was stopped at 1,300 of its 2,500 runs, after 12 minutes on 11 shared cores. The guess was a
quadratic cost. But the runs alone, at 2 core-s each, take 8 minutes there. These costs were real:

| Cost | Change |
|---|---|
| The sites pushed 5,000 new records at once, and the server missed its heartbeats for about 4 s | They are pulled |
| A site started up to five release workers, whose imports were half of a small atlas's CPU time | One worker takes the labels, the summary and the map. In an atlas of 225 runs the workers took 0.56 core-s a run, and now 0.34 in one of 144 |
| A site read each run's record every 0.1 to 5 s for as long as it queued | It waits for a change of the record |
| A status merged each site's report into a copy of all runs: 250,000 merges at 100 sites | One pass. The client also waits 2 ms for each run between statuses |
| Each partner's agreement counted all other partners' votes again | One table of all votes |
| At full size, the labels ended 3.2 s after the last run, because a site labelled its meta-cells at its first transfer | It does so when the atlas arrives |

On 32 cores, with three servers and 24 shards, the 100 sites then took 190 s: 11 s for the submit, and 10 s after the last labels. With a
site, a server and the client killed after 880 runs they took 207 s, with the same map and the same exports at the eight sites that were compared.
An attempt to compare all 100 sites' exports ran out of time. A run cost 0.83 core-s at the sites, 0.19 at the servers and 0.17 at the shards,
against 4.27, 0.25 and 0.20 in an atlas of 20 sites. That one was the installation's first, and its labels followed its runs by 18 s. Each was measured once.

Three more costs were found afterwards:

| Cost | Change |
|---|---|
| Every site compiled the label vote during its first atlas, beside the runs. With two small sites, the atlas took 21 s instead of 4.9 | `make kernels` lists the kernels of an atlas. From an empty cache and after `make setup`, an atlas of two sites of a million cells then compiled none, and took 4.0 s on three shared cores |
| Every server holds every run, and its one loop took 0.065 core-s for each: 160 of the 190 s. All five holders announced each delivery of labels, which cost nine pulls, and a site's page repeats its recent records | The receiver sends the record once. With 20 sites, the three servers take 0.146 core-s a run instead of 0.193 |
| A status computed the whole status of each unfinished run, for 6% of a server's time | Only the cause of a pause; now 2%. It is included in the figure above |

What remains at a server is spread over its messages, so more servers are the remedy. A release worker takes 2.0 core-s for a million cells, of which
1.6 are imports, once for each site and beside the runs; a transfer then takes 16 ms.

The alignment takes 8 ms for each run, at 49 as at 400 runs. A scheduling pass still visits every unfinished run, but is limited to about a
tenth of the server's time.

The 100 sites were run again shortly before the release, on 7 to 9 cores that other work shared. Undisturbed, they took 562 s, and a run cost 1.12 core-s at the sites, 0.18 at the servers and
0.16 at the shards. In the second atlas, all nodes and the client were killed twice, and restarted with 24 and then 6 shards; a site and a server were killed after 1,205 runs.
The map and the exports of all 100 sites had the same digest. The nodes need about 31 GB together, and an export with 50 partners takes 4 core-s.

## Rules that the manual omits

- A transfer that the policy refuses is retried within 5 s, and its receiver learns the reason. One that fails, as for a missing column, is retried at intervals that double up to 10 minutes, and at once by an update.
- An update that would not change a succeeded atlas keeps its version. `--links` repeats the runs whose links change, and `--accept-inconclusive` only the failed ones.
- A name that is submitted again after its removal continues the version numbers.
- Labels that are transferred again change the exports of every version with that run. Otherwise no kill changes an export.
- A site that has lost its alignment after a withdrawal regains it only by an update. An update that has no axes yet is then rotated by the other sites alone.
- A site sends labels and its summary only while the certificate that signed the version is valid.
- With two partners or datasets, a warning of a swap names both. The report tests labels with at least 2% of a dataset, and its page lists the seven datasets that agree least.
- The map has shares and no counts of cells, and the number of local cells stays at the site.
- An export writes five bytes for each cell and partner to a temporary file.
- An alignment's summary has each population's share, its mean scores in each run and its position in the last version, and the population of up to 1,024 pairs of each run. Each site also gets back the rotation to the last version.
