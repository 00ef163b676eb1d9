"""Training scripts, each of which runs on a plain model and then on a converted one.

A test that takes `run` is such a script. By default it must end with PyTorch's weights, and return what it
returns under PyTorch. A mark from `outcomes.py` pins another outcome, such as an error before any harm.
`run.py` has the model, and `judge.py` the comparison. Every script runs with small and with large tables.
"""
