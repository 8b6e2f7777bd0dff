"""The workers of a site. They compute; the site process does all writing and sending."""
