"""A sound host gets Conflict after a colleague's save in its next job, or in an earlier but higher term.

It also does if a slow starter resumes and saves in a stale term, between two of the host's own saves.
And so does a restart in a lower term that takes an earlier save for a later one, since it never saw its token.

Cause: the folder's notes do not tell it from a host that was given up for dead.
Right: its save of step 2 is the latest. `--control` keeps the job's name and counts the terms upwards, and
the slow starter does not save.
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
    "a slow starter": [
        ("b", "train", {"term": 50}),
        ("b", "save", 1),
        ("c", "resume"),
        ("c", "train", {"term": 49}),
        *[("c", "save", 1)] * ("--control" not in sys.argv),
    ],
    "the folder is away as it joins": [
        ("a", "train", {"term": 70}),
        ("a", "save", 1),
        ("b", "resume"),
        ("a", "save", 1),
        ("b", "join without the folder", {"term": TERM}),
        ("b", "train"),
    ],
    "a colleague saves before it joins": [
        ("a", "train", {"term": 70}),
        ("a", "save", 1),
        ("c", "resume"),
        ("a", "save", 1),
        ("b", "resume"),
        ("b", "join", {"term": TERM}),
        ("c", "save", 1),
    ],
}

if __name__ == "__main__":
    start, end = [("a", "resume"), ("b", "resume")], [("b", "save", 2)]
    print(latest := {name: last_step_after(start + turns + end) for name, turns in CASES.items()})
    sys.exit(int(set(latest.values()) != {2}))
