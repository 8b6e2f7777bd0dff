"""Kernel compilation, and arithmetic that gives the same bytes on every CPU."""
