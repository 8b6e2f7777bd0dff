"""The shard process: assignment solves and scans."""
