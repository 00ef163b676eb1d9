"""The embedding modules, their lookups, and the conversion of an existing model."""
