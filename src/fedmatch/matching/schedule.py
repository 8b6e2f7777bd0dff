"""The round schedule, which the sites and the lead derive from the parameters alone."""

FINAL_ROUND_INDEX = 12
