"""The accuracy benchmark; see docs/simulation.md."""
