"""The reduction of a source's cells to meta-cells."""
