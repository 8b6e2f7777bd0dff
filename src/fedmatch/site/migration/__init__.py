"""Everything that only the directories of releases up to 0.4.0 need. `steps.migrate_site` brings one up to date."""
