"""Lookups through `embank.torch`, which keeps rows of its own between two calls."""
