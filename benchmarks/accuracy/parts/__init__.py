"""The parts of the benchmark. Each lists its trials, and turns their results into tables and checks."""
