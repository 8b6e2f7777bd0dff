# The atlas: record, driver and releases

## Problem

With three protein and three RNA sites, nine runs give each cell three labels, which agree for 38% to 63% of the cells.
Each run has its own axes, and a researcher without data sees no result. An atlas has to proceed without its client, give
the same bytes after any crash, and leave the cost of a run unchanged. The servers have no consensus protocol.

[The manual](../docs/atlas.md) says what exists. The last three sections here are plans.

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

The price is size: about 3 KB for each run, or 8 MB for 2,500.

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

## Plan: one embedding

Alignment is a fixed sequence of stages. In each, every site sends one message that depends only on its results and the
previous reply, and a shard computes the reply from all of them. A site stores the last reply, with the digest of all
inputs, beside its part. After a crash the stages are repeated and give the same bytes. Unlike the consensus, it needs
every site of the version.

| Stage | A site sends | The shard returns |
|---|---|---|
| Moments | Means and cross-products of its shared meta-cells' scores between its runs | A rotation, scale and offset for each run (generalised Procrustes) |
| Centroids | At most 32 centroids of its aligned meta-cells, with rounded sizes | 32 common centroids |
| Shifts, three times | For each run and cluster, the sum and the count of its pivot meta-cells | Half the mean difference of the pairs, for each site and cluster |

The prototype clustered the pooled scores. In the federated form, the two sites of a run must sum over the same pairs.
Either the protein site releases each pair's cluster to its partner, as labels with 32 names, or each site assigns its own
end of a pair, which needs no release but shrinks the differences. Both have to be measured. Clusters below the floors are
left out. **An update** adds one rotation that maps the kept runs' transforms onto those of the previous version.

## Plan: releases

Each is denied by default, passes the egress function with an audit entry of its own kind, and appears in the dry run.

| Release | Recipient | Policy key | Floors |
|---|---|---|---|
| Labels for the consensus (exists) | Partner | `released_labels` | As for a run |
| Moments, centroids, sums | Shards | `atlas_alignment` | Shared meta-cells only; each cluster meets both floors |
| Gene or marker profiles of populations | Partner | `released_gene_profiles`, `released_marker_profiles` | Pool means with their caps and noise |
| Populations: position, label, rounded size, requested means | Researcher | `atlas_populations` | The dataset's fixed populations, each above both floors |
| Meta-cell positions | Researcher | `atlas_metacells` | Shared meta-cells only |
| Label tables and agreement | Researcher | `atlas_tables` | Counts of shared meta-cells by fixed groups, small ones suppressed |

A release to the researcher is pulled: the client signs a fresh X25519 key, a server relays the request, and each site
encrypts to that key. Servers store nothing. Groups belong to the dataset and not to the version, so that two versions
cannot be subtracted.

## Plan: independent parts

| Part | Files | Interface |
|---|---|---|
| Record, driver, consensus | `protocol/atlas.py`, `server/atlases/`, `site/*/atlases.py`, `atlas/`, `cli/atlas.py` | |
| Embedding arithmetic and its benchmark | `atlas/alignment/`, `benchmarks/accuracy/atlas_map.py` | Arrays in, arrays out: a site function and a shard function for each stage, and one that embeds cells |
| Embedding transport | `server/atlases/alignment.py`, `site/daemon/alignment.py`, `shard/` | The stages above; `X_atlas` in the export |
| One module for a kind of release; profiles | `releases/`, `protocol/releases.py`, `cli/run.py` | A kind owns its request, policy key and fields. It needs no atlas code |
| Releases to the researcher; `atlas export`, `atlas report` | `atlas/releases/`, `report/atlas*` | Needs the embedding for the map, but not for the tables |
