"""What a serving site changes while it takes part in runs: its write-ahead log, and the state that the log backs."""
