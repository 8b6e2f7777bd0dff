"""The serving process of a site."""
