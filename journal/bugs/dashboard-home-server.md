# Every idle shard was shown at the last server

Found by an independent test of the pages in a browser. With three servers, the dashboard listed server-3 for all
shards.

**Cause.** A server's overview left `ShardInfo.is_home` at its default, true.

**Fix.** The overview passes the shard's own flag.

**Test.** `test_only_a_shards_home_server_reports_itself_as_its_home`.
