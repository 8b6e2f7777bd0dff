"""What may leave a site, the record of what has left, and removal of what it stores."""
