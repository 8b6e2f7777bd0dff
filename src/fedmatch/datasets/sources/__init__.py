"""Readers for the file formats that a site can prepare."""
