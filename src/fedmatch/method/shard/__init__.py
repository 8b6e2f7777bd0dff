"""The part of the method that runs on a lead shard. It sees only the sites' summaries."""
