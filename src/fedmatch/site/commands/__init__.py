"""The steward's commands that change what a site stores."""
