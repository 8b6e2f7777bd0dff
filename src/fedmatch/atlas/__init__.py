"""An atlas: the runs between all chosen datasets, and what a site derives from them together."""
