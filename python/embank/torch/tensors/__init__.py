"""The tensors that stand for a table's weight and gradient, and the arithmetic of lookups."""
