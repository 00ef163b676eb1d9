"""A PyTorch job that saves, rolls back and publishes versions, and those who read what it writes.

`ledger` says what its rows must hold. `ranks` and `scorer` record, `episodes` strike, and `rules` judge.
"""
