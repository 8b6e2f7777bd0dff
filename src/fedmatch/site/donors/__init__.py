"""The registry of persons: who each donor id is, by the declarations of the steward, and who has withdrawn."""
