"""Saving, resuming and publishing a model together with its tables."""
