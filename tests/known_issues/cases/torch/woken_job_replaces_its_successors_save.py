"""A job that wakes from a pause replaces its successor's save, in four cases.

Cause: the folder's notes do not tell it from a new program, or from the successor's colleague.
Right: step 100 stays the latest. With `--control` the old job never wakes.
"""

import sys

from _savers import free, last_step_after


def start(name, job):
    return [(name, "resume"), (name, "train", job)]


CASES = {
    "it never resumed or saved": [("old", "train", {}), *start("new", {"name": "k"})],
    "the successor has not trained": [*start("old", {"term": 1}), ("old", "save", 1), ("new", "resume")],
    "the job's name is reused": [*start("old", free(0)), ("old", "save", 1), *start("new", free(1))],
    "the successor's term is lower": [*start("old", {"term": 70}), *start("new", {"term": 30})],
}

if __name__ == "__main__":
    end = [("new", "save", 100)] + [("old", "save", 2)] * ("--control" not in sys.argv)
    print(latest := {name: last_step_after(turns + end) for name, turns in CASES.items()})
    sys.exit(int(set(latest.values()) != {100}))
