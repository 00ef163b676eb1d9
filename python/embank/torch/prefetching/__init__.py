"""The wrapper of a data loader that fetches rows ahead, and keeps the loader's position for saves."""
