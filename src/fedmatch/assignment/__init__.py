"""The certified assignment solver: arrays in, arrays out."""
