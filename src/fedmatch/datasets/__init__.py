"""Source readers, preparation and the prepared dataset format."""
