"""The site process and the steward's operations on its directory."""
