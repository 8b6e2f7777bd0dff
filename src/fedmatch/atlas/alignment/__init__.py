"""One set of axes for all datasets of an atlas: arrays in, arrays out. See journal/atlas-embedding.md.

Each dataset's site sends a summary of its populations (`site.py`), a shard fits all summaries (`shard.py`), and
the site applies its alignment to its cells. The runs of a dataset are in the order of their partners' names.
"""
