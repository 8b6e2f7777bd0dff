"""The fedmatch command."""
