"""Local clusters and deployment."""
