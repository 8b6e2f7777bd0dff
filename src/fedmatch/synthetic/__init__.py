"""Seeded synthetic datasets with planted correspondences."""
