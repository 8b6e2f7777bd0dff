"""A server stores atlases, passes each site its part, and relays labels. The sites drive the work."""
