"""A sound host gets Conflict after a colleague's save in its next job, or in an earlier but higher term.

Cause: the folder's notes do not tell it from a host that was given up for dead.
Right: its save of step 2 is the latest. `--control` keeps the job's name, and counts the terms upwards.
"""

import sys

from _savers import free, last_step_after

NAME, TERM = ("j", 71) if "--control" in sys.argv else ("k", 30)
CASES = {
    "the next job's name": [
        ("a", "train", free(0)),
        ("b", "train", free(1)),
        ("a", "leave"),
        ("a", "train", free(0, NAME)),
        ("a", "save", 1),
    ],
    "a lower term": [("a", "train", {"term": 70}), ("a", "save", 1), ("b", "train", {"term": TERM})],
}

if __name__ == "__main__":
    start, end = [("a", "resume"), ("b", "resume")], [("b", "save", 2)]
    print(latest := {name: last_step_after(start + turns + end) for name, turns in CASES.items()})
    sys.exit(int(set(latest.values()) != {2}))
