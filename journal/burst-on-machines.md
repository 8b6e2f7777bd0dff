# The burst on 60 one-core machines

**Question.** On 32 cores the burst is bound by its total CPU time, and four remote workers lift a one-core site to 492 runs a minute.
That machine cannot give 60 nodes a core each, and its relay for slow links takes CPU time from them. So what binds the burst when every node has
its own core and the sites are behind 40 ms and 100 Mbit/s: the busiest site's link, its main process, or the servers? And is the burst
three times faster than that of 0.4.0 on the same machines?
