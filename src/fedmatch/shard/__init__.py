"""The shard process: the solves of rounds and the alignments of atlases."""
