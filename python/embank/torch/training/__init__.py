"""The optimizer and gradient clipping."""
