"""The worker processes of a site with several cores. They compute; the site process does all writing and sending."""
