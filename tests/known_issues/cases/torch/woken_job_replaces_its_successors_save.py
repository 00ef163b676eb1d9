"""A job that wakes from a pause replaces its successor's save, where their order cannot be proved.

Cause: sound programs make the very same calls: a host that joins a live job or lags behind one, workers that
share a folder, and a new run in a used one.
Right: step 100 stays the latest. With `--control` the old job never wakes.
"""

import sys

from _savers import free, last_step_after


def start(name, job):
    return [(name, "resume"), (name, "train", job)]


CASES = {
    "the successor has not trained": [*start("old", {"term": 1}), ("old", "save", 1), ("new", "resume")],
    "the job's name is reused": [*start("old", free(0)), ("old", "save", 1), *start("new", free(1))],
    "a standby's term is lower": [
        ("new", "resume"),
        *start("old", {"term": 70}),
        ("new", "train", {"term": 30}),
    ],
    "a lower term follows an idle one": [
        ("old", "resume"),
        ("old", "join", {"term": 70}),
        *start("new", {"term": 30}),
    ],
    "neither has resumed": [("old", "train", {}), ("new", "train", {"name": "k"})],
    "an idle job has not resumed": [("old", "join", {}), *start("new", {"name": "k"}), ("old", "train", {})],
}

if __name__ == "__main__":
    end = [("new", "save", 100)] + [("old", "save", 2)] * ("--control" not in sys.argv)
    print(latest := {name: last_step_after(turns + end) for name, turns in CASES.items()})
    sys.exit(int(set(latest.values()) != {100}))
