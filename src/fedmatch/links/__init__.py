"""Links between protein markers and genes."""
