"""The optimizer, gradient clipping and prefetching."""
