"""The messages of the schema. scripts/generate makes these modules."""
