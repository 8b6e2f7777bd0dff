"""The cell store: a site's own immutable copy of its imported cells, with a partition for each donor."""
