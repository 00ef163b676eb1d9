"""Scoring with a published version: the model itself, or a graph of it."""
