"""Durable files and temporary directories."""
