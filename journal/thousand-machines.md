# 1,000 machines

**Question.** One machine cannot hold 400 sites of 600,000 cells, and [the simulation](many-links.md) has no method, flushes or TLS. On 1,000 one-core
machines: are all nodes ready within 60 s of a simultaneous start? Do 8,000 runs a minute with Zipf popularity 0.5 end, all with right answers, and does
the busiest site's main process keep up? When a tenth of the servers, shards and workers lose power at that rate, does every run end unchanged, and how far does the p95 rise?
