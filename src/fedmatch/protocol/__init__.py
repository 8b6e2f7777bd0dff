"""Messages, run records and the round protocol. No module of this package performs I/O."""
