"""The generated workloads of `embank bench`, for training loops written in Python.

They live in the `embank-bench` development package, which is not part of embank's wheel.
"""

try:
    from embank_bench.workloads import Stream
except ModuleNotFoundError as error:
    raise ImportError(
        "embank.workloads needs the embank-bench package: run `make setup` in a clone of the repository"
    ) from error

__all__ = ["Stream"]
